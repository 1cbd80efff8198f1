package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Recent results of this server's region, and copies of another's, for the gateways that ask. Any thread may call. */
public final class ResultStore {
    private static final int KEPT_SILENCES = 4096;

    /** How long after its wait a request is held for a search that is ending, or for a copy that is on its way. */
    private static final Duration LONGEST_HOLD = Duration.ofMillis(140);

    private static final long NO_TICK = Long.MIN_VALUE;

    private static final class Waiter {
        final ResultRequest request;
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        Loop.Timer timer = () -> {};
        boolean waited;

        Waiter(ResultRequest request) {
            this.request = request;
            waited = request.waitMillis() == 0;
        }
    }

    private final int self;
    private final Loop loop;
    private final Archive archive;
    private final ResultCopies copies;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** From each silence's first tick to the one after its last. */
    private final TreeMap<Long, Long> silences = new TreeMap<>();

    private long expectedTick = NO_TICK;

    public ResultStore(Platform platform, Peers peers, Liveness liveness, ResultSpace space) {
        self = peers.self();
        loop = platform.newLoop("results");
        archive = new Archive(platform, loop, space);
        copies = new ResultCopies(loop, peers, liveness, archive, this::answerWaiters);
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
     * Packs a search's results, on the caller's thread, and keeps them.
     *
     * @param complete whether every query whose rider the region owns is in this list, if only as incomplete
     */
    public void add(RegionView searched, List<Result> results, boolean complete) {
        RegionMap map = searched.map();
        Coverage coverage =
                complete ? new Coverage(map.number(), searched.epoch(), map.servers().length) : Coverage.NONE;
        PackedResults packed = PackedResults.of(results);
        loop.execute(() -> {
            Part part = new Part(loop.random().nextLong(), searched.tick(), self, coverage, packed);
            expectedTick = expectedTick == part.tick ? NO_TICK : expectedTick;
            archive.add(part);
            copies.copyNew(part);
        });
    }

    /** No vehicle is live anywhere from one tick until before another. */
    public void addSilence(long from, long until) {
        loop.execute(() -> {
            silences.put(from, until);
            if (silences.size() > KEPT_SILENCES) {
                silences.pollFirstEntry();
            }
            answerWaiters();
        });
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
        boolean settled = expectedTick != request.fromTick() && parts.stream().allMatch(Part::wasCopied);
        // A first request gets no copies, since in a healthy tick their origins send the same results.
        boolean first = request.seenParts() == 0 && request.waitMillis() > 0;
        parts.removeIf(part -> !part.wasCopied() || (first && part.origin != self));
        boolean ready = waiter.waited ? settled : parts.size() > request.seenParts();
        if (ready) {
            answer(waiter, parts);
        }
        return ready;
    }

    private List<Part> partsFor(ResultRequest request) {
        List<Part> parts = new ArrayList<>();
        for (long tick = request.fromTick(); tick < request.fromTick() + request.ticks(); tick++) {
            parts.addAll(archive.at(tick));
            Map.Entry<Long, Long> silence = silences.floorEntry(tick);
            if (silence != null && tick < silence.getValue()) {
                parts.add(Part.silence(tick, self));
            }
        }
        return parts;
    }

    /** For each part: its tick, its origin, the wanted records each behind its length, a zero, and its coverage. */
    private void answer(Waiter waiter, List<Part> parts) {
        waiter.timer.cancel();
        archive.read(parts, results -> {
            ByteWriter out = new ByteWriter(4096);
            long[] wanted = waiter.request.ids();
            for (int i = 0; i < parts.size(); i++) {
                Part part = parts.get(i);
                Coverage coverage = part.coverage;
                try {
                    results.get(i).select(wanted, out.signed(part.tick).unsigned(part.origin));
                } catch (Scratch.DamagedException lost) {
                    coverage = Coverage.NONE;
                }
                coverage.write(out.unsigned(0));
            }
            waiter.reply.complete(out.toArray());
        });
    }
}
