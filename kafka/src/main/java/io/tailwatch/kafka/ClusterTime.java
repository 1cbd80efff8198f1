package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Schedule;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The cluster's time and schedule, so that a worker's wrong clock refuses nothing. It also logs an outage. Thread-safe. */
final class ClusterTime implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterTime.class);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** A shard's new generation is known about this long before its first tick. */
    private static final Duration PERIOD = Duration.ofSeconds(3);

    private static final Duration PAUSE = Duration.ofMillis(50);

    /** What one status said, and when it had arrived. So the time is never ahead of the server's.
     *
     * @param renewedTick the first of the newest generation of any shard
     */
    record Reading(Schedule schedule, int window, long renewedTick, long millis, long atNanos) {
        long nowMillis() {
            return millis + (System.nanoTime() - atNanos) / 1_000_000;
        }
    }

    private final TailwatchClient client;
    private final Thread thread;
    private volatile @Nullable Reading reading;
    private volatile @Nullable RuntimeException failure;

    ClusterTime(Settings settings) {
        client = settings.newClient(PATIENCE);
        thread = new Thread(this::follow, "tailwatch-time");
        thread.setDaemon(true);
        thread.start();
    }

    private void follow() {
        try {
            while (true) {
                Thread.sleep((refresh() ? PERIOD : PAUSE).toMillis());
            }
        } catch (InterruptedException closed) {
            // The task has stopped.
        } catch (RuntimeException e) {
            failure = e;
        }
    }

    private boolean refresh() throws InterruptedException {
        try {
            // A slow reply's time is old, and the first on a connection is slow.
            reading = Collections.max(List.of(read(), read(), read()), Comparator.comparingLong(Reading::nowMillis));
            return true;
        } catch (ClientException e) {
            if (e.status() / 100 == 4 && e.status() != 429) {
                throw e;
            }
            LOG.warn("Waiting for Tailwatch: {}", e.getMessage());
            return false;
        }
    }

    private Reading read() throws InterruptedException {
        JsonNode status = client.status();
        if (status.path("clock").asText().equals("manual")) {
            throw new ConnectException("the cluster is on the manual clock, and the connectors need the wall clock");
        }
        Schedule schedule = new Schedule(
                false,
                status.path("tick_ms").asLong(),
                status.path("close_delay_ms").asLong());
        long renewedTick = status.path("shards")
                .valueStream()
                .mapToLong(shard -> shard.path("first_tick").asLong())
                .max()
                .orElse(0);
        return new Reading(
                schedule,
                status.path("window").asInt(),
                renewedTick,
                status.path("now_ms").asLong(),
                System.nanoTime());
    }

    /** Null until a server has answered. Throws once the cluster has refused to. */
    @Nullable
    Reading latest() {
        RuntimeException cause = failure;
        if (cause != null) {
            throw new ConnectException(cause.getMessage(), cause);
        }
        return reading;
    }

    Reading await() throws InterruptedException {
        Reading known = latest();
        for (; known == null; known = latest()) {
            Thread.sleep(PAUSE.toMillis());
        }
        return known;
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }
}
