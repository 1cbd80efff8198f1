package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.handoff.RiderTrails;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongBinaryOperator;
import java.util.function.LongToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The search for one tick's results of the queries that a region owns, as steps of an {@link Agenda}. A query's k-th
 * score here is an upper bound on the true one, so only the regions which that score reaches are probed. Where other regions supplied the
 * last matches, a guess may give a lower limit. Thread-safe.
 */
public final class TickSearch {
    /** A small region's searches are spread over at least this many steps. */
    private static final int LEAST_STEPS = 32;

    /** Bounds a message, and what a shard does before its next reader's turn. */
    private static final int PLACES_A_REQUEST = 1 << 15;

    /**
     * The region's parts, which hold one tick.
     *
     * @param next the next tick's owners, if they are others
     * @param whole whether the region has every position that the tick needs
     * @param trailsWhole whether the log also has the older ones that a trail needs
     */
    record Scope(
            Engine engine,
            Watches watches,
            LongBinaryOperator distance,
            Owners owners,
            @Nullable Owners next,
            int server,
            int window,
            long tick,
            boolean whole,
            boolean trailsWhole) {}

    /** A message costs as much as twenty probes, so a region gets few. But ordinary queries never wait for costly ones. */
    private record Destination(int server, boolean costly) {}

    private final Scope here;
    private final Agenda agenda;
    private final List<LocalQuery> queries;
    private final int[] ranks;
    private final AtomicReferenceArray<Result> results;
    private final Queue<PendingMerge> unsent = new ConcurrentLinkedQueue<>();
    /** The indexes of the queries whose riders' trails have yet to be asked for. */
    private final Queue<Integer> trailless = new ConcurrentLinkedQueue<>();

    private final Map<Integer, ByteWriter> notices = new TreeMap<>();
    private final AtomicInteger openSteps = new AtomicInteger();

    TickSearch(Scope here, Agenda agenda, List<LocalQuery> inCurveOrder) {
        this.here = here;
        this.agenda = agenda;
        queries = List.copyOf(inCurveOrder);
        ranks = queries.stream()
                .mapToInt(local -> local.rankAt(here.watches, here.tick))
                .toArray();
        results = new AtomicReferenceArray<>(ranks.length);
    }

    /** Puts every query on the agenda, but for those whose exact results are known. */
    void begin(List<Result> known) {
        Map<Long, Result> byQuery = known.stream()
                .filter(result -> result.status() == Status.EXACT)
                .collect(Collectors.toMap(Result::query, result -> result));
        for (int index = 0; index < ranks.length && !known.isEmpty(); index++) {
            results.set(index, byQuery.get(queries.get(index).query.id()));
        }
        Map<Boolean, List<Integer>> waiting = IntStream.range(0, ranks.length)
                .filter(index -> results.get(index) == null)
                .boxed()
                .collect(Collectors.partitioningBy(this::lacksTrail));
        trailless.addAll(Objects.requireNonNull(waiting.get(true)));
        schedule(Objects.requireNonNull(waiting.get(false)));
    }

    private boolean lacksTrail(int index) {
        RiderTrail trail = queries.get(index).trail;
        return trail != null && !trail.reaches(here.tick);
    }

    private void schedule(List<Integer> ready) {
        Map<Integer, List<Integer>> byRank = ready.stream().collect(Collectors.groupingBy(index -> ranks[index]));
        byRank.forEach((rank, due) -> {
            int run = Math.clamp(due.size() / LEAST_STEPS, 1, Agenda.runLength(rank));
            for (int from = 0; from < due.size(); from += run) {
                List<Integer> indexes = due.subList(from, Math.min(due.size(), from + run));
                agenda.addSearch(rank, step(() -> searchAll(indexes)));
            }
        });
    }

    /** What must be read from the shards before some queries can be searched. It is all there once the search has begun. */
    public List<TrailRequest> takeTrailRequests(LongToIntFunction shardOf) {
        Map<Integer, List<Integer>> byShard = new TreeMap<>();
        for (Integer index = trailless.poll(); index != null; index = trailless.poll()) {
            byShard.computeIfAbsent(shardOf.applyAsInt(riderOf(index)), _ -> new ArrayList<>())
                    .add(index);
        }
        List<TrailRequest> requests = new ArrayList<>();
        int most = Math.ceilDiv(PLACES_A_REQUEST, 2 * here.window);
        byShard.forEach((shard, all) -> {
            for (int from = 0; from < all.size(); from += most) {
                int[] indexes = all.subList(from, Math.min(all.size(), from + most)).stream()
                        .mapToInt(Integer::intValue)
                        .toArray();
                requests.add(new TrailRequest(
                        shard, Arrays.stream(indexes).mapToLong(this::riderOf).toArray(), indexes));
            }
        });
        return requests;
    }

