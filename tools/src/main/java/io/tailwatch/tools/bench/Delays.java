package io.tailwatch.tools.bench;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import java.util.random.RandomGenerator;

/**
 * What holds batches up on their way.
 *
 * @param stragglers the share that is held back until just before the tick closes
 * @param mobile whether every batch has a log-normal delay, with a median of 200 ms and a p99 of 1 s
 */
public record Delays(double stragglers, boolean mobile) {
    public static final Delays NONE = new Delays(0, false);

    /** How much of the close delay is left when stragglers go: little, but enough for them to be saved. */
    private static final double STRAGGLERS_LEAD = 0.3;

    private static final double MOBILE_MEDIAN_MICROS = 200_000;
    /** The p99 is 2.326 deviations above the median, and five times as long. */
    private static final double MOBILE_DEVIATION = Math.log(5) / 2.326;

    public Delays {
        if (!(stragglers >= 0 && stragglers <= 1)) {
            throw new BadInputException("--stragglers must be from 0 to 1, not " + stragglers);
        }
    }

    /** When a batch of this tick leaves, if it was ready at the given Unix time. */
    long leavesMicros(long tick, long readyMicros, Schedule schedule, RandomGenerator random) {
        if (random.nextDouble() < stragglers) {
            return 1000 * (schedule.closeMillis(tick) - (long) (STRAGGLERS_LEAD * schedule.closeDelayMillis()));
        }
        return readyMicros
                + (mobile ? (long) (MOBILE_MEDIAN_MICROS * Math.exp(MOBILE_DEVIATION * random.nextGaussian())) : 0);
    }
}
