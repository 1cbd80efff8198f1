package io.tailwatch.log;

import io.tailwatch.model.Schedule;

/**
 * Whether senders are falling behind the clock. A sender with a fixed number of
 * connections catches up only as fast as it is answered, so its positions must not wait for a round. On its loop only.
 */
final class SenderLag {
    /** A mobile network delays two thirds of a tick's last requests by this much. A sender that lags delays all. */
    private static final long OVERDUE_MILLIS = 150;

    private static final double MOSTLY = 0.85;
    private static final int REQUESTS_REMEMBERED = 10;

    private final Schedule schedule;
    private double overdueShare;

    SenderLag(Schedule schedule) {
        this.schedule = schedule;
    }

    void observe(long tick, long millis) {
        boolean overdue = schedule.tickAt(millis - OVERDUE_MILLIS) > tick;
        overdueShare += ((overdue ? 1 : 0) - overdueShare) / REQUESTS_REMEMBERED;
    }

    boolean isLikely() {
        return overdueShare > MOSTLY;
    }
}