    private long riderOf(int index) {
        return queries.get(index).query.rider();
    }

    /** For a request that the shard could not answer, as its ticks have left the log. */
    public void goWithout(TrailRequest request) {
        agenda.addMerge(step(
                () -> Arrays.stream(request.indexes()).forEach(index -> finish(index, Matches.NONE, false))));
    }

    public void acceptTrails(TrailRequest request, byte[] reply) {
        agenda.addMerge(step(() -> {
            long[][] trails = RiderTrails.read(reply);
            List<Integer> ready = new ArrayList<>();
            for (int i = 0; i < trails.length; i++) {
                LocalQuery local = queries.get(request.indexes()[i]);
                if (Objects.requireNonNull(local.trail)
                        .begin(trails[i], here.engine.path(local.slot).points(), here.tick)) {
                    ready.add(request.indexes()[i]);
                } else {
                    finish(request.indexes()[i], Matches.NONE, false);
                }
            }
            schedule(ready);
        }));
    }

    /** The probes that steps have made since the last call. Give each one's answer to {@link #accept}. */
    public List<ProbeBatch> takeProbes() {
        Map<Destination, ProbeBatch> batches = new LinkedHashMap<>();
        for (PendingMerge pending = unsent.poll(); pending != null; pending = unsent.poll()) {
            for (int server : pending.servers) {
                batches.computeIfAbsent(
                                new Destination(server, pending.costly), _ -> new ProbeBatch(server, new ArrayList<>()))
                        .merges()
                        .add(pending);
            }
        }
        return List.copyOf(batches.values());
    }

    /** By server, what to give {@link Region#notice}. */
    public Map<Integer, byte[]> takeNotices() {
        Map<Integer, byte[]> taken = new TreeMap<>();
        synchronized (notices) {
            notices.forEach((server, probes) -> taken.put(server, probes.toArray()));
            notices.clear();
        }
        return taken;
    }

    /** The queries that the reply leaves out get no result. */
    public void accept(ProbeBatch batch, byte[] reply) {
        agenda.addMerge(step(() -> {
            ByteReader in = new ByteReader(reply);
            boolean whole = in.hasMore() && in.unsignedInt() == 1;
            while (in.hasMore()) {
                PendingMerge pending = batch.merges().get(in.unsignedInt());
                long extraNanos = in.unsigned();
                merge(pending, Matches.read(in), extraNanos, whole);
            }
        }));
    }

    /** Whether it has steps to take or probes to give out. If not, any result that is missing waits for another server. */
    public boolean hasWork() {
        return openSteps.get() > 0 || !unsent.isEmpty() || !trailless.isEmpty();
    }

    /** Whether every query has its result. */
    public boolean complete() {
        return IntStream.range(0, ranks.length).allMatch(index -> results.get(index) != null);
    }

    /** Whether its own region has every position that the tick needs. If not, no result is exact. */
    public boolean isWhole() {
        return here.whole;
    }

    /** The results so far: exact ones, and best efforts. */
    public List<Result> results() {
        return IntStream.range(0, ranks.length)
                .mapToObj(results::get)
                .filter(Objects::nonNull)
                .toList();
    }

    /** A result for every query: those that have none yet are incomplete. */
    public List<Result> giveUp() {
        List<Result> all = new ArrayList<>(ranks.length);
        for (int index = 0; index < ranks.length; index++) {
            LocalQuery local = queries.get(index);
            Result result = results.get(index);
            if (result == null) {
                local.missed();
            }
            all.add(result == null ? Result.incomplete(local.query.id(), here.tick) : result);
        }
        return all;
    }

    private Runnable step(Runnable job) {
        openSteps.incrementAndGet();
        return () -> {
            job.run();
            openSteps.decrementAndGet();
        };
    }

    private void searchAll(List<Integer> indexes) {
        here.engine.expect(indexes.stream()
                .map(index -> queries.get(index).watch())
                .filter(Objects::nonNull)
                .toList());
        for (int index : indexes) {
            if (ranks[index] == 0 && queries.get(index).noticesLeap()) {
                ranks[index] = queries.get(index).rankAt(here.watches, here.tick);
                agenda.addSearch(ranks[index], step(() -> search(index)));
            } else {
                search(index);
            }
        }
    }

