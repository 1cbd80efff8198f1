package io.tailwatch.tools.archive;

import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** This machine's clock, held against the cluster's. Thread-safe. */
final class CheckedClock {
    /** The cluster's time is that of its last closed tick. */
    private static final Duration TOLERANCE = Duration.ofMinutes(10);

    private record Reading(long clusterMs, long nanos) {}

    private final InstantSource own;
    private volatile @Nullable Reading last;

    CheckedClock(InstantSource own) {
        this.own = own;
    }

    /** Takes the cluster's time, and gives the earlier of the two. */
    long earlierOf(long clusterMs) {
        last = new Reading(clusterMs, System.nanoTime());
        return Math.min(own.millis(), clusterMs);
    }

    /** The last reading is carried forward, so a step of the clock shows at once, and an outage changes nothing. */
    boolean isRight() {
        Reading reading = last;
        if (reading == null) {
            return false;
        }
        long clusterMs = reading.clusterMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - reading.nanos);
        return Math.abs(own.millis() - clusterMs) < TOLERANCE.toMillis();
    }
}
