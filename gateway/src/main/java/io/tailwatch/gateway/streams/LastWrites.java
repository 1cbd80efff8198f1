package io.tailwatch.gateway.streams;

import io.tailwatch.model.Schedule;
import java.util.Arrays;

/**
 * How long this server has lately taken from the end of its wait for a tick's results to its last write. If the cutoff leaves less, one slow
 * region would make every event late, so a batch stops waiting sooner. See journal/the-last-moment.md. On the loop.
 */
final class LastWrites {
    /** It goes by the second longest of these. Any one may meet a pause, but a late tick costs far more than an early stop. */
    private static final int TICKS = 8;

    /** This part of a tick is left for the way to the subscriber, whose client judges lateness too. */
    private static final int RECEIPT_DIVISOR = 25;

    private final Schedule schedule;

    /** By tick, the longest of its batches. */
    private final long[] millis = new long[TICKS];

    private long newestTick;

    LastWrites(Schedule schedule) {
        this.schedule = schedule;
    }

    void note(long tick, long tookMillis) {
        for (long next = Math.max(newestTick + 1, tick - TICKS + 1); next <= tick; next++) {
            millis[Math.floorMod(next, TICKS)] = 0;
        }
        newestTick = Math.max(newestTick, tick);
        millis[Math.floorMod(tick, TICKS)] = Math.max(tookMillis, millis[Math.floorMod(tick, TICKS)]);
    }

    /** The latest time from which that tick's events should still be on time, and the cutoff at the latest. */
    long lastMomentMillis(long tick) {
        long[] sorted = millis.clone();
        Arrays.sort(sorted);
        long needed = sorted[TICKS - 2] * 5 / 4 + schedule.tickMillis() / RECEIPT_DIVISOR;
        return Math.min(
                schedule.cutoffMillis(tick),
                schedule.deadlineMillis(tick) - Math.min(needed, schedule.tickMillis() / 3));
    }
}
