package io.tailwatch.server.drain;

import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.Priority;

/**
 * How long a short task waits for a core, from the CPU time that the workers want and that the process gets. All that the
 * process uses counts as got, so its own overload, compiling and collecting never make it wait. Other processes do.
 */
final class CoreWait {
    /** It waits {@link RecentWaits#SLOW_MILLIS} when the process gets a quarter of what it wants. */
    private static final double TASK_MILLIS = RecentWaits.SLOW_MILLIS / 3;

    private static final double FADE_MILLIS = 300;

    /** A longer one is a stall, and a single stall says little of the cores. */
    private static final double LONGEST_SAMPLE_MILLIS = 150;

    /** The kernel counts a process's time in steps of 10 ms, which says nothing of less work than this. */
    private static final double LEAST_CORES_WANTED = 0.25;

    /** Servers that share a large machine each count all of its cores as their own. */
    private static final int MOST_CORES_WANTED = 4;

    private final Platform platform;
    private long wantedNanos;
    private long gotNanos;
    private double coresWanted;
    private double coresGot;

    CoreWait(Platform platform) {
        this.platform = platform;
        skip();
    }

    /** Leaves out the time since the last sample. */
    void skip() {
        wantedNanos = platform.wantedCpuNanos();
        gotNanos = platform.processCpuNanos();
    }

    double sample(double elapsedMillis) {
        long wantedBefore = wantedNanos;
        long gotBefore = gotNanos;
        skip();
        double most = Math.min(platform.width(Priority.MATCHING), MOST_CORES_WANTED);
        double weight = RecentWaits.weight(Math.min(elapsedMillis, LONGEST_SAMPLE_MILLIS), FADE_MILLIS);
        coresWanted +=
                weight * (Math.min(most, (double) (wantedNanos - wantedBefore) / 1e6 / elapsedMillis) - coresWanted);
        coresGot += weight * ((double) (gotNanos - gotBefore) / 1e6 / elapsedMillis - coresGot);
        return coresWanted < LEAST_CORES_WANTED
                ? 0
                : TASK_MILLIS * Math.max(0, coresWanted / Math.max(0.01, coresGot) - 1);
    }
}
