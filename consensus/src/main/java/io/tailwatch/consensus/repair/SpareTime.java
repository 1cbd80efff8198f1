package io.tailwatch.consensus.repair;

import io.tailwatch.model.Schedule;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** When this server has time to send or take a batch of old entries. All of its replicas that catch up share that. Thread-safe. */
public final class SpareTime {
    /** What a disk or a link can carry beside the tick. */
    public static final int BYTES_PER_MILLI = 32_000;

    private static final long USUAL_TICK_MILLIS = 1_000;

    private final Schedule schedule;
    private final LongSupplier majorityMillis;
    private final BooleanSupplier hasIdleCore;
    private long freeAt = Long.MIN_VALUE;

    public SpareTime(Schedule schedule, LongSupplier majorityMillis, BooleanSupplier hasIdleCore) {
        this.schedule = schedule;
        this.majorityMillis = majorityMillis;
        this.hasIdleCore = hasIdleCore;
    }

    public synchronized boolean isNow(long now) {
        return now >= freeAt && hasIdleCore.getAsBoolean();
    }

    /** Also for a batch that could not wait, so that the others make way for it. */
    public synchronized void charge(int bytes, long now) {
        freeAt = Math.max(freeAt, now) + bytes / BYTES_PER_MILLI;
    }

    /** Cores idle then, but all wait for the disks and links: for the last positions, the seal and the paths. */
    public boolean isNearAClose() {
        if (schedule.manual()) {
            return false;
        }
        long scale = Math.min(schedule.tickMillis(), USUAL_TICK_MILLIS);
        long sinceClose =
                Math.floorMod(majorityMillis.getAsLong() - schedule.closeDelayMillis(), schedule.tickMillis());
        return sinceClose < scale / 5 || schedule.tickMillis() - sinceClose < scale / 8;
    }
}
