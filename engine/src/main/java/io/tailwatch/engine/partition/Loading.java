package io.tailwatch.engine.partition;

import io.tailwatch.engine.partition.CostProfile.Piece;
import java.util.Map;

/** What it costs a server to take paths over, and how much of that it has time for. Both are in nanoseconds of predicted cost. */
final class Loading {
    /** Decoding, sketching and indexing one path. */
    private static final double PATH_NANOS = 4000;

    /** The first searches for a piece's queries and probes take about this many ticks' worth. */
    static final double WARMING_TICKS = 3;

    /** A map's paths are fetched and its queries warmed in about this many pauses. */
    private static final double PAUSES = 3;

    /** The part of a tick that may be filled with matching and loading together. */
    private static final double FULLEST = 0.7;

    /** Even a full server takes a little, or a cluster that is busy everywhere could never be levelled. */
    private static final double LEAST_SPARE = 0.05;

    private final Map<Integer, CostProfile> profiles;
    private final Calibration calibration;
    private final double tickNanos;

    /** The predicted cost that a usual server gets through in a nanosecond, with all of its threads. */
    private final double usualSpeed;

    Loading(Map<Integer, CostProfile> profiles, Calibration calibration, double tickNanos) {
        this.profiles = profiles;
        this.calibration = calibration;
        this.tickNanos = tickNanos;
        double predicted = 0;
        double measured = 0;
        for (Map.Entry<Integer, CostProfile> each : profiles.entrySet()) {
            if (each.getValue().measuredNanos() > 0) {
                predicted += (double) each.getValue().predictedNanos() * calibration.slowness(each.getKey());
                measured += (double) each.getValue().measuredNanos();
            }
        }
        usualSpeed = predicted > 0 ? predicted / measured : Double.POSITIVE_INFINITY;
    }

    static double of(Piece piece) {
        return PATH_NANOS * piece.paths() + WARMING_TICKS * piece.cost();
    }

    /** What the server can load for one map without making a result late. No limit while nothing has been measured. */
    double allowance(int server) {
        CostProfile profile = profiles.get(server);
        double busy = profile == null ? 0 : profile.isCutShort() ? 1 : (double) profile.measuredNanos() / tickNanos;
        return Math.max(LEAST_SPARE, FULLEST - busy) * PAUSES * tickNanos * usualSpeed / calibration.slowness(server);
    }
}
