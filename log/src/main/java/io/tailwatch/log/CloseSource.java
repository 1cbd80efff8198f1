package io.tailwatch.log;

import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Liveness;
import java.util.concurrent.atomic.AtomicLong;

/** The source of closes, and all that saving knows of the difference between the two clocks. Thread-safe. */
sealed interface CloseSource {

    static CloseSource of(Schedule schedule, Liveness liveness, ManualTicks manual) {
        return schedule.manual() ? new ByClient(schedule, manual, new AtomicLong(-1)) : new ByTime(schedule, liveness);
    }

    Schedule schedule();

    /** The newest tick that should be closed by now. */
    long closed();

    /** The newest tick whose results are computed, or given up. */
    long published(long closed);

    /** What a request carries to another server, whose own view may lag. */
    long toldClosed();

    void hearOfClose(long toldClosed);

    /** Calls the listener, which must not block, at each close that no time foretells. */
    void onUnscheduledClose(Runnable listener);

    long millisUntilCloseOf(long tick);

    boolean isEarly(long tick);

    /** Only a leader's own time closes a tick, so servers tell each other nothing. */
    record ByTime(Schedule schedule, Liveness liveness) implements CloseSource {

        private static final int MAX_TICKS_AHEAD = 2;

        @Override
        public long closed() {
            return schedule.lastClosedAt(liveness.nowMillis());
        }

        @Override
        public long published(long closed) {
            return closed;
        }

        @Override
        public long toldClosed() {
            return -1;
        }

        @Override
        public void hearOfClose(long toldClosed) {}

        @Override
        public void onUnscheduledClose(Runnable listener) {}

        @Override
        public long millisUntilCloseOf(long tick) {
            return schedule.closeMillis(tick) - liveness.nowMillis();
        }

        @Override
        public boolean isEarly(long tick) {
            return tick > schedule.tickAt(liveness.nowMillis()) + MAX_TICKS_AHEAD;
        }
    }

    record ByClient(Schedule schedule, ManualTicks ticks, AtomicLong heard) implements CloseSource {

        @Override
        public long closed() {
            return Math.max(ticks.closed(), heard.get());
        }

        @Override
        public long published(long closed) {
            return ticks.published();
        }

        @Override
        public long toldClosed() {
            return closed();
        }

        @Override
        public void hearOfClose(long toldClosed) {
            heard.accumulateAndGet(toldClosed, Math::max);
        }

        @Override
        public void onUnscheduledClose(Runnable listener) {
            ticks.onChange(listener);
        }

        @Override
        public long millisUntilCloseOf(long tick) {
            return Long.MAX_VALUE;
        }

        @Override
        public boolean isEarly(long tick) {
            return false;
        }
    }
}
