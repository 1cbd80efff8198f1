package io.tailwatch.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Schedule;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * The time and schedule of the cluster that owns the ticks. A server without a majority has only its own clock, and a standby
 * may have other settings, so neither is believed. Thread-safe.
 */
final class ClusterTime implements InstantSource, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    /** A shard's new generation is known about this long before its first tick. */
    private static final Duration PERIOD = Duration.ofSeconds(3);

    private static final Duration PAUSE = Duration.ofMillis(200);

    /** A slow reply's time is old, and the first on a connection is slow. So the median of these many counts. */
    private static final int READINGS = 3;

    /** What one status said, and when it had arrived. So the time is never ahead of the server's.
     *
     * @param ownedFromTick the first of its cluster's tenure
     * @param renewedTick the first of the newest generation of any shard
     */
    record Reading(Schedule schedule, long ownedFromTick, long renewedTick, long millis, long atNanos) {
        long nowMillis() {
            return millis + (System.nanoTime() - atNanos) / 1_000_000;
        }

        /** False in an outage. */
        boolean isFresh() {
            return System.nanoTime() - atNanos < PERIOD.plusSeconds(1).toNanos();
        }
    }

    private final TailwatchClient client;
    private final int servers;
    private final Outage outage = new Outage("Tailwatch");
    private final Thread thread;
    private volatile @Nullable Reading reading;
    private volatile @Nullable RuntimeException failure;

    ClusterTime(Settings settings) {
        client = settings.newClient(PATIENCE);
        servers = client.servers().size();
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
        List<Reading> believed = new ArrayList<>();
        // The client asks the servers in turn.
        for (int asked = 0; asked < Math.max(READINGS, servers) && believed.size() < READINGS; asked++) {
            try {
                JsonNode status = client.status();
                if (status.path("majority").asBoolean()
                        && status.at("/tenure/role").asText().equals("owning")) {
                    believed.add(read(status));
                }
            } catch (ClientException | UncheckedIOException e) {
                if (reading == null && Outage.isOfCredentials(e)) {
                    throw e;
                }
                outage.outwait(e);
            }
        }
        if (believed.isEmpty()) {
            outage.note("no server that answers has a majority and owns the ticks");
            return false;
        }
        // A cluster that was replaced by force may not have heard of it.
        long newest = believed.stream().mapToLong(Reading::ownedFromTick).max().orElseThrow();
        believed.removeIf(one -> one.ownedFromTick < newest);
        believed.sort(Comparator.comparingLong(one -> one.millis - one.atNanos / 1_000_000));
        Reading median = believed.get(believed.size() / 2);
        reading = new Reading(median.schedule, newest, median.renewedTick, median.nowMillis(), System.nanoTime());
        return true;
    }

    private static Reading read(JsonNode status) {
        if (status.path("clock").asText().equals("manual")) {
            throw new ConnectException("the cluster is on the manual clock, and the connectors need the wall clock");
        }
        Schedule schedule = Schedule.ofStatus(status);
        long renewedTick = status.path("shards")
                .valueStream()
                .mapToLong(shard -> shard.path("first_tick").asLong())
                .max()
                .orElse(0);
        return new Reading(
                schedule,
                status.at("/tenure/first_tick").asLong(),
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

    /** The worker's own, until a server has answered. */
    @Override
    public Instant instant() {
        Reading known = reading;
        return known == null ? Instant.now() : Instant.ofEpochMilli(known.nowMillis());
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }
}
