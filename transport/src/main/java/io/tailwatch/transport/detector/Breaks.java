package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

/** How often the link to one peer has lately stalled, as it does when packets are lost. Times are awake times. */
final class Breaks {
    /** TCP waits 200 ms before it sends again. */
    private static final long SHORTEST = 250 * MILLI;

    /** A peer that wakes may answer before it has noticed its own stall. It has told of that by then. */
    private static final long NEWS = 300 * MILLI;

    private static final double FADE = 20_000 * MILLI;

    private double count;
    private long countedAwake;
    private boolean inDoubt;
    private long silentAwake;
    private long stallsBefore;

    /** @param stalls how often the two ends have stood still, which explains a silence if it changes meanwhile */
    void review(long unansweredFor, long stalls, long awake) {
        if (unansweredFor > SHORTEST) {
            inDoubt = true;
            silentAwake = awake;
        } else if (inDoubt && awake - silentAwake >= NEWS) {
            inDoubt = false;
            count = lately(awake) + (stalls == stallsBefore ? 1 : 0);
            countedAwake = awake;
        } else if (!inDoubt && unansweredFor <= DetectorTimes.QUIET) {
            stallsBefore = stalls;
        }
    }

    /** The older one is, the less it counts. */
    double lately(long awake) {
        return count == 0 ? 0 : count * StrictMath.exp((double) (countedAwake - awake) / FADE);
    }
}
