package io.tailwatch.gateway.http;

import io.tailwatch.gateway.http.request.Admin;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.ResultCodec;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.region.results.ResultSource;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.roads.Point;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything behind a gateway, in memory, with a clock that only the test moves. */
public class FakeCluster implements Liveness, PositionLog, ResultSource, Admin {
    public volatile long[] lastStamps = {};
    public volatile long noRoomFor = -1;

    public record Collect(long tick, int queries) {}

    final Schedule schedule;
    public final FakeBook book;
    public final List<Collect> collects = new CopyOnWriteArrayList<>();
    public final List<Long> senders = new CopyOnWriteArrayList<>();
    public final List<Member> members = new CopyOnWriteArrayList<>();
    public final Map<Long, NavigableMap<Long, Long>> saved = new HashMap<>();
    public final Map<Long, String> vehicleNames = new ConcurrentHashMap<>();
    Executor loop = Runnable::run;
    public volatile boolean majority = true;
    public volatile int secondShardDropsSoonerBy;
    public volatile long secondShardIsAwayThrough = -1;
    public volatile boolean ready = true;
    public volatile boolean starting;
    public volatile long now;
    volatile boolean tls;

    /** A page takes the clock to run on from the status, but this one stands still. */
    volatile long statusAheadMillis = -5000;

    /** Saves wait for this. */
    public volatile CompletableFuture<Boolean> disk = CompletableFuture.completedFuture(true);

    public volatile Answers answers = FakeCluster::usualResult;

    private final Map<String, byte[]> announced = new ConcurrentHashMap<>();
    private final Map<Long, CompletableFuture<Boolean>> computed = new HashMap<>();
    private long computedThrough = -1;

    public interface Answers {
        Result answer(Query query, long tick);
    }

    public FakeCluster(Schedule schedule, Member... members) {
        this.members.addAll(List.of(members));
        this.schedule = schedule;
        book = new FakeBook();
    }

    public static Result usualResult(Query query, long tick) {
        long[] ranks = LongStream.rangeClosed(1, query.k()).toArray();
        long[] scores =
                LongStream.of(ranks).map(rank -> 1000 * rank + tick % 1000).toArray();
        return new Result(query.id(), tick, Status.EXACT, 0, ranks, scores, new int[ranks.length]);
    }

    /** Moves the wall clock to just after this tick's close, with its results computed. */
    public void publish(long tick) {
        now = schedule.closeMillis(tick) + 20;
        book.fix(tick + 1);
        compute(tick);
    }

    public synchronized void pass(long millis) {
        now += millis;
    }

    public void compute(long throughTick) {
        List<CompletableFuture<Boolean>> due = new ArrayList<>();
        synchronized (this) {
            computedThrough = throughTick;
            computed.entrySet().removeIf(entry -> entry.getKey() <= throughTick && due.add(entry.getValue()));
        }
        due.forEach(future -> future.complete(true));
    }

    public List<Collect> collectsOf(long tick) {
        return collects.stream().filter(collect -> collect.tick() == tick).toList();
    }

    Object status() {
        Stream<Map<String, Object>> up =
                members.stream().map(one -> Map.of("id", one.id(), "url", one.url(tls), "up", true));
        Map<String, Object> down = Map.of("id", 9, "url", members.getFirst().url(tls), "up", false);
        return Map.ofEntries(
                Map.entry("server", members.getFirst().id()),
                Map.entry("version", "1.2.3"),
                Map.entry("majority", majority),
                Map.entry("now_ms", now + statusAheadMillis),
                Map.entry("servers", Stream.concat(up, Stream.of(down)).toList()),
                Map.entry("clock", schedule.manual() ? "manual" : "wall"),
                Map.entry("tick_ms", schedule.tickMillis()),
                Map.entry("close_delay_ms", schedule.closeDelayMillis()),
                Map.entry("window", 60),
                Map.entry("fixed_through", book.fixedThrough()),
                Map.entry("map", Map.of("number", 1, "servers", List.of(0, 1))),
                Map.entry("ticks", List.of(Map.of("tick", 1, "match_cpu_ms", 12, "process_cpu_ms", 80))));
    }

