package io.tailwatch.server.results;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.paths.RegionMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The results that this server's region has computed lately, served to the gateways that ask. */
public final class ResultStore {
    /** On the manual clock ticks can pass faster than a subscriber reads them, so young ones stay while they fit. */
    private static final long YOUNG_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long YOUNG_BYTES = 256L << 20;

    private static final int KEPT_SILENCES = 4096;

    /** A silence says of all regions together that they have no result. */
    private static final List<ResultReply.Coverage> EVERYWHERE = List.of(new ResultReply.Coverage(0, 1));

    private record Part(PackedResults results, ResultReply.@Nullable Coverage complete, long storedNanos) {}

    private record Waiter(ResultRequest request, CompletableFuture<Void> news) {}

    private final Executor executor;
    private final TreeMap<Long, List<Part>> parts = new TreeMap<>();
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    /** From each silence's first tick to the one after its last. */
    private final TreeMap<Long, Long> silences = new TreeMap<>();

    private long storedBytes;
    private long liveTick = Long.MIN_VALUE;
    private final TreeMap<Long, Supplier<List<Result>>> unfinished = new TreeMap<>();

    public ResultStore(Peers peers, Executor executor) {
        this.executor = executor;
        peers.serve(
                Topic.RESULTS,
                (_, request) -> CompletableFuture.supplyAsync(() -> ResultRequest.decode(request), executor)
                        .thenCompose(this::serve));
    }

    /** Lets gateways that cannot wait any longer have the results that are ready. */
    public synchronized void inProgress(long tick, Supplier<List<Result>> results) {
        unfinished.put(tick, results);
    }

    /** Keeps a search's results; {@code complete} if every query whose rider the region owns is among them. */
    public void add(long tick, RegionMap map, List<Result> results, boolean complete) {
        Part part = new Part(
                new PackedResults(results),
                complete ? new ResultReply.Coverage(map.number(), map.servers().length) : null,
                System.nanoTime());
        synchronized (this) {
            parts.merge(
                    tick,
                    List.of(part),
                    (old, added) -> Stream.concat(added.stream(), old.stream()).toList());
            storedBytes += part.results().bytes();
            unfinished.remove(tick);
        }
        wakeWaiters();
    }

    /** No vehicle is live anywhere from one tick until before another. */
    public synchronized void addSilence(long from, long until) {
        silences.put(from, until);
        if (silences.size() > KEPT_SILENCES) {
            silences.pollFirstEntry();
        }
    }

    private boolean isSilent(long tick) {
        Map.Entry<Long, Long> silence = silences.floorEntry(tick);
        return silence != null && tick < silence.getValue();
    }

    /** The live run will add nothing more to ticks before this one, unless a recovery takes it back. */
    public void liveRunAt(long tick) {
        synchronized (this) {
            liveTick = tick;
            unfinished.headMap(tick - Schedule.KEPT_TICKS).clear();
            while (!parts.isEmpty()
                    && parts.firstKey() < tick - Schedule.KEPT_TICKS
                    && !isYoung(parts.firstEntry().getValue().getFirst())) {
                parts.pollFirstEntry()
                        .getValue()
                        .forEach(part -> storedBytes -= part.results().bytes());
            }
        }
        wakeWaiters();
    }

    private boolean isYoung(Part part) {
        return storedBytes <= YOUNG_BYTES && System.nanoTime() - part.storedNanos() < YOUNG_NANOS;
    }

    private int revision(long tick) {
        return 2 * parts.getOrDefault(tick, List.of()).size() + (liveTick > tick ? 1 : 0);
    }

    private boolean hasNews(ResultRequest request) {
        return revision(request.tick()) != request.seen();
    }

    private void wakeWaiters() {
        List<Waiter> due = new ArrayList<>();
        synchronized (this) {
            waiters.stream().filter(waiter -> hasNews(waiter.request())).forEach(due::add);
        }
        due.forEach(waiter -> waiter.news().complete(null));
    }

    private CompletableFuture<byte[]> serve(ResultRequest request) {
        CompletableFuture<Void> news = new CompletableFuture<>();
        synchronized (this) {
            if (hasNews(request)) {
                news.complete(null);
            } else {
                Waiter waiter = new Waiter(request, news);
                waiters.add(waiter);
                var _ = news.thenRun(() -> waiters.remove(waiter));
            }
        }
        return news.completeOnTimeout(null, request.waitMillis(), TimeUnit.MILLISECONDS)
                .thenApplyAsync(_ -> reply(request), executor);
    }

    private byte[] reply(ResultRequest request) {
        long tick = request.tick();
        List<Part> stored;
        Supplier<List<Result>> running;
        ResultReply head;
        synchronized (this) {
            stored = parts.getOrDefault(tick, List.of());
            running = unfinished.get(tick);
            head = new ResultReply(
                    revision(tick),
                    liveTick > tick,
                    isSilent(tick)
                            ? EVERYWHERE
                            : stored.stream()
                                    .flatMap(part -> Stream.ofNullable(part.complete()))
                                    .toList());
        }
        ByteWriter out = new ByteWriter(32 * request.queries().length);
        head.write(out);
        stored.forEach(part -> part.results().select(request.queries(), out));
        if (running != null) {
            new PackedResults(running.get()).select(request.queries(), out);
        }
        return out.toArray();
    }
}
