package io.tailwatch.client;

import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One shard's ticks, each as soon as it is sealed, with its vehicles' names. It reads at the shard's leader, which saves a hop, and goes on at
 * another server when one fails. For one thread. An interrupt ends its wait: at once on a virtual thread, and otherwise
 * within a few seconds.
 */
public final class ShardStream implements AutoCloseable {
    private final LogReader reader;
    private final LogDescription cluster;
    private final ShardReader ticks;
    private final List<URI> servers;
    private int turn;
    private @Nullable StreamConnection open;

    ShardStream(LogReader reader, LogDescription cluster, int shard, long fromTick, long untilTick) {
        this.reader = reader;
        this.cluster = cluster;
        ticks = new ShardReader(cluster, shard, fromTick, untilTick);
        servers = reader.serversOf(cluster);
        int leader = servers.indexOf(cluster.leaders().get(shard));
        turn = leader < 0 ? shard : leader;
    }

    /** Asks for what is left of the ticks of a lost generation. Call it first. Release 0.5.0 refuses such a stream. */
    public void takeParts() {
        ticks.takeParts();
    }

    /** The first tick that the next call gives, or stands for. */
    public long nextTick() {
        return ticks.nextTick();
    }

    /** Waits for the next tick. Empty after the last that was asked for, or the last of a cluster that has handed over. */
    public Optional<ShardTick> next() throws InterruptedException {
        Backoff backoff = new Backoff(reader.options.giveUpAfter());
        for (int attempts = 1; ticks.hasTicksLeft(); attempts++) {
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
        StreamConnection connection = reader.http.openExport(server.resolve(ticks.path()), ticks.longestSilence());
        try {
            if (connection.status() != 200) {
                return Reply.of(server, connection.status(), connection.body().readAllBytes());
            }
            if (!ticks.believes(connection::text)) {
                return LogReader.ofAnotherCluster(server);
            }
            ticks.readFrom(connection.body());
            open = connection;
            return null;
        } finally {
            if (open == null) {
                connection.close();
            }
        }
    }

    private Optional<ShardTick> read() throws IOException {
        Optional<ShardTick> tick = ticks.read();
        if (tick.isEmpty()) {
            close();
        }
        return tick;
    }

    @Override
    public void close() {
        if (open != null) {
            open.close();
            open = null;
        }
    }
}
