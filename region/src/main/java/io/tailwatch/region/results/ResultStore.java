package io.tailwatch.region.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.Scratch;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The results that this server's region has computed lately, served to the gateways that ask. Any thread may call. */
public final class ResultStore {
    private static final int KEPT_SILENCES = 4096;

    /** A silence says of all regions together that they have no result. */
    private static final List<ResultReply.Coverage> EVERYWHERE = List.of(new ResultReply.Coverage(0, 0, 1));

    private record Waiter(ResultRequest request, CompletableFuture<byte[]> reply) {}

    /** All that a reply needs of one tick, safe to read on any thread. */
    private record Known(
            ResultReply head,
            List<PackedResults> parts,
            @Nullable Supplier<List<Result>> unfinished) {}

    private final Platform platform;
    private final Loop loop;
    private final Archive archive;
    private final Map<Waiter, Loop.Timer> waiters = new LinkedHashMap<>();

    /** From each silence's first tick to the one after its last. */
    private final TreeMap<Long, Long> silences = new TreeMap<>();

    /** The searches under way: the live run's and a backfill's. */
    private final TreeMap<Long, Supplier<List<Result>>> unfinished = new TreeMap<>();

    private long liveTick = Long.MIN_VALUE;

    public ResultStore(Platform platform, Peers peers, ResultSpace space) {
        this.platform = platform;
        loop = platform.newLoop("results");
        archive = new Archive(platform, loop, space);
        peers.serve(Topic.RESULTS, (_, request) -> {
            CompletableFuture<byte[]> reply = new CompletableFuture<>();
            loop.execute(() -> serve(new Waiter(ResultRequest.decode(request), reply)));
            return reply;
        });
    }

    /** Lets gateways that cannot wait any longer have the results that are ready. The supplier is called on workers. */
    public void inProgress(long tick, Supplier<List<Result>> results) {
        loop.execute(() -> {
            unfinished.put(tick, results);
            if (unfinished.size() > 2) {
                // A search that was abandoned. The live run's is the newest.
                unfinished.remove(unfinished.firstKey() == tick ? unfinished.higherKey(tick) : unfinished.firstKey());
            }
        });
    }

    /**
     * Packs a search's results, on the caller's thread, and keeps them.
     *
     * @param complete whether every query whose rider the region owns is in this list, if only as incomplete
     */
    public void add(RegionView searched, List<Result> results, boolean complete) {
        long tick = searched.tick();
        RegionMap map = searched.map();
        PackedResults packed = PackedResults.of(results);
        ResultReply.Coverage coverage =
                complete ? new ResultReply.Coverage(map.number(), searched.epoch(), map.servers().length) : null;
        loop.execute(() -> {
            archive.add(tick, packed, coverage);
            unfinished.remove(tick);
            answerWaiters();
        });
    }

    /** No vehicle is live anywhere from one tick until before another. */
    public void addSilence(long from, long until) {
        loop.execute(() -> {
            silences.put(from, until);
            if (silences.size() > KEPT_SILENCES) {
                silences.pollFirstEntry();
            }
        });
    }

    /** The live run will add nothing more to ticks before this one, unless a recovery takes it back. */
    public void liveRunAt(long tick) {
        loop.execute(() -> {
            liveTick = tick;
            archive.expire(tick);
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
        if (hasNews(waiter.request())) {
            answer(waiter);
        } else {
            waiters.put(waiter, loop.after(Duration.ofMillis(waiter.request().waitMillis()), () -> {
                waiters.remove(waiter);
                answer(waiter);
            }));
        }
    }

    private void answerWaiters() {
        waiters.entrySet().removeIf(waiter -> {
            boolean due = hasNews(waiter.getKey().request());
            if (due) {
                waiter.getValue().cancel();
                answer(waiter.getKey());
            }
            return due;
        });
    }

    private boolean hasNews(ResultRequest request) {
        long revision = revision(request.fromTick());
        return revision != 0 && revision != request.seen();
    }

    private long revision(long tick) {
        List<Archive.Part> parts = archive.at(tick);
        if (parts.isEmpty()) {
            return liveTick > tick ? 1 : 0;
        }
        return liveTick > tick || parts.getLast().complete != null ? 1 + parts.getLast().serial : 0;
    }

    /** Copying a tick's records from the heap takes less time than waking a worker would. */
    private void answer(Waiter waiter) {
        ResultRequest request = waiter.request();
        List<Known> ticks = LongStream.range(request.fromTick(), request.fromTick() + request.ticks())
                .mapToObj(this::known)
                .toList();
        Known first = ticks.getFirst();
        if (ticks.size() == 1
                && first.unfinished() == null
                && first.parts().stream().allMatch(PackedResults::isOnHeap)) {
            waiter.reply().complete(encode(ticks, request.ids()));
            return;
        }
        List<Archive.Part> read = LongStream.range(request.fromTick(), request.fromTick() + request.ticks())
                .mapToObj(archive::at)
                .flatMap(List::stream)
                .toList();
        read.forEach(archive::hold);
        boolean recent = request.fromTick() + ResultSource.RECENT_TICKS >= liveTick;
        platform.workers(recent ? Priority.LIVE : Priority.CATCHING_UP).execute(() -> {
            try {
                waiter.reply().complete(encode(ticks, request.ids()));
            } catch (Scratch.DamagedException damaged) {
                loop.execute(() -> {
                    archive.dropFiles();
                    answer(waiter);
                });
            } finally {
                loop.execute(() -> read.forEach(archive::letGo));
            }
        });
    }

    private Known known(long tick) {
        List<Archive.Part> parts = archive.at(tick);
        Map.Entry<Long, Long> silence = silences.floorEntry(tick);
        List<ResultReply.Coverage> complete = silence != null && tick < silence.getValue()
                ? EVERYWHERE
                : parts.stream()
                        .flatMap(part -> Stream.ofNullable(part.complete))
                        .toList();
        return new Known(
                new ResultReply(revision(tick), complete),
                parts.stream().map(part -> part.results).toList(),
                unfinished.get(tick));
    }

    private static byte[] encode(List<Known> ticks, long[] wanted) {
        ByteWriter out = new ByteWriter(4096);
        for (Known tick : ticks) {
            tick.head().write(out);
            tick.parts().forEach(part -> part.select(wanted, out));
            if (tick.unfinished() != null) {
                PackedResults.of(tick.unfinished().get().stream()
                                .filter(result -> Arrays.binarySearch(wanted, result.query()) >= 0)
                                .toList())
                        .select(wanted, out);
            }
            out.unsigned(0);
        }
        return out.toArray();
    }
}
