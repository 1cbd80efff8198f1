package io.tailwatch.client;

import io.tailwatch.client.log.Race;
import io.tailwatch.client.log.ShardReader;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.LogDescription;
import java.io.EOFException;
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
    private final LogDescription cluster;
    private final int serverCount;
    private final ShardReader ticks;

    ShardStream(LogReader log, LogDescription cluster, int shard, long fromTick, long untilTick) {
        this.log = log;
        this.cluster = cluster;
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
                Optional<ShardTick> tick = ticks.read();
                if (tick.isEmpty() && !hasHandedOver(server)) {
                    throw new EOFException("the stream ended before tick " + nextTick());
                }
                return tick;
            } catch (IOException e) {
                ticks.close();
                if (Thread.interrupted()) {
                    throw new InterruptedException();
                }
                if (e instanceof SocketTimeoutException && mayBeOpen()) {
                    backoff = log.newBackoff();
                }
                if (breaks % serverCount == 0 && !backoff.pause()) {
                    throw Reply.failed(server, e).asException();
                }
            }
        }
        return Optional.empty();
    }

    /** Behind a proxy that speaks HTTP/1.0, a stream that breaks between two ticks looks like one that has ended. */
    private boolean hasHandedOver(URI server) throws InterruptedException {
        try {
            return endsBeforeNextTick(cluster) || endsBeforeNextTick(log.describe(server));
        } catch (ClientException noAnswer) {
            return false;
        }
    }

    private boolean endsBeforeNextTick(LogDescription told) {
        LogDescription.Tenure tenure = told.tenure();
        return told.cluster().equals(cluster.cluster())
                && told.history().equals(cluster.history())
                && tenure.name().equals(cluster.tenure().name())
                && tenure.hasHandedOver()
                && tenure.limit() != null
                && tenure.limit().tick() <= nextTick();
    }

    /** A stream is silent until its next tick has closed, and a manual clock may stand still for days. */
    private boolean mayBeOpen() {
        Schedule schedule = new Schedule(false, cluster.tickMs(), cluster.closeDelayMs());
        return cluster.onManualClock() || nextTick() >= schedule.lastClosedAt(log.nowMillis());
    }

    @Override
    public void close() {
        ticks.close();
    }
}
