package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.Part.Coverage;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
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
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Recent results of this server's region, and copies of another's, for the gateways that ask. Any thread may call. */
public final class ResultStore {
    private static final int KEPT_SILENCES = 4096;

    /** How long after its wait a request is held for a search that is ending, or for a copy that is on its way. */
    private static final Duration LONGEST_HOLD = Duration.ofMillis(140);

    /** A request of this size is answered in about the time that it takes to wake a worker. */
    private static final int BRIEF_REQUEST_BYTES = 16 << 10;

    private static final long NO_TICK = Long.MIN_VALUE;

    private static final class Waiter {
        final ResultRequest request;
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        Loop.Timer timer = () -> {};
        boolean waited;

        /** The reply that was made while these parts were being copied. */
        List<Part> preparedFor = List.of();

        CompletableFuture<byte[]> prepared = new CompletableFuture<>();

        Waiter(ResultRequest request) {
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
    private final Archive archive;
    private final ResultCopies copies;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** By their first ticks. */
    private final TreeMap<Long, Silence> silences = new TreeMap<>();

    private long expectedTick = NO_TICK;

    public ResultStore(Platform platform, Peers peers, Liveness liveness, ResultSpace space) {
        this.platform = platform;
        this.liveness = liveness;
        self = peers.self();
        loop = platform.newLoop("results");
        archive = new Archive(platform, loop, space);
        copies = new ResultCopies(platform, loop, peers, liveness, archive, this::answerWaiters);
        peers.serve(Topic.RESULTS, (_, request) -> {
            Waiter waiter = new Waiter(ResultRequest.decode(request));
            loop.execute(() -> serve(waiter));
            return waiter.reply;
        });
    }

    /** A search of the tick has begun, and {@link #add} will follow. Gateways wait for no other. */
    public void expect(long tick) {
        loop.execute(() -> expectedTick = tick);
    }

    /**
     * Packs a search's results, with the help of other workers, and keeps them.
     *
     * @param complete whether every query whose rider the region owns is in this list, if only as incomplete
     * @param whole whether the region had every position that the tick needs
     */
    public void add(RegionView searched, List<Result> results, boolean complete, boolean whole) {
        RegionMap map = searched.map();
        Coverage coverage =
                complete ? new Coverage(map.number(), searched.epoch(), map.servers().length) : Coverage.NONE;
        int count = copies.partsFor(results);
        long search = copies.newSearch();
        Part[] parts = new Part[count];
        platform.forEach(
                Priority.LIVE,
                count,
                i -> parts[i] = copies.pack(
                        new Part.Label(searched.tick(), self, search, i, count, coverage, whole),
                        shareOf(results, i, count)));
        loop.execute(() -> {
            List.of(parts).forEach(copies::keepNew);
            expectedTick = expectedTick == searched.tick() ? NO_TICK : expectedTick;
            answerWaiters();
        });
    }

    /** Each worker looks through all the results, which is sooner done than if one shared them out first. */
    private static List<Result> shareOf(List<Result> results, int part, int parts) {
        List<Result> share = new ArrayList<>(results.size() / parts * 9 / 8);
        for (Result result : results) {
            if (PackedResults.keyOf(result.query()) % parts == part) {
                share.add(result);
            }
        }
        return share;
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

    public List<String> problems() {
        return archive.problems().toList();
    }

    public long heapBytes() {
        return archive.heapBytes();
    }

    public long fileBytes() {
        return archive.fileBytes();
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
    }

    private boolean answerIfReady(Waiter waiter) {
        ResultRequest request = waiter.request;
        List<Part> parts = partsFor(request);
        boolean copied = parts.stream().allMatch(Part::wasCopied);
        parts.removeIf(part -> request.wantsOnlyOwnParts() && part.label.origin() != self);
        boolean ready = waiter.waited ? expectedTick != request.fromTick() : parts.size() > request.seenParts();
        if (ready && copied) {
            answer(waiter, parts);
        } else if (ready) {
            prepare(waiter, parts);
        }
        return ready && copied;
    }

    private List<Part> partsFor(ResultRequest request) {
        List<Part> parts = new ArrayList<>();
        for (long tick = request.fromTick(); tick < request.fromTick() + request.ticks(); tick++) {
            parts.addAll(archive.at(tick));
            Map.Entry<Long, Silence> silence = silences.floorEntry(tick);
            if (silence != null && tick < silence.getValue().until) {
                // Every region finds a silence for itself, so it needs no copy.
                var label = new Part.Label(
                        tick,
                        self,
                        0,
                        0,
                        1,
                        Coverage.SILENCE,
                        silence.getValue().isWhole.test(tick));
                parts.add(new Part(label, PackedResults.of(new byte[0], List.of()), ~Part.NO_TWIN));
            }
        }
        return parts;
    }

    /** The first tick from this one on for which it has anything, or is about to. */
    private long nextHeldTick(long tick) {
        Map.Entry<Long, Silence> before = silences.floorEntry(tick);
        long silent = before != null && tick < before.getValue().until
                ? tick
                : Objects.requireNonNullElse(silences.ceilingKey(tick), Long.MAX_VALUE);
        return Math.min(
                Math.min(silent, archive.firstTickFrom(tick)), expectedTick >= tick ? expectedTick : Long.MAX_VALUE);
    }

    static Set<Integer> missedServers(Liveness liveness) {
        return liveness.members().stream()
                .map(Member::id)
                .filter(server -> !liveness.isUp(server))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private void answer(Waiter waiter, List<Part> parts) {
        waiter.timer.cancel();
        prepare(waiter, parts);
        Futures.ifSucceeds(waiter.prepared, waiter.reply::complete);
    }

    private void prepare(Waiter waiter, List<Part> parts) {
        if (parts.isEmpty() || !parts.equals(waiter.preparedFor)) {
            ResultRequest request = waiter.request;
            long nextHeld = nextHeldTick(request.fromTick() + request.ticks());
            // Only a gateway that waits for nothing more asks itself who is missed.
            Set<Integer> missed = request.waitMillis() == 0 ? missedServers(liveness) : Set.of();
            var prepared = new CompletableFuture<byte[]>();
            waiter.preparedFor = parts;
            waiter.prepared = prepared;
            Executor ifOnHeap =
                    request.queries().length > BRIEF_REQUEST_BYTES ? platform.workers(Priority.LIVE) : Runnable::run;
            archive.read(
                    parts,
                    ifOnHeap,
                    results -> prepared.complete(ResultReply.encode(request, nextHeld, missed, parts, results)));
        }
    }
}
