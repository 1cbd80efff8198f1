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

    /** The last moment until which a position that comes at this time can safely be held. */
    long lastCallMillis(long tick, long millis);

    boolean isEarly(long tick);

    /** Only a leader's own time closes a tick, so servers tell each other nothing. */
    record ByTime(Schedule schedule, Liveness liveness) implements CloseSource {
        /** Time to split positions and get them to their leaders. */
        private static final long LAST_CALL_MILLIS = 25;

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

        /** What is late already is in no hurry. */
        @Override
        public long lastCallMillis(long tick, long millis) {
            long close = schedule.closeMillis(tick);
            return millis < close ? Math.max(millis, close - LAST_CALL_MILLIS) : Long.MAX_VALUE;
        }

        @Override
        public boolean isEarly(long tick) {
            return tick > schedule.tickAt(liveness.nowMillis()) + MAX_TICKS_AHEAD;
        }
    }

    record ByClient(Schedule schedule, ManualTicks ticks, AtomicLong heard) implements CloseSource {
        /** The client may be waiting for the reply in order to close the tick. */
        private static final long LONGEST_HOLD_MILLIS = 4;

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
        public long lastCallMillis(long tick, long millis) {
            return millis + LONGEST_HOLD_MILLIS;
        }

        @Override
        public boolean isEarly(long tick) {
            return false;
        }
    }
}
