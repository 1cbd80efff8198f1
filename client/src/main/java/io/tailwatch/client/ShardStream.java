package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One shard's ticks, each as soon as it is sealed, with its vehicles' names. It reads at the shard's leader, which saves a hop, and goes on at
 * another server when one fails. For one thread. An interrupt ends its wait: at once on a virtual thread, and otherwise
 * within a few seconds.
 */
public final class ShardStream implements AutoCloseable {
    /** Longer than a server takes to say that a shard is away. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(4);

    private record Open(StreamConnection connection, PushbackInputStream body, ShardTickCodec codec) {}

    private final LogReader reader;
    private final LogDescription cluster;
    private final int shard;
    private final long untilTick;
    private final List<URI> servers;
    private boolean takesParts;
    private int turn;
    private long nextTick;
    private @Nullable Open open;

    ShardStream(LogReader reader, LogDescription cluster, int shard, long fromTick, long untilTick) {
        this.reader = reader;
        this.cluster = cluster;
        this.shard = shard;
        this.untilTick = untilTick;
        nextTick = fromTick;
        servers = reader.serversOf(cluster);
        int leader = servers.indexOf(cluster.leaders().get(shard));
        turn = leader < 0 ? shard : leader;
    }

    /** Asks for what is left of the ticks of a lost generation. Call it first. Release 0.5.0 refuses such a stream. */
    public void takeParts() {
        takesParts = true;
    }

    /** The first tick that the next call gives, or stands for. */
    public long nextTick() {
        return nextTick;
    }

    /** Waits for the next tick. Empty after the last that was asked for, or the last of a cluster that has handed over. */
    public Optional<ShardTick> next() throws InterruptedException {
        Backoff backoff = new Backoff(reader.options.giveUpAfter());
        for (int attempts = 1; nextTick <= untilTick; attempts++) {
            URI server = servers.get(Math.floorMod(turn, servers.size()));
            Reply failure;
            try {
                failure = open == null ? connect(server) : null;
                if (failure == null) {
                    return read();
                }
            } catch (IOException e) {
                // A manual clock may stand still for days.
                if (e instanceof SocketTimeoutException && open != null && cluster.onManualClock()) {
                    backoff = new Backoff(reader.options.giveUpAfter());
                }
                failure = Reply.failed(server, e);
            }
            close();
            turn++;
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            LogReader.giveUpOrPause(failure, attempts, servers.size(), backoff);
        }
        return Optional.empty();
    }

    /** Gives the refusal, if there is one. */
    private @Nullable Reply connect(URI server) throws IOException {
        String until = untilTick == Query.FOREVER ? "" : "&until=" + untilTick;
        StreamConnection connection = reader.http.openExport(
                server.resolve("/v1/log/shards/" + shard + "?from=" + nextTick + until
                        + (takesParts ? "&partial=true" : "") + (cluster.names() ? "&names=true" : "")),
                LONGEST_DELAY.plusMillis(cluster.tickMs()));
        try {
            if (connection.status() != 200) {
                return Reply.of(server, connection.status(), connection.body().readAllBytes());
            }
            if (!connection.text(ApiNames.CLUSTER_HEADER).equals(cluster.cluster())
                    || !connection.text(ApiNames.HISTORY_HEADER).equals(cluster.history())
                    || !connection
                            .text(ApiNames.TENURE_HEADER)
                            .equals(cluster.tenure().name())) {
                return LogReader.ofAnotherCluster(server);
            }
            PushbackInputStream body = new PushbackInputStream(connection.body());
            open = new Open(connection, body, new ShardTickCodec(body));
            return null;
        } finally {
            if (open == null) {
                connection.close();
            }
        }
    }

    /** A server ends a stream only after its last tick. At any trouble it breaks the connection. */
    private Optional<ShardTick> read() throws IOException {
        Open stream = Objects.requireNonNull(open);
        int first = stream.body().read();
        if (first < 0) {
            close();
            return Optional.empty();
        }
        stream.body().unread(first);
        ShardTick tick = stream.codec().read(nextTick);
        nextTick = tick.tick() + 1;
        return Optional.of(tick);
    }

    @Override
    public void close() {
        if (open != null) {
            open.connection().close();
            open = null;
        }
    }
}
