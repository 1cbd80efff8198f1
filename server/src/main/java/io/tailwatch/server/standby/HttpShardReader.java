package io.tailwatch.server.standby;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.server.standby.Exchange.Request;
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

/** One shard's stream. It fails as soon as its server hangs, since a handover may be waiting for the tick. */
final class HttpShardReader implements OtherCluster.Feed {
    private record Open(Exchange exchange, ShardTickCodec ticks) {}

    /** Longer than a server takes to say that a shard is away. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(4);

    private static final long OVERDUE_MILLIS = 300;
    private static final Request SIGN_OF_LIFE = new Request("/healthz", null, Duration.ofSeconds(1));

    private final OtherClusterTrust clusterTrust;
    private final LogDescription cluster;
    private final List<URI> servers;
    private final int shard;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile long nextTick;
    private volatile @Nullable Open open;

    HttpShardReader(
            OtherClusterTrust clusterTrust, LogDescription cluster, List<URI> servers, int shard, long fromTick) {
        this.clusterTrust = clusterTrust;
        this.cluster = cluster;
        this.servers = servers;
        this.shard = shard;
        nextTick = fromTick;
    }

    @Override
    public CompletableFuture<ShardTick> next() {
        return HttpCluster.call(threads, () -> {
            Open stream = open;
            if (stream == null) {
                stream = Race.among(servers, this::connect, late -> late.exchange.abandon())
                        .answer();
                open = stream;
            }
            ShardTick read = read(stream);
            nextTick = read.tick() + 1;
            return read;
        });
    }

    private Open connect(URI server) throws IOException {
        Duration patience = LONGEST_DELAY.plusMillis(cluster.tickMs() + cluster.closeDelayMs());
        String path = "/v1/log/shards/" + shard + "?from=" + nextTick + (cluster.names() ? "&names=true" : "");
        Exchange exchange = clusterTrust.call(server, new Request(path, null, patience));
        exchange.require(ApiNames.CLUSTER_HEADER, cluster.cluster());
        exchange.require(ApiNames.HISTORY_HEADER, cluster.history());
        exchange.require(ApiNames.TENURE_HEADER, cluster.tenure().name());
        return new Open(exchange, new ShardTickCodec(exchange.body()));
    }

    /** A server that is only slow keeps the stream, since a second one would add to the cluster's load. */
    private ShardTick read(Open stream) throws IOException, InterruptedException, ExecutionException {
        Future<ShardTick> read = threads.submit(() -> stream.ticks.read(nextTick));
        long closeMillis = new Schedule(false, cluster.tickMs(), cluster.closeDelayMs()).closeMillis(nextTick);
        while (true) {
            try {
                return read.get(
                        Math.max(0, closeMillis - clusterTrust.nowMillis()) + OVERDUE_MILLIS, TimeUnit.MILLISECONDS);
            } catch (TimeoutException overdue) {
                var _ = clusterTrust
                        .call(stream.exchange.server(), SIGN_OF_LIFE)
                        .json(JsonNode.class);
            }
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        Thread.startVirtualThread(() -> {
            threads.close();
            Open stream = open;
            if (stream != null) {
                stream.exchange.abandon();
            }
        });
    }
}
