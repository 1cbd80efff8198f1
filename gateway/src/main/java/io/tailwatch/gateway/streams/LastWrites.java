package io.tailwatch.gateway.streams;

import io.tailwatch.model.Schedule;
import java.util.Arrays;

/**
 * How long this server has lately taken from the end of its wait for a tick's results to its last write. If the cutoff leaves less, one slow
 * region would make every event late, so a batch stops waiting sooner. See journal/the-last-moment.md. On the loop.
 */
final class LastWrites {
    /** It goes by their median, since any may meet a pause, and that says nothing of the next. */
    private static final int TICKS = 5;

    /** This part of a tick is left for the way to the subscriber, whose client judges lateness too. */
    private static final int RECEIPT_DIVISOR = 25;

    /** A tick that lacks over this part of its results is overloaded. Stopping sooner costs less than that, so it cannot sustain itself. */
    private static final int OVERLOAD_DIVISOR = 5;

    /**
     * Under overload every tick ends at its last moment, where one pause of the collector makes all of it late. So after a few such
     * ticks, each leaves a fiftieth of a tick more for that, up to so many. The regions spend that time on the next tick.
     */
    private static final int MOST_STEPS = 4;

    private static final int STEP_DIVISOR = 50;
    private static final int BRIEF_TICKS = 3;

    private final Schedule schedule;

    /** By tick, the longest of its batches. */
    private final long[] millis = new long[TICKS];

    private long newestTick;

    // Of the newest tick.
    private long wanted;
    private long missing;

    private int steps = -BRIEF_TICKS;

    LastWrites(Schedule schedule) {
        this.schedule = schedule;
    }

    void note(long tick, long tookMillis, int wantedResults, int missingResults) {
        for (long next = Math.max(newestTick + 1, tick - TICKS + 1); next <= tick; next++) {
            millis[Math.floorMod(next, TICKS)] = 0;
        }
        if (tick > newestTick) {
            steps = Math.clamp(steps + (missing > wanted / OVERLOAD_DIVISOR ? 1L : -1L), -BRIEF_TICKS, MOST_STEPS);
            newestTick = tick;
            wanted = 0;
            missing = 0;
        }
        wanted += wantedResults;
        missing += missingResults;
        millis[Math.floorMod(tick, TICKS)] = Math.max(tookMillis, millis[Math.floorMod(tick, TICKS)]);
    }

    /** The latest time from which that tick's events should still be on time, and the cutoff at the latest. */
    long lastMomentMillis(long tick) {
        long[] sorted = millis.clone();
        Arrays.sort(sorted);
        long deadline = schedule.deadlineMillis(tick);
        long needed = Math.max(
                deadline - schedule.cutoffMillis(tick),
                sorted[TICKS / 2] * 5 / 4 + schedule.tickMillis() / RECEIPT_DIVISOR);
        long forAPause = Math.max(0, steps) * schedule.tickMillis() / STEP_DIVISOR;
        return deadline - Math.min(needed + forAPause, schedule.tickMillis() / 3);
    }
}
