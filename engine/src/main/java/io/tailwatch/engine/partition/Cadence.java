package io.tailwatch.engine.partition;

import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.Window;

/**
 * When regions report their cost, and when a new map starts. Paths change owner and watches plan afresh at the start of
 * each epoch anyway, so a map that starts then costs little more. One that starts in mid-epoch makes the shards key every
 * path again and the watches look at every newcomer, which only a large imbalance repays.
 */
public final class Cadence {
    public static final int TICKS_PER_REPORT = 5;

    /** Reports come this long before a multiple of the above: time for them to be gathered and a map announced. */
    private static final int REPORT_LEAD_TICKS = 4;

    private static final int MAX_WAIT_TICKS = 2;
    private static final int MAX_PATIENT_WAIT_TICKS = 10;

    /** A map that starts in mid-epoch costs the servers that it fills about this many ticks' matching, all at once. */
    private static final double MID_EPOCH_MOVE_TICKS = 7;

    private Cadence() {}

    /** Whether a region sends its profile when it has finished this tick. */
    public static boolean reportsAfter(long tick) {
        return Math.floorMod(tick + REPORT_LEAD_TICKS, TICKS_PER_REPORT) == 0;
    }

    /** The first tick for a map that cannot start before the given one. A change of servers is patient, as no report would be fresher. */
    public static long firstTick(Window window, long earliest, boolean patient) {
        long epoch = window.epochOf(earliest + window.period() - 1);
        return epoch - earliest <= (patient ? MAX_PATIENT_WAIT_TICKS : MAX_WAIT_TICKS) ? epoch : earliest;
    }

    /** The epoch in which a map made from this holding's profile will start, or the next if it is later still. */
    public static long epochOfNextMap(Window window, RegionView held) {
        return Math.min(window.epochOf(held.tick() + REPORT_LEAD_TICKS), window.epochOf(held.tick()) + window.period());
    }

    /** The strain above which it pays to start a map at this tick. */
    public static double toleratedStrain(Window window, long firstTick) {
        long epoch = window.epochOf(firstTick);
        long ticksGained = epoch + window.period() - firstTick;
        return epoch == firstTick
                ? Balancer.TOLERATED_STRAIN
                : Math.max(Balancer.URGENT_STRAIN, 1 + MID_EPOCH_MOVE_TICKS / ticksGained);
    }
}
