package io.tailwatch.gateway.streams;

import io.tailwatch.model.Schedule;
import java.util.Arrays;

/**
 * How long this server has lately taken from a tick's last result to its last write. If the cutoff leaves less, one slow region would make every event late,
 * so a batch stops waiting sooner. On the loop.
 */
final class LastWrites {
    /** It goes by their median, since any may meet a pause. */
    private static final int TICKS = 5;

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

    /** The latest time from which that tick's events should still be on time. It may be after the cutoff. */
    long lastMomentMillis(long tick) {
        long[] sorted = millis.clone();
        Arrays.sort(sorted);
        return schedule.deadlineMillis(tick) - Math.min(sorted[TICKS / 2] * 5 / 4, schedule.tickMillis() / 3);
    }
}
