package io.tailwatch.server.standby;

import io.tailwatch.client.ShardReader;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.server.standby.Exchange.Request;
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
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Another cluster through its HTTP API. Each call waits on a thread of its own. */
public final class HttpCluster implements OtherCluster {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration FOR_ALL_QUERIES = Duration.ofSeconds(16);
    private static final int MOST_BYTES_IN_HEAP = 1 << 20;

    private final OtherClusterTrust clusterTrust;
    private final List<URI> stored;
    private final Path scratch;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private volatile List<URI> described = List.of();
    private volatile @Nullable URI lastToAnswer;

    /** Grows with each failure, since the reply may be all queries when only changes were asked for. */
    private volatile Duration queryPatience = PATIENCE;

    /** @param scratch a folder for long replies */
    public HttpCluster(OtherClusterTrust clusterTrust, List<String> urls, Path scratch) {
        this.clusterTrust = clusterTrust;
        this.scratch = scratch;
        stored = urls.stream().map(URI::create).toList();
    }

    @Override
    public CompletableFuture<LogDescription> describe() {
        return call(threads, () -> {
            LogDescription found = askAny(this::describe, _ -> {});
            described = found.servers();
            return found;
        });
    }

    private LogDescription describe(URI server) throws IOException {
        LogDescription found = clusterTrust
                .call(server, new Request("/v1/log", null, PATIENCE))
                .json(LogDescription.class);
        if (!clusterTrust.cluster.equals(found.cluster())) {
            throw Exchange.ofAnotherCluster(server);
        }
        Optional<String> unreadable = ShardReader.whyUnreadable(found);
        if (unreadable.isPresent()) {
            throw new IOException(unreadable.get());
        }
        return found;
    }

    @Override
    public CompletableFuture<InputStream> queries(LogDescription cluster, OptionalLong since) {
        String path = "/v1/log/queries" + (since.isPresent() ? "?since=" + since.getAsLong() : "");
        return call(threads, () -> {
            Duration patience = since.isPresent() ? queryPatience : FOR_ALL_QUERIES;
            queryPatience = patience.compareTo(FOR_ALL_QUERIES) < 0 ? patience.multipliedBy(2) : patience;
            InputStream file = fetch(cluster, new Request(path, null, patience));
            queryPatience = PATIENCE;
            return file;
        });
    }

    @Override
    public CompletableFuture<InputStream> edgeIds(LogDescription cluster) {
        return call(threads, () -> {
            try {
                return fetch(cluster, new Request(Switch.EDGES_PATH, null, PATIENCE));
            } catch (Exchange.Refused refused) {
                if (refused.status == 404) {
                    return InputStream.nullInputStream();
                }
                throw refused;
            }
        });
    }

    private InputStream fetch(LogDescription cluster, Request request) throws IOException, InterruptedException {
        Race.Attempt<Exchange> attempt = server ->
                clusterTrust.call(server, request).believedBy(headers -> ShardReader.isOfHistory(cluster, headers));
        try (InputStream body = askAny(attempt, Exchange::abandon).body()) {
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
        return call(
                threads,
                () -> post(Switch.CLAIM_PATH, claim, Switch.Limit.class).tick());
    }

    private <T> T post(String path, Object body, Class<T> reply) throws IOException, InterruptedException {
        try {
            return askAny(
                    server -> clusterTrust
                            .call(server, new Request(path, body, PATIENCE))
                            .json(reply),
                    _ -> {});
        } catch (Exchange.Refused refused) {
            if (refused.status == 409) {
                throw new ChangeException(ChangeException.Kind.CONFLICT, refused.reason);
            }
            throw refused;
        }
    }

    /** At the shard's leader, which saves a hop, unless the cluster's names for its servers mean nothing here. */
    @Override
    public Feed read(LogDescription cluster, int shard, long fromTick) {
        URI known = lastToAnswer;
        URI leader = known != null && cluster.servers().contains(known)
                ? cluster.leaders().get(shard)
                : null;
        return new HttpShardReader(clusterTrust, cluster, serversFrom(leader), shard, fromTick);
    }

    private <T> T askAny(Race.Attempt<T> attempt, Consumer<T> discard) throws IOException, InterruptedException {
        Race.Winner<T> winner = Race.among(serversFrom(null), attempt, discard);
        lastToAnswer = winner.server();
        return winner.answer();
    }

    private List<URI> serversFrom(@Nullable URI first) {
        return Stream.of(
                        Stream.ofNullable(first),
                        Stream.ofNullable(lastToAnswer),
                        clusterTrust.given.stream(),
                        described.stream(),
                        stored.stream())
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
