package io.tailwatch.server.standby;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ShardReader;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.server.standby.Exchange.Request;
import java.io.EOFException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Gives a {@link ShardReader} a standby's connection. It fails as soon as its server hangs, since a handover may be waiting for the tick. */
final class HttpShardReader implements OtherCluster.Feed {
    private static final long OVERDUE_MILLIS = 300;
    private static final Request SIGN_OF_LIFE = new Request("/healthz", null, Duration.ofSeconds(1));

    private final OtherClusterTrust clusterTrust;
    private final LogDescription cluster;
    private final List<URI> servers;
    private final ShardReader ticks;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile @Nullable Exchange open;

    HttpShardReader(
            OtherClusterTrust clusterTrust, LogDescription cluster, List<URI> servers, int shard, long fromTick) {
        this.clusterTrust = clusterTrust;
        this.cluster = cluster;
        this.servers = servers;
        ticks = new ShardReader(cluster, shard, fromTick, Query.FOREVER);
    }

    @Override
    public CompletableFuture<ShardTick> next() {
        return HttpCluster.call(threads, () -> {
            Exchange stream = open;
            if (stream == null) {
                stream = Race.among(servers, this::connect, Exchange::abandon).answer();
                open = stream;
                ticks.readFrom(stream.body());
            }
            return read(stream);
        });
    }

    private Exchange connect(URI server) throws IOException {
        Duration patience = ticks.longestSilence().plusMillis(cluster.closeDelayMs());
        return clusterTrust
                .call(server, new Request(ticks.path(), null, patience))
                .believedBy(ticks::believes);
    }

    /** A server that is only slow keeps the stream, since a second one would add to the cluster's load. */
    private ShardTick read(Exchange stream) throws IOException, InterruptedException, ExecutionException {
        long closeMillis = new Schedule(false, cluster.tickMs(), cluster.closeDelayMs()).closeMillis(ticks.nextTick());
        Future<ShardTick> read =
                threads.submit(() -> ticks.read().orElseThrow(() -> new EOFException("the stream has ended")));
        while (true) {
            try {
                return read.get(
                        Math.max(0, closeMillis - clusterTrust.nowMillis()) + OVERDUE_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException overdue) {
                var _ = clusterTrust.call(stream.server(), SIGN_OF_LIFE).json(JsonNode.class);
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        Thread.startVirtualThread(() -> {
            threads.close();
            Exchange stream = open;
            if (stream != null) {
                stream.abandon();
            }
        });
    }
}
