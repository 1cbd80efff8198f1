package io.tailwatch.log;

import io.tailwatch.model.Schedule;
import io.tailwatch.net.Liveness;

/** Which ticks should be closed by now, on either clock. */
record Closings(Schedule schedule, Liveness liveness, ManualTicks manual) {
    /** A batch for a tick that closes this soon skips every wait for company. */
    private static final long LAST_CALL_MILLIS = 50;

    private static final int MAX_TICKS_AHEAD = 2;

    long closed() {
        return schedule.manual() ? manual.closed() : schedule.lastClosedAt(liveness.nowMillis());
    }

    /**
     * What a request carries to a leader, whose own view of the manual clock may lag. On the wall clock it is nothing:
     * only the leader's time closes a tick.
     */
    long toldClosed() {
        return schedule.manual() ? manual.closed() : -1;
    }

    /** On the wall clock results follow the seal within a tick, or are given up. */
    long published(long closed) {
        return schedule.manual() ? manual.published() : closed;
    }

    /** {@link Long#MAX_VALUE} on the manual clock. */
    long millisUntilCloseOf(long tick) {
        return schedule.manual() ? Long.MAX_VALUE : schedule.closeMillis(tick) - liveness.nowMillis();
    }

    boolean isClosing(long tick) {
        long left = millisUntilCloseOf(tick);
        return left > 0 && left < LAST_CALL_MILLIS;
    }

    /** From halfway through the close delay, when most positions are in, until too little time is left to gain. */
    boolean isTimeForDraft(long tick) {
        long left = millisUntilCloseOf(tick);
        return left >= LAST_CALL_MILLIS && left <= schedule.closeDelayMillis() / 2;
    }

    boolean isEarly(long tick) {
        return !schedule.manual() && tick > schedule.tickAt(liveness.nowMillis()) + MAX_TICKS_AHEAD;
    }
}
