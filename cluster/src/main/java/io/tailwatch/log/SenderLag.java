package io.tailwatch.log;

import io.tailwatch.model.Schedule;

/**
 * Whether senders are falling behind the clock, or have yet to show that they are not. A sender with a fixed number of
 * connections catches up only as fast as it is answered, so its positions must not wait for a round. On its loop only.
 */
final class SenderLag {
    /** A mobile network delays two thirds of a tick's last requests by this much. A sender that lags delays all. */
    private static final long OVERDUE_MILLIS = 150;

    private static final double MOSTLY = 0.85;
    private static final int REQUESTS_REMEMBERED = 10;

    /** A load that starts after this long a silence meets cold code, here and in its sender, for about as long. */
    private static final long START_MILLIS = 3000;

    private final Schedule schedule;
    private double overdueShare;
    private long lastRequestAt;
    private long startedAt;

    SenderLag(Schedule schedule) {
        this.schedule = schedule;
    }

    void observe(long tick, long millis) {
        if (millis - lastRequestAt > START_MILLIS) {
            startedAt = millis;
        }
        lastRequestAt = millis;
        boolean overdue = schedule.tickAt(millis - OVERDUE_MILLIS) > tick;
        overdueShare += ((overdue ? 1 : 0) - overdueShare) / REQUESTS_REMEMBERED;
    }

    boolean isLikely() {
        return overdueShare > MOSTLY || lastRequestAt - startedAt < START_MILLIS;
    }
}