    @Override
    public synchronized void collect(List<TickResults> ticks, Runnable onNews) {
        long tick = ticks.getFirst().tick();
        CompletableFuture<Boolean> done = tick <= computedThrough || schedule.manual()
                ? CompletableFuture.completedFuture(true)
                : computed.computeIfAbsent(tick, _ -> new CompletableFuture<>());
        ticks.forEach(each -> collects.add(new Collect(each.tick(), each.queries().length)));
        var _ = done.thenRunAsync(
                () -> {
                    ticks.forEach(this::fill);
                    onNews.run();
                },
                loop);
    }

    private void fill(TickResults gathering) {
        long tick = gathering.tick();
        if (!vehicleNames.isEmpty()) {
            gathering.noteNames();
        }
        for (long id : gathering.queries()) {
            for (StandingQuery life : book.lives(id)) {
                if (life.covers(tick) && (schedule.manual() || tick >= computedThrough - Schedule.RESUMABLE_TICKS)) {
                    ByteWriter record = new ByteWriter(0);
                    ResultCodec.write(answers.answer(life.query(), tick), record);
                    gathering.add(record.array(), 0, record.size());
                }
            }
        }
        gathering.end();
    }

    @Override
    public boolean isStarting() {
        return starting;
    }

    @Override
    public CompletableFuture<byte[]> save(
            long sender, long tick, long[] vehicles, long[] points, VehicleNames names, long[] stamps) {
        senders.add(sender);
        lastStamps = stamps;
        return disk.thenApply(_ -> store(tick, vehicles, points, names, stamps));
    }

    private synchronized byte[] store(long tick, long[] vehicles, long[] points, VehicleNames names, long[] stamps) {
        byte[] outcomes = new byte[points.length];
        for (int i = 0; i < points.length; i++) {
            if (points[i] == Point.NONE) {
                outcomes[i] = Outcome.INVALID.code();
            } else if (!schedule.manual() && tick > schedule.tickAt(now) + 2) {
                outcomes[i] = Outcome.EARLY.code();
            } else if (stamps.length > 0 && Stamp.kind(stamps[i]) == Stamp.Kind.TOO_OLD) {
                outcomes[i] = Outcome.LATE.code();
            } else if (vehicles[i] == noRoomFor) {
                outcomes[i] = Overload.NO_MEMORY.code();
            } else if (isHeldByAnother(vehicles[i], names.name(i))) {
                outcomes[i] = NAME_TAKEN;
            } else {
                if (names.has(i)) {
                    vehicleNames.put(vehicles[i], names.name(i));
                }
                Long stored =
                        saved.computeIfAbsent(vehicles[i], _ -> new TreeMap<>()).putIfAbsent(tick, points[i]);
                outcomes[i] = (stored == null || stored == points[i] ? Outcome.ACCEPTED : Outcome.CONFLICT).code();
            }
        }
        return outcomes;
    }

    private boolean isHeldByAnother(long vehicle, @Nullable String name) {
        return name != null && !vehicleNames.getOrDefault(vehicle, name).equals(name);
    }

    @Override
    public CompletableFuture<HeldNames> names(int shard, long tick, long[] vehicles) {
        long[] through = LongStream.of(vehicles)
                .map(vehicle -> vehicleNames.containsKey(vehicle) ? tick + 60 : tick)
                .toArray();
        return CompletableFuture.completedFuture(new HeldNames(namesOf(vehicles), tick, through));
    }

    private VehicleNames namesOf(long[] vehicles) {
        return VehicleNames.of(
                LongStream.of(vehicles).mapToObj(vehicleNames::get).toArray(String[]::new));
    }

