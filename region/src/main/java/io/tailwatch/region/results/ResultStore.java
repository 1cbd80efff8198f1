package io.tailwatch.region.results;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.Part.Coverage;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.AwaitedResults;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Recent results of this server's region, and copies of another's, for the gateways that ask. Any thread may call. */
public final class ResultStore {
    private static final int KEPT_SILENCES = 4096;

    /** How long after its wait a request is held for a search that is ending, or for a copy that is on its way. */
    private static final Duration LONGEST_HOLD = Duration.ofMillis(140);

    /** Records of this size are gathered in about the time that it takes to wake a worker. */
    private static final int BRIEF_BYTES = 1 << 20;

    /** The same for so many queries, however large the parts. */
    private static final int BRIEF_QUERIES = 1 << 10;

    private static final int RESULTS_A_RUN = 16;
    private static final long NO_TICK = Long.MIN_VALUE;

    private static final class Waiter {
        final ResultRequest request;
        final QueryKeys queries;
        final CompletableFuture<byte[]> reply;
        Loop.Timer timer = () -> {};
        boolean waited;

        Waiter(ResultRequest request, QueryKeys queries, CompletableFuture<byte[]> reply) {
            this.queries = queries;
            this.reply = reply;
            this.request = request;
            waited = request.waitMillis() == 0;
        }
    }

    /** @param until the tick after its last */
    private record Silence(long until, LongPredicate isWhole) {}

    private final Platform platform;
    private final int self;
    private final Liveness liveness;
    private final Loop loop;
    private final PartCache cache;
    private final AwaitedResults awaited;
    private final ResultCopies copies;
    private final DeliveryTimes times = new DeliveryTimes();
    private final KeptLists lists;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** By their first ticks. */
    private final TreeMap<Long, Silence> silences = new TreeMap<>();

    private long expectedTick = NO_TICK;

    public ResultStore(Platform platform, Peers peers, Liveness liveness, ResultSpace space) {
        this(platform, peers, liveness, space, () -> 1);
    }

    /** Its results survive the loss of so many servers, since each goes to as many others. */
    public ResultStore(
            Platform platform, Peers peers, Liveness liveness, ResultSpace space, IntSupplier backupHolders) {
        this.platform = platform;
        this.liveness = liveness;
        self = peers.self();
        loop = platform.newLoop("results");
        cache = new PartCache(platform, loop, space);
        awaited = new AwaitedResults(liveness);
        lists = new KeptLists(loop);
        copies = new ResultCopies(platform, loop, peers, liveness, cache, times, backupHolders, this::answerWaiters);
        peers.serve(Topic.RESULTS, (_, request) -> {
            var reply = new CompletableFuture<byte[]>();
            ResultRequest decoded = ResultRequest.decode(request);
            loop.execute(() -> take(decoded, reply));
            return reply;
        });
    }

    /**
     * Says that a search has begun, which must be {@link ResultOutlet#end ended}. Gateways wait for no other.
     *
     * @param whole whether the region has every position that the tick needs
     * @param positions as {@link FeedEvent#positions}
     */
    public ResultOutlet begin(RegionView searched, int queries, boolean whole, long positions, boolean hasNames) {
        loop.execute(() -> expectedTick = searched.tick());
        return new ResultOutlet(
                searched, self, copies.newSearch(), queries, whole, positions, hasNames, (label, runs) -> {
                    long cutNanos = platform.nanos();
                    loop.execute(() -> keep(label, runs, cutNanos));
                });
    }

    /** For a search that is over already. */
    public void add(RegionView searched, List<Result> results, boolean complete, boolean whole) {
        add(searched, results, complete, whole, false);
    }

    public void add(RegionView searched, List<Result> results, boolean complete, boolean whole, boolean hasNames) {
        ResultOutlet outlet = begin(searched, results.size(), whole, FeedEvent.UNCOUNTED, hasNames);
        results.stream()
                .gather(Gatherers.windowFixed(RESULTS_A_RUN))
                .map(ResultRun::of)
                .forEach(outlet::add);
        outlet.end(complete);
    }

    private void keep(Part.Label label, List<ResultRun> runs, long cutNanos) {
        copies.keepNew(label, runs, cutNanos);
        expectedTick = label.last() && expectedTick == label.tick() ? NO_TICK : expectedTick;
        answerWaiters();
    }

    /** The log has no live vehicle from one tick until before another. Only for a whole tick does that mean that there is none. */
    public void addSilence(long from, long until, LongPredicate isWhole) {
        loop.execute(() -> {
            silences.put(from, new Silence(until, isWhole));
            if (silences.size() > KEPT_SILENCES) {
                silences.pollFirstEntry();
            }
            answerWaiters();
        });
    }

    public DeliveryTimes times() {
        return times;
    }

    public List<String> problems() {
        return cache.problems().toList();
    }

