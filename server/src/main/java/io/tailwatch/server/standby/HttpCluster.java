package io.tailwatch.server.standby;

import io.tailwatch.client.log.ClusterReader;
import io.tailwatch.client.log.Exchange;
import io.tailwatch.client.log.Exchange.Request;
import io.tailwatch.client.log.Race;
import io.tailwatch.client.log.ServersFailed;
import io.tailwatch.client.log.ShardReader;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryFile;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.net.URI;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Stream;

/** Another cluster through a {@link ClusterReader}. Each call waits on a thread of its own. */
public final class HttpCluster implements OtherCluster {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration FOR_ALL_QUERIES = Duration.ofSeconds(16);
    private static final Race RACE = new Race(Thread::startVirtualThread, Duration.ofMillis(250));
    private static final int MOST_BYTES_IN_HEAP = 1 << 20;

    private final OtherClusterTrust clusterTrust;
    private final ClusterReader reader;
    private final List<URI> stored;
    private final Path scratch;
    private final Duration patience;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile List<URI> described = List.of();

    /** Grows with each failure, since the reply may be all queries when only changes were asked for. */
    private volatile Duration queryPatience;

    /** @param scratch a folder for long replies */
    public HttpCluster(OtherClusterTrust clusterTrust, List<String> urls, Path scratch) {
        this(clusterTrust, urls, scratch, PATIENCE);
    }

    /** @param patience how long a short reply may take */
    HttpCluster(OtherClusterTrust clusterTrust, List<String> urls, Path scratch, Duration patience) {
        this.clusterTrust = clusterTrust;
        this.scratch = scratch;
        this.patience = patience;
        queryPatience = patience;
        reader = new ClusterReader(clusterTrust, RACE);
        stored = urls.stream().map(URI::create).toList();
    }

    @Override
    public CompletableFuture<LogDescription> describe() {
        return call(threads, () -> {
            LogDescription found = reader.describe(servers(), clusterTrust.cluster::equals, patience);
            described = found.servers();
            return found;
        });
    }

    @Override
    public CompletableFuture<InputStream> queries(LogDescription cluster, OptionalLong since) {
        String path = "/v1/log/queries" + (since.isPresent() ? "?since=" + since.getAsLong() : "");
        return call(threads, () -> {
            Duration limit = since.isPresent() ? queryPatience : FOR_ALL_QUERIES;
            queryPatience = limit.compareTo(FOR_ALL_QUERIES) < 0 ? limit.multipliedBy(2) : limit;
            InputStream file = fetch(cluster, new Request(path, QueryFile.MEDIA_TYPE + ", */*", null, limit));
            queryPatience = patience;
            return file;
        });
    }

    @Override
    public CompletableFuture<InputStream> edgeIds(LogDescription cluster) {
        return call(threads, () -> {
            try {
                return fetch(cluster, Request.get(Switch.EDGES_PATH, patience));
            } catch (ServersFailed failed) {
                if (failed.plainest() instanceof Exchange.Refused refused && refused.status() == 404) {
                    return InputStream.nullInputStream();
                }
                throw failed;
            }
        });
    }

    private InputStream fetch(LogDescription cluster, Request request) throws IOException, InterruptedException {
        try (InputStream body = reader.open(servers(), cluster, request)) {
            return spool(body);
        }
    }

    /** The file of all queries is larger than their table, so the heap has no room for it. */
    private InputStream spool(InputStream body) throws IOException {
        byte[] first = body.readNBytes(MOST_BYTES_IN_HEAP);
        if (first.length < MOST_BYTES_IN_HEAP) {
            return new ByteArrayInputStream(first);
        }
        FileChannel rest = FileChannel.open(
                Files.createTempFile(scratch, "queries-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        try {
            body.transferTo(Channels.newOutputStream(rest));
            return new SequenceInputStream(new ByteArrayInputStream(first), Channels.newInputStream(rest.position(0)));
        } catch (IOException e) {
            rest.close();
            throw e;
        }
    }

    @Override
    public CompletableFuture<Long> ask(Switch.Claim claim) {
        return call(threads, () -> {
            try {
                return reader.claim(servers(), claim, patience);
            } catch (ServersFailed failed) {
                if (failed.plainest() instanceof Exchange.Refused refused && refused.status() == 409) {
                    throw new ChangeException(ChangeException.Kind.CONFLICT, refused.reason());
                }
                throw failed;
            }
        });
    }

    /** At the shard's leader, which saves a hop, unless the cluster's names for its servers mean nothing here. */
    @Override
    public Feed read(LogDescription cluster, int shard, long fromTick) {
        URI leader = reader.preferred().filter(cluster.servers()::contains).isPresent()
                ? cluster.leaders().get(shard)
                : null;
        List<URI> order = Stream.concat(Stream.ofNullable(leader), servers().stream())
                .distinct()
                .toList();
        return new HttpShardReader(
                clusterTrust,
                cluster,
                new ShardReader(clusterTrust, RACE, cluster, order, shard, fromTick, Query.FOREVER).withTimes());
    }

    private List<URI> servers() {
        return Stream.of(reader.preferred().stream(), clusterTrust.given.stream(), described.stream(), stored.stream())
                .flatMap(servers -> servers)
                .distinct()
                .toList();
    }

    static <T> CompletableFuture<T> call(ExecutorService on, Callable<T> work) {
        var outcome = new CompletableFuture<T>();
        try {
            on.execute(() -> {
                try {
                    outcome.complete(work.call());
                } catch (ServersFailed failed) {
                    outcome.completeExceptionally(failed.plainest());
                } catch (Exception failure) {
                    outcome.completeExceptionally(failure);
                }
            });
        } catch (RejectedExecutionException closed) {
            outcome.completeExceptionally(closed);
        }
        return outcome;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
