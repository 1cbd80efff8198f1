package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;

/** How often the link to one peer has lately stalled, as it does when packets are lost. Times are awake times. */
final class Breaks {
    /** TCP waits 200 ms before it sends again. */
    private static final long SHORTEST = 250 * MILLI;

    private static final double FADE = 20_000 * MILLI;

    private double count;
    private long countedAwake;
    private boolean broken;

    /** @param strained whether either end has lately stood still or had no core to spare, which explains any silence */
    void review(long unansweredFor, boolean strained, long awake) {
        boolean wasBroken = broken;
        broken = unansweredFor > SHORTEST;
        if (strained) {
            count = 0;
        } else if (broken && !wasBroken) {
            count = lately(awake) + 1;
            countedAwake = awake;
        }
    }

    /** The older one is, the less it counts. */
    double lately(long awake) {
        return count == 0 ? 0 : count * StrictMath.exp((double) (countedAwake - awake) / FADE);
    }
}