    public long heapBytes() {
        return cache.heapBytes();
    }

    public long fileBytes() {
        return cache.fileBytes();
    }

    private void take(ResultRequest request, CompletableFuture<byte[]> reply) {
        times.noteRequest(request.fromTick(), request.gateway());
        QueryKeys queries = lists.wantedBy(request);
        if (queries == null) {
            reply.complete(ResultReply.LACKS_THE_LIST);
        } else {
            serve(new Waiter(request, queries, reply));
        }
    }

    private void serve(Waiter waiter) {
        if (answerIfReady(waiter)) {
            return;
        }
        waiters.add(waiter);
        waiter.timer = loop.after(waiter.waited ? LONGEST_HOLD : Duration.ofMillis(waiter.request.waitMillis()), () -> {
            waiters.remove(waiter);
            if (waiter.waited) {
                answer(
                        waiter,
                        partsFor(waiter.request).stream()
                                .filter(Part::wasCopied)
                                .toList());
            } else {
                waiter.waited = true;
                serve(waiter);
            }
        });
    }

    private void answerWaiters() {
        waiters.removeIf(this::answerIfReady);
        awaited.tellHeld(cache.firstTickFrom(0));
    }

    private boolean answerIfReady(Waiter waiter) {
        ResultRequest request = waiter.request;
        List<Part> parts = partsFor(request);
        parts.stream().filter(part -> !awaitsItsSender(part, request)).forEach(copies::hasten);
        List<Part> copied = parts.stream().filter(Part::wasCopied).toList();
        boolean isAll = waiter.waited && expectedTick != request.fromTick() && copied.size() == parts.size();
        boolean ready = isAll || (!waiter.waited && !copied.isEmpty());
        if (ready) {
            answer(waiter, copied);
        }
        return ready;
    }

    private List<Part> partsFor(ResultRequest request) {
        List<Part> parts = new ArrayList<>();
        for (long tick = request.fromTick(); tick < request.fromTick() + request.ticks(); tick++) {
            parts.addAll(cache.at(tick));
            Map.Entry<Long, Silence> silence = silences.floorEntry(tick);
            if (silence != null && tick < silence.getValue().until) {
                // Every region finds a silence for itself, so it needs no copy.
                var label = new Part.Label(
                        tick,
                        self,
                        Part.SILENCE,
                        0,
                        true,
                        1,
                        Coverage.SILENCE,
                        silence.getValue().isWhole.test(tick),
                        false,
                        0,
                        false);
                parts.add(new Part(label, PackedResults.of(new byte[0], List.of(), 0), ~Part.NO_BACKUP_HOLDER));
            }
        }
        parts.removeIf(part -> !request.wants(part.label) || isRelayed(part, request));
        return parts;
    }

    private boolean isRelayed(Part part, ResultRequest request) {
        return part.relays.stream().anyMatch(relay -> request.relays().contains(relay) && !liveness.isQuiet(relay));
    }

    /** A relay's gateways always wait for its parts, so that is no sign of trouble. */
    private boolean awaitsItsSender(Part part, ResultRequest request) {
        int origin = part.label.origin();
        return request.waitMillis() > 0 && liveness.isDistant(origin) && !liveness.isQuiet(origin);
    }

    /** The first tick from this one on for which it has anything, or is about to. */
    private long nextHeldTick(long tick) {
        Map.Entry<Long, Silence> before = silences.floorEntry(tick);
        long silent = before != null && tick < before.getValue().until
                ? tick
                : Objects.requireNonNullElse(silences.ceilingKey(tick), Long.MAX_VALUE);
        return Math.min(
                Math.min(silent, cache.firstTickFrom(tick)), expectedTick >= tick ? expectedTick : Long.MAX_VALUE);
    }

    static Set<Integer> missedServers(Liveness liveness) {
        return liveness.members().stream()
                .map(Member::id)
                // One that has asked for a longer silence keeps its work, but holds up no stream.
                .filter(server -> !liveness.isUp(server) || liveness.isQuiet(server))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void answer(Waiter waiter, List<Part> parts) {
        waiter.timer.cancel();
        ResultRequest request = waiter.request;
        long nextHeld = nextHeldTick(request.fromTick() + request.ticks());
        // Only a gateway that waits for nothing more asks itself who is missed.
        Set<Integer> missed = request.waitMillis() == 0 ? missedServers(liveness) : Set.of();
        boolean brief = waiter.queries.size() <= BRIEF_QUERIES
                || parts.stream()
                                .mapToLong(part -> part.results.bytes().length())
                                .sum()
                        <= BRIEF_BYTES;
        cache.read(
                parts,
                brief ? Runnable::run : platform.workers(Priority.LIVE),
                results -> waiter.reply.complete(ResultReply.encode(waiter.queries, nextHeld, missed, parts, results)));
    }
}
