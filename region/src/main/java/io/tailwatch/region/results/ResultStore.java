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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Recent results of this server's region, and copies of another's, for the gateways that ask. Any thread may call. */
public final class ResultStore {
    private static final int KEPT_SILENCES = 4096;

    private record Waiter(ResultRequest request, CompletableFuture<byte[]> reply) {}

    /** A search that is under way, and how many of its results are stored already. */
    private record Unfinished(long tick, Supplier<List<Result>> results, int stored) {
        static final Unfinished NONE = new Unfinished(Long.MIN_VALUE, List::of, 0);
    }

    private final int self;
    private final Loop loop;
    private final Archive archive;
    private final ResultCopies copies;
    private final Map<Waiter, Loop.Timer> waiters = new LinkedHashMap<>();

    /** From each silence's first tick to the one after its last. */
    private final TreeMap<Long, Long> silences = new TreeMap<>();

    private Unfinished unfinished = Unfinished.NONE;

    public ResultStore(Platform platform, Peers peers, Liveness liveness, ResultSpace space) {
        self = peers.self();
        loop = platform.newLoop("results");
        archive = new Archive(platform, loop, space);
        copies = new ResultCopies(loop, peers, liveness, archive, this::answerWaiters);
        peers.serve(Topic.RESULTS, (_, request) -> {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            loop.execute(() -> serve(new Waiter(ResultRequest.decode(request), reply)));
            return reply;
        });
    }

    /** Lets gateways that cannot wait any longer have the results that are ready. The supplier must be thread-safe. */
    public void inProgress(long tick, Supplier<List<Result>> results) {
        loop.execute(() -> unfinished = new Unfinished(tick, results, 0));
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
            unfinished = unfinished.tick() == searched.tick() ? Unfinished.NONE : unfinished;
            keep(searched.tick(), coverage, packed);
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

    /** The copy leaves after the replies, so it delays none. */
    private void keep(long tick, Coverage coverage, PackedResults results) {
        Part part = new Part(loop.random().nextLong(), tick, self, coverage, results);
        archive.add(part);
        answerWaiters();
        copies.send(part);
    }

    private void serve(Waiter waiter) {
        if (waiter.request().waitMillis() == 0) {
            answerWithAll(waiter);
        } else if (!answerWithNews(waiter)) {
            waiters.put(waiter, loop.after(Duration.ofMillis(waiter.request().waitMillis()), () -> {
                waiters.remove(waiter);
                answerWithAll(waiter);
            }));
        }
    }

    private void answerWaiters() {
        waiters.entrySet().removeIf(waiter -> {
            boolean answered = answerWithNews(waiter.getKey());
            if (answered) {
                waiter.getValue().cancel();
            }
            return answered;
        });
    }

    /** A first request gets no copies, since in a healthy tick their origins send the same results. */
    private boolean answerWithNews(Waiter waiter) {
        int seen = waiter.request().seenParts();
        List<Part> parts = partsAt(waiter.request().fromTick());
        parts.removeIf(part -> seen == 0 && part.origin != self);
        if (parts.size() > seen) {
            answer(waiter, parts);
        }
        return parts.size() > seen;
    }

    /** Unfinished results are stored before they leave, so that a reconnect finds whatever a subscriber has had. */
    private void answerWithAll(Waiter waiter) {
        long from = waiter.request().fromTick();
        long until = from + waiter.request().ticks();
        Unfinished search = unfinished;
        List<Result> ready = from <= search.tick() && search.tick() < until
                ? search.results().get()
                : List.of();
        if (ready.size() > search.stored()) {
            unfinished = new Unfinished(search.tick(), search.results(), ready.size());
            keep(search.tick(), Coverage.NONE, PackedResults.of(ready));
        }
        List<Part> parts = new ArrayList<>();
        for (long tick = from; tick < until; tick++) {
            parts.addAll(partsAt(tick));
        }
        answer(waiter, parts);
    }

    private List<Part> partsAt(long tick) {
        List<Part> parts = new ArrayList<>(archive.at(tick));
        Map.Entry<Long, Long> silence = silences.floorEntry(tick);
        if (silence != null && tick < silence.getValue()) {
            parts.add(new Part(0, tick, self, Coverage.SILENCE, PackedResults.of(List.of())));
        }
        return parts;
    }

    /** For each part: its tick, its origin, the wanted records each behind its length, a zero, and its coverage. */
    private void answer(Waiter waiter, List<Part> parts) {
        archive.read(parts, results -> {
            long[] wanted = waiter.request().ids();
            ByteWriter out = new ByteWriter(4096);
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
            waiter.reply().complete(out.toArray());
        });
    }
}
