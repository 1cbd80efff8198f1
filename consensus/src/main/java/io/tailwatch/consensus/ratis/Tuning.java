package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.placement.TargetPlacement;
import java.time.Duration;

/**
 * The sizes and slow timings that tests shrink.
 *
 * @param checkpointEvery the log is purged two checkpoints behind the newest
 * @param replaceAfter how long a server may be down before its replicas move; see {@link TargetPlacement}
 * @param vouchWait how long a replica asks only its voters for proof, and a server alone waits for others to call
 * @param steadyAfter how long a follower must have kept up before it is handed the lead
 */
record Tuning(
        int segmentBytes, Duration checkpointEvery, Duration replaceAfter, Duration vouchWait, Duration steadyAfter) {
    /** Starting a segment costs as much as writing two megabytes, but each replica keeps up to two segments on the heap. */
    private static final int SEGMENT_BYTES = Math.clamp(Runtime.getRuntime().maxMemory() / 1024, 2 << 20, 8 << 20);

    static final Tuning DEFAULT = new Tuning(
            SEGMENT_BYTES,
            Duration.ofSeconds(10),
            Duration.ofSeconds(25),
            Duration.ofSeconds(1),
            Duration.ofSeconds(5));

    /** How long leaders take to hear of the copies that the others want. */
    Duration notice() {
        return steadyAfter.dividedBy(10);
    }
}
