package io.tailwatch.client;

import io.tailwatch.client.log.Race;
import io.tailwatch.client.log.ShardReader;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * One shard's ticks, each as soon as it is sealed, with its vehicles' names. It reads at the shard's leader, which saves a hop, and goes on at
 * another server when one fails. For one thread. An interrupt ends its wait: at once on a virtual thread, and otherwise
 * within a few seconds.
 */
public final class ShardStream implements AutoCloseable {
    private final LogReader log;
    private final boolean onManualClock;
    private final int serverCount;
    private final ShardReader ticks;

    ShardStream(LogReader log, LogDescription cluster, int shard, long fromTick, long untilTick) {
        this.log = log;
        onManualClock = cluster.onManualClock();
        List<URI> servers = new ArrayList<>(log.serversOf(cluster));
        int leader = servers.indexOf(cluster.leaders().get(shard));
        Collections.rotate(servers, -(leader < 0 ? shard : leader));
        serverCount = servers.size();
        ticks = new ShardReader(log.access, Race.inTurn(Runnable::run), cluster, servers, shard, fromTick, untilTick);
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
        Backoff backoff = log.newBackoff();
        for (int breaks = 1; ticks.hasTicksLeft(); breaks++) {
            URI server = LogReader.persist(backoff, () -> ticks.connect(Duration.ZERO));
            try {
                return ticks.read();
            } catch (IOException e) {
                ticks.close();
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                // A manual clock may stand still for days.
                if (e instanceof SocketTimeoutException && onManualClock) {
                    backoff = log.newBackoff();
                }
                if (breaks % serverCount == 0 && !backoff.pause()) {
                    throw Reply.failed(server, e).asException();
                }
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        ticks.close();
    }
}
