package io.tailwatch.tools;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** What each server spent on each tick, gathered from {@code /v1/status}, which holds only the latest 120. */
public final class TickCosts {
    /** One server's share of one tick. */
    public record Cost(long lookups, long migrated, double matchCpuMillis, double processCpuMillis) {
        static final Cost NONE = new Cost(0, 0, 0, 0);
    }

    private final TailwatchClient client;
    private final List<URI> servers;
    private final List<NavigableMap<Long, Cost>> byServer = new ArrayList<>();
    private final NavigableMap<Long, JsonNode> criticalPaths = new ConcurrentSkipListMap<>();
    private final long[] peakRssBytes;
    private volatile boolean seenPaths;

    public TickCosts(TailwatchClient client) {
        this.client = client;
        servers = client.servers();
        servers.forEach(_ -> byServer.add(new ConcurrentSkipListMap<>()));
        peakRssBytes = new long[servers.size()];
    }

    /** Asks every server once. One that does not answer is left out this time. */
    public void poll() {
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            IntStream.range(0, servers.size()).forEach(server -> threads.execute(() -> poll(server)));
        }
    }

    private void poll(int server) {
        try {
            JsonNode status = client.status(servers.get(server));
            for (JsonNode tick : status.path("ticks")) {
                Cost cost = new Cost(
                        tick.path("lookups").asLong(),
                        tick.path("migrated").asLong(),
                        tick.path("match_cpu_ms").asDouble(),
                        tick.path("process_cpu_ms").asDouble());
                if (tick.path("paths").asInt() > 0) {
                    seenPaths = true;
                }
                byServer.get(server).put(tick.path("tick").asLong(), cost);
            }
            status.path("critical_paths")
                    .forEach(path -> criticalPaths.putIfAbsent(path.path("tick").asLong(), path));
            peakRssBytes[server] =
                    Math.max(peakRssBytes[server], status.path("rss_bytes").asLong());
        } catch (ClientException _) {
            // A server may be down on purpose. Its ticks count as costing nothing.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Polls until every server has finished the tick, or none has finished a new one for this long. */
    public void awaitTick(long tick, Duration patience) throws InterruptedException {
        long stalledNanos = System.nanoTime();
        long known = -1;
        while (System.nanoTime() - stalledNanos < patience.toNanos()) {
            poll();
            long finished = byServer.stream()
                    .mapToLong(ticks -> ticks.isEmpty() ? -1 : ticks.lastKey())
                    .min()
                    .orElseThrow();
            if (finished >= tick) {
                return;
            }
            if (finished > known) {
                known = finished;
                stalledNanos = System.nanoTime();
            }
            Thread.sleep(20);
        }
    }

    /** Whether any tick so far had a live vehicle. */
    public boolean hasSeenPaths() {
        return seenPaths;
    }

    /** One entry for each server. */
    public List<Cost> of(long tick) {
        return byServer.stream()
                .map(ticks -> ticks.getOrDefault(tick, Cost.NONE))
                .toList();
    }

    public TickWaits waits(long firstTick, long lastTick) {
        return new TickWaits(List.copyOf(
                criticalPaths.subMap(firstTick, true, lastTick, true).values()));
    }

    public long[] peakRssBytes() {
        return peakRssBytes.clone();
    }
}
