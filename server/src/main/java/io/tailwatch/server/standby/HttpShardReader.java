package io.tailwatch.server.standby;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.log.Exchange.Request;
import io.tailwatch.client.log.ShardReader;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Watches over a {@link ShardReader}, and fails as soon as its server hangs, since a handover may be waiting for the tick. */
final class HttpShardReader implements OtherCluster.Feed {
    private static final long OVERDUE_MILLIS = 300;
    private static final Request SIGN_OF_LIFE = Request.get("/healthz", Duration.ofSeconds(1));

    private final OtherClusterTrust clusterTrust;
    private final LogDescription cluster;
    private final ShardReader ticks;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    HttpShardReader(OtherClusterTrust clusterTrust, LogDescription cluster, ShardReader ticks) {
        this.clusterTrust = clusterTrust;
        this.cluster = cluster;
        this.ticks = ticks;
    }

    @Override
    public CompletableFuture<ShardTick> next() {
        return HttpCluster.call(threads, () -> read(ticks.connect(Duration.ofMillis(cluster.closeDelayMs()))));
    }

    /** A server that is only slow keeps the stream, since a second one would add to the cluster's load. */
    private ShardTick read(URI server) throws IOException, InterruptedException, ExecutionException {
        long closeMillis = new Schedule(false, cluster.tickMs(), cluster.closeDelayMs()).closeMillis(ticks.nextTick());
        Future<ShardTick> read =
                threads.submit(() -> ticks.read().orElseThrow(() -> new EOFException("the stream has ended")));
        while (true) {
            try {
                return read.get(
                        Math.max(0, closeMillis - clusterTrust.nowMillis()) + OVERDUE_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException overdue) {
                var _ = clusterTrust.call(server, SIGN_OF_LIFE).json(JsonNode.class);
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        Thread.startVirtualThread(() -> {
            threads.close();
            ticks.close();
        });
    }
}
