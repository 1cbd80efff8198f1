package io.tailwatch.tools.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The cluster's time, by which ticks close, kept as an offset from this machine's monotonic clock. As in NTP, it comes from the
 * exchange with the smallest bound on its error: half of the round trip, plus the drift since then.
 */
public final class ClusterClock implements InstantSource {
    private static final int FIRST_EXCHANGES = 30;
    private static final Duration PAUSE = Duration.ofMillis(200);
    private static final double DRIFT = 0.001;
    private static final long MILLI = 1_000_000;

    private final LongSupplier nanos;
    private final LongSummaryStatistics aheadMillis = new LongSummaryStatistics();
    private volatile long offsetNanos;
    private long takenAtNanos;
    private double errorNanos = Double.POSITIVE_INFINITY;
    private double worstErrorNanos;

    /** Until its first exchange it gives this machine's time. */
    public ClusterClock() {
        this(System::nanoTime);
    }

    ClusterClock(LongSupplier nanos) {
        this.nanos = nanos;
        offsetNanos = System.currentTimeMillis() * MILLI - nanos.getAsLong();
    }

    @Override
    public Instant instant() {
        return Instant.EPOCH.plusNanos(nanos.getAsLong() + offsetNanos);
    }

    void set(TailwatchClient client) throws InterruptedException {
        for (int i = 0; i < FIRST_EXCHANGES; i++) {
            long sent = nanos.getAsLong();
            learn(sent, client.status());
        }
    }

    /** Asks the servers in turn until it is interrupted, and passes on their statuses. */
    void follow(TailwatchClient client, Consumer<JsonNode> statuses) throws InterruptedException {
        List<URI> servers = client.servers();
        for (int turn = 0; ; turn++) {
            note();
            Thread.sleep(PAUSE);
            long sent = nanos.getAsLong();
            try {
                JsonNode status = client.status(servers.get(turn % servers.size()));
                learn(sent, status);
                statuses.accept(status);
            } catch (ClientException _) {
                // The server may be down on purpose, and the last estimate stands.
            }
        }
    }

    private void learn(long sentNanos, JsonNode status) {
        if (status.path("majority").asBoolean()) {
            learn(sentNanos, status.path("now_ms").asLong());
        }
    }

    /** Takes in a reply that has just come. The server read its clock at some moment since, and rounded it down. */
    synchronized void learn(long sentNanos, long clusterMillis) {
        long now = nanos.getAsLong();
        long error = (now - sentNanos + MILLI) / 2;
        long offset = clusterMillis * MILLI + error - now;
        boolean contradicts = Math.abs(offset - offsetNanos) > error + errorAt(now);
        if (error <= errorAt(now) || contradicts) {
            offsetNanos = offset;
            errorNanos = (double) error;
            takenAtNanos = now;
        }
    }

    private double errorAt(long now) {
        return errorNanos + DRIFT * (double) (now - takenAtNanos);
    }

    private synchronized void note() {
        aheadMillis.accept(millis() - System.currentTimeMillis());
        worstErrorNanos = Math.max(worstErrorNanos, errorAt(nanos.getAsLong()));
    }

    @Override
    public synchronized String toString() {
        return String.format(
                Locale.ROOT,
                "the cluster's, which was %+d to %+d ms from this machine's, known to within %.0f ms at worst",
                aheadMillis.getMin(),
                aheadMillis.getMax(),
                Math.ceil(worstErrorNanos / MILLI));
    }
}