    @Override
    public synchronized CompletableFuture<List<Saved>> recent(long vehicle, @Nullable String name) {
        if (isHeldByAnother(vehicle, name)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return CompletableFuture.completedFuture(saved.getOrDefault(vehicle, new TreeMap<>()).entrySet().stream()
                .map(entry -> new Saved(entry.getKey(), entry.getValue()))
                .toList());
    }

    @Override
    public CompletableFuture<byte[]> readTrails(int shard, long tick, byte[] request) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<byte[]> readPaths(int shard, long tick, byte[] request) {
        throw new AssertionError("a gateway reads no paths");
    }

    @Override
    public CompletableFuture<Long> firstNotSilent(int shard, long from, long closed) {
        throw new AssertionError("a gateway reads no paths");
    }

    @Override
    public CompletableFuture<TickPositions> readTick(int shard, long tick, long namedSince) {
        if (shard == 1 && tick <= secondShardIsAwayThrough) {
            return CompletableFuture.failedFuture(new AwayException("away", secondShardIsAwayThrough));
        }
        long keptFrom = book.fixedThrough() - Schedule.KEPT_TICKS + (shard == 0 ? 0 : secondShardDropsSoonerBy);
        return tick < keptFrom
                ? CompletableFuture.failedFuture(new ExpiredException("tick " + tick + " has left the log", keptFrom))
                : book.whenFixed(tick)
                        .thenApplyAsync(_ ->
                                shard == 0 ? savedAt(tick, namedSince) : new TickPositions(new long[0], new long[0]));
    }

    /** One vehicle is left of every tenth tick. */
    @Override
    public CompletableFuture<TickPositions> readPart(int shard, long tick) {
        return tick % 10 == 0
                ? CompletableFuture.completedFuture(new TickPositions(new long[] {9}, new long[] {0}))
                : CompletableFuture.failedFuture(new AwayException("nothing is left", tick / 10 * 10 + 9));
    }

    private synchronized TickPositions savedAt(long tick, long namedSince) {
        long[] vehicles = saved.keySet().stream()
                .filter(id -> saved.get(id).containsKey(tick))
                .mapToLong(id -> id)
                .toArray();
        return new TickPositions(
                vehicles,
                LongStream.of(vehicles).map(id -> saved.get(id).get(tick)).toArray(),
                false,
                namedSince == WITHOUT_NAMES
                        ? VehicleNames.NONE
                        : namesOf(LongStream.of(vehicles)
                                .map(id ->
                                        saved.get(id).subMap(namedSince, tick).isEmpty() ? id : -1)
                                .toArray()));
    }

    @Override
    public long readCpuNanos() {
        return 0;
    }

    @Override
    public CompletableFuture<Void> addMember(Member member) {
        members.add(member);
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Switch.Report> advance(Switch.Order order) {
        return CompletableFuture.completedFuture(new Switch.Report(Switch.Stage.DONE, 7L, order.toString()));
    }

    @Override
    public CompletableFuture<Long> answer(Switch.Claim claim) {
        return CompletableFuture.completedFuture(claim.confirms() == null ? 40 : claim.confirms());
    }

    @Override
    public boolean agreeToFound(Instant at) {
        return at.toEpochMilli() <= nowMillis();
    }

    @Override
    public CompletableFuture<Void> setZones(Map<Integer, String> zones) {
        members.replaceAll(member -> member.inZone(zones.getOrDefault(member.id(), "")));
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> setReplicas(int count) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Void> retireMember(int id) {
        return members.removeIf(member -> member.id() == id)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.failedFuture(new BadInputException("there is no server " + id));
    }

    @Override
    public List<Member> members() {
        return members;
    }

    @Override
    public void setMembers(long version, List<Member> newMembers) {
        throw new AssertionError("a gateway sets no members");
    }

    @Override
    public boolean hasMajority() {
        return majority;
    }

    @Override
    public boolean isUp(int server) {
        return majority;
    }

    @Override
    public long nowMillis() {
        return now;
    }

    @Override
    public void announce(String subject, byte[] value) {
        announced.put(subject, value);
    }

    @Override
    public Optional<byte[]> announced(int server, String subject) {
        return Optional.ofNullable(announced.getOrDefault(server + " " + subject, announced.get(subject)));
    }
}
