package io.tailwatch.server.standby;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.client.ShardStream;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Another cluster through its HTTP API, with this one's authority and token. Each call waits on a thread of its own. */
public final class HttpCluster implements OtherCluster {
    /** Both are read anew for each cluster, and the token for each call, since they can be rotated. */
    public record Credentials(Supplier<@Nullable Path> trust, Supplier<@Nullable String> token) {}

    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(1);
    private static final Duration FOR_CHANGES = Duration.ofSeconds(2);
    private static final Duration FOR_ALL_QUERIES = Duration.ofSeconds(64);

    private final String id;
    private final List<String> urls;
    private final Credentials credentials;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private @Nullable LogReader reader;
    private volatile @Nullable LogDescription newest;

    /** Grows with each failure, since the reply may be all queries when only changes were asked for. */
    private volatile Duration queryPatience = FOR_CHANGES;

    public HttpCluster(String id, List<String> urls, Credentials credentials) {
        this.id = id;
        this.urls = urls;
        this.credentials = credentials;
    }

    @Override
    public CompletableFuture<LogDescription> describe() {
        return call(threads, () -> {
            LogDescription earlier = newest;
            LogDescription found = earlier == null ? reader().describe(id) : reader().describe(earlier);
            newest = found;
            return found;
        });
    }

    @Override
    public CompletableFuture<byte[]> queries(LogDescription cluster, OptionalLong since) {
        String path = "/v1/log/queries" + (since.isPresent() ? "?since=" + since.getAsLong() : "");
        return call(threads, () -> {
            Duration patience = since.isPresent() ? queryPatience : FOR_ALL_QUERIES;
            queryPatience = patience.compareTo(FOR_ALL_QUERIES) < 0 ? patience.multipliedBy(2) : patience;
            byte[] file = reader().get(cluster, path, patience, this::isItsOwn);
            queryPatience = FOR_CHANGES;
            return file;
        });
    }

    private boolean isItsOwn(byte[] file) {
        try (var lines = new QueryFileReader(new ByteArrayInputStream(file), "the other cluster's reply")) {
            return lines.header().cluster().equals(id);
        } catch (IOException inMemory) {
            return false;
        }
    }

    @Override
    public CompletableFuture<Long> ask(LogDescription cluster, Switch.Claim claim) {
        return call(threads, () -> reader().claim(cluster, claim));
    }

    @Override
    public Feed read(LogDescription cluster, int shard, long fromTick) {
        return new Feed() {
            private final ExecutorService thread =
                    Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
            private volatile @Nullable ShardStream stream;

            @Override
            public CompletableFuture<ShardTick> next() {
                return call(thread, () -> {
                    ShardStream open = stream == null ? reader().open(cluster, shard, fromTick, Query.FOREVER) : stream;
                    stream = open;
                    return open.next().orElseThrow(() -> new IOException("the cluster has handed over"));
                });
            }

            @Override
            public void close() {
                thread.shutdownNow();
                Thread.startVirtualThread(() -> {
                    thread.close();
                    ShardStream open = stream;
                    if (open != null) {
                        open.close();
                    }
                });
            }
        };
    }

    /** It reads files, so no loop makes it. */
    private synchronized LogReader reader() {
        if (threads.isShutdown()) {
            throw new ClientException(ClientException.NO_REPLY, "closed");
        }
        String token = credentials.token().get();
        if (reader == null) {
            reader = new LogReader(
                    ClientOptions.of(urls.stream().map(URI::create).toList())
                            .withCredentials(credentials.trust().get(), token)
                            .withGiveUpAfter(GIVE_UP_AFTER));
        } else if (token != null) {
            reader.useToken(token);
        }
        return reader;
    }

    private static <T> CompletableFuture<T> call(ExecutorService on, Callable<T> work) {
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
        Thread.startVirtualThread(() -> {
            synchronized (this) {
                if (reader != null) {
                    reader.close();
                }
            }
        });
    }
}