    private void search(int index) {
        LocalQuery local = queries.get(index);
        if (local.trail != null) {
            searchTrail(index, local.trail);
            return;
        }
        if (local.extraNanos > 0) {
            local.follow(here.engine.path(local.slot).points(), here.distance);
        }
        search(index, local.guess(here.watches, here.tick));
    }

    private void search(int index, long guessDm) {
        LocalQuery local = queries.get(index);
        int k = local.query.k();
        Matches foundHere = local.search(here.watches, here.tick, guessDm);
        PendingMerge pending = probe(index, foundHere.bar(k, guessDm));
        if (pending != null) {
            merge(pending, foundHere, 0, here.whole);
        } else if (foundHere.size() == k || guessDm == Watch.NO_LIMIT) {
            local.found(Watch.NO_LIMIT, 0);
            finish(index, foundHere, here.whole);
        } else {
            search(index, Watch.NO_LIMIT);
        }
    }

    /** It needs no guess, since the measure's own limit keeps it near the trail. */
    private void searchTrail(int index, RiderTrail trail) {
        LocalQuery local = queries.get(index);
        trail.moveOn(here.engine.path(local.slot).points(), here.tick);
        Matches foundHere = local.searchTrail(here.watches, here.tick, trail.places());
        boolean whole = here.whole && here.trailsWhole;
        PendingMerge pending = probe(index, foundHere.bar(local.query.k(), Measure.trailLimitDm(here.window)));
        if (pending != null) {
            merge(pending, foundHere, 0, whole);
        } else {
            local.found(Watch.NO_LIMIT, 0);
            finish(index, foundHere, whole);
        }
    }

    /** Null if the limit reaches no other region. */
    private @Nullable PendingMerge probe(int index, long limitDm) {
        LocalQuery local = queries.get(index);
        int[] reached = local.trail == null
                ? here.owners.reached(local, limitDm)
                : here.owners.reached(local.trail.places(), here.tick, limitDm);
        if (reached.length == 0 || (reached.length == 1 && reached[0] == here.server)) {
            return null;
        }
        Probe probe = probeOf(local, limitDm);
        PendingMerge pending = new PendingMerge(
                index,
                probe,
                Arrays.stream(reached).filter(other -> other != here.server).toArray());
        unsent.add(pending);
        return pending;
    }

    private Probe probeOf(LocalQuery local, long limitDm) {
        return new Probe(
                local.query.id(),
                local.extraNanos,
                local.query.measure(),
                local.query.k(),
                local.leftOut,
                limitDm,
                local.trail == null ? here.engine.path(local.slot).points() : local.trail.places());
    }

    /** The regions that will be new to a costly query get a notice, and so does its next owner, which needs its limit. */
    private void giveNotice(LocalQuery local, Owners next, long scoreDm) {
        int[] known = here.owners.reached(local, scoreDm);
        int owner = next.of(local);
        int[] servers = Arrays.stream(next.reached(local, scoreDm))
                .filter(server -> server != here.server && (server == owner || Arrays.binarySearch(known, server) < 0))
                .toArray();
        if (servers.length > 0) {
            byte[] notice = probeOf(local, scoreDm).encode();
            synchronized (notices) {
                Arrays.stream(servers)
                        .forEach(server -> notices.computeIfAbsent(server, _ -> new ByteWriter(1024))
                                .block(notice));
            }
        }
    }

    private void merge(PendingMerge pending, Matches matches, long extraNanos, boolean whole) {
        if (!pending.merge(matches, extraNanos, whole)) {
            return;
        }
        int index = pending.index;
        LocalQuery local = queries.get(index);
        if (pending.settled()) {
            local.found(pending.best.bar(local.query.k(), Watch.NO_LIMIT), pending.remoteNanos);
            finish(index, pending.best, pending.whole);
        } else {
            long raisedDm = local.raise(pending.limitDm);
            agenda.addSearch(ranks[index], step(() -> search(index, raisedDm)));
        }
    }

    private void finish(int index, Matches best, boolean whole) {
        LocalQuery local = queries.get(index);
        if (here.next != null && local.extraNanos > 0 && local.trail == null) {
            giveNotice(local, here.next, best.bar(local.query.k(), Watch.NO_LIMIT));
        }
        int silentTicks = here.engine.silentTicks(local.slot);
        results.setRelease(
                index,
                new Result(
                        local.query.id(),
                        here.tick,
                        whole ? Status.EXACT : Status.INCOMPLETE,
                        silentTicks,
                        best.vehicles(),
                        best.scoresDm(),
                        best.silentTicks(),
                        best.lagTicks()));
    }
}
