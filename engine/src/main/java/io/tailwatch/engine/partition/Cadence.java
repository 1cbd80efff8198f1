package io.tailwatch.engine.partition;

import io.tailwatch.paths.Window;
import java.util.Collection;

/**
 * When regions report their cost, and when a new map starts. With a window of 60, a report follows the last key tick of an epoch, so it places
 * every path exactly. The map that is drawn from it starts with that epoch, and its paths are fetched in the pauses in between.
 * Halfway through the epoch there is another chance, for a large imbalance.
 */
public final class Cadence {
    public static final int TICKS_PER_REPORT = 4;

    /** From a report's tick to the first tick of its map. */
    private static final int REPORT_LEAD_TICKS = 5;

    /** From the last closed tick to the first of a planned map, at least: a pause to fetch its paths and one to warm its queries. */
    private static final int LEAST_LEAD_TICKS = 3;

    /** A map that starts in mid-epoch costs the servers that it fills about this many ticks' matching. */
    private static final double MID_EPOCH_MOVE_TICKS = 1.6;

    /** Nor is it drawn for a smaller excess of predicted cost. That may be just a few costly riders' first searches. */
    private static final double LEAST_URGENT_NANOS = 20e6;

    private Cadence() {}

    /** Whether a region sends its profile when it has finished this tick. */
    public static boolean reportsAfter(long tick) {
        return Math.floorMod(tick + REPORT_LEAD_TICKS, TICKS_PER_REPORT) == 0;
    }

    /** The first tick for a map that is planned when this one has closed. */
    public static long firstTick(long closed) {
        return Math.ceilDiv(closed + LEAST_LEAD_TICKS, TICKS_PER_REPORT) * TICKS_PER_REPORT;
    }

    /** Whether a map may be planned while an earlier one is: an urgent one after an epoch's, or the other way round, since the epoch replaces its keys. */
    public static boolean mayFollowAtOnce(Window window, long plannedTick, long firstTick) {
        return firstTick > plannedTick
                && (window.epochOf(plannedTick) == plannedTick) != (window.epochOf(firstTick) == firstTick);
    }

    /** The epoch in which a map from this tick's report will start, or the nearest whose keys are known. */
    public static long epochOfNextMap(Window window, long reportTick) {
        return Math.min(window.epochOf(reportTick + REPORT_LEAD_TICKS), window.newestKeyedEpoch(reportTick));
    }

    /** The strain above which it pays to start a map at this tick. Paths change owner as an epoch starts anyway. */
    public static double toleratedStrain(Window window, long firstTick, Collection<CostProfile> regions) {
        double mean = regions.stream()
                .mapToLong(CostProfile::predictedNanos)
                .average()
                .orElse(0);
        double noise = window.epochOf(firstTick) == firstTick ? 0 : LEAST_URGENT_NANOS / mean;
        return Math.max(toleratedStrain(window, firstTick), 1 + noise);
    }

    /** The same for large regions. */
    static double toleratedStrain(Window window, long firstTick) {
        long epoch = window.epochOf(firstTick);
        long ticksGained = epoch + window.period() - firstTick;
        return epoch == firstTick
                ? Balancer.TOLERATED_STRAIN
                : Math.max(Balancer.URGENT_STRAIN, 1 + MID_EPOCH_MOVE_TICKS / ticksGained);
    }
}
