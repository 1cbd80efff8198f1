package io.tailwatch.consensus;

import io.tailwatch.model.Schedule;

/** When a lead that is in no hurry should move: the last tick has been read, and gateways can find the new leader before the next closes. */
public final class HandoverTime {
    private static final long USUAL_TICK_MILLIS = 1_000;

    private HandoverTime() {}

    public static boolean isGood(Schedule schedule, long nowMillis) {
        long scale = Math.min(schedule.tickMillis(), USUAL_TICK_MILLIS);
        long sinceClose = Math.floorMod(nowMillis - schedule.closeDelayMillis(), schedule.tickMillis());
        return schedule.manual()
                || (sinceClose >= scale * 3 / 10 && schedule.tickMillis() - sinceClose > scale * 4 / 10);
    }
}
