package io.tailwatch.tools.bench;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;

/** Turns this machine's time into the cluster's, by which ticks close. They can be tens of milliseconds apart. */
final class ClusterClock {
    private static final int TRIES = 8;
    /** The error is at most half of the round trip, so a slower one is of no use once there is an estimate. */
    private static final long SLOWEST_USEFUL_MILLIS = 10;

    private final TailwatchClient client;
    private volatile long offsetMillis;
    private volatile long roundTripMillis = Long.MAX_VALUE;

    ClusterClock(TailwatchClient client) {
        this.client = client;
    }

    long fromLocal(long localMillis) {
        return localMillis + offsetMillis;
    }

    /** Asks a few servers for the time, and goes by the quickest answer. */
    void compare() {
        long quickest = Math.max(SLOWEST_USEFUL_MILLIS, roundTripMillis);
        try {
            for (int i = 0; i < TRIES; i++) {
                long sent = System.currentTimeMillis();
                var status = client.status();
                long roundTrip = System.currentTimeMillis() - sent;
                if (roundTrip <= quickest && status.path("majority").asBoolean()) {
                    quickest = roundTrip;
                    roundTripMillis = roundTrip;
                    offsetMillis = status.path("now_ms").asLong() - (sent + roundTrip / 2);
                }
            }
        } catch (ClientException _) {
            // The cluster may be down on purpose, and the last estimate stands.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    @Override
    public String toString() {
        return "the cluster's was %+d ms from this machine's, to within %d ms"
                .formatted(offsetMillis, roundTripMillis / 2 + 1);
    }
}
