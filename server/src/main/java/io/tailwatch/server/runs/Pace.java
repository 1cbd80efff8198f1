package io.tailwatch.server.runs;

import io.tailwatch.control.ControlView;
import io.tailwatch.control.Layout;
import io.tailwatch.model.Schedule;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** When the live run starts, skips and hurries. The two clocks differ only in this. */
sealed interface Pace {
    /** The tick to load next, given the one that would follow on; {@link #NOTHING_HELD} if no paths are held. */
    long next(long following);

    /** Notes that the run is done with a tick that had this many positions in all. */
    void finished(long tick, long positions);

    /** Whether the tick is so late that its results would only delay newer ones. */
    boolean abandons(long tick);

    /** Whether the tick is waiting to be loaded, with a deadline. */
    boolean presses(long tick);

    /** Asked once a tick's cheap queries are done. It turns true when the costly ones must be given up. */
    BooleanSupplier patience(long tick);

    long NOTHING_HELD = Long.MIN_VALUE;

    static Pace of(RunParts parts) {
        return parts.config().schedule().manual()
                ? new Manual(parts.control(), parts.config().window())
                : new Wall(parts.config().schedule(), parts.liveness()::nowMillis);
    }

    final class Wall implements Pace {
        /** A stream that moves after a crash still needs the tick that the crash delayed, so it is worth finishing. */
        private static final int LATE_TICKS_FINISHED = 2;

        /** Past this many ticks, reading whole windows is quicker than stepping. */
        private static final int MOST_TICKS_STEPPED = 20;

        private final Schedule schedule;
        private final LongSupplier clock;

        /**
         * Only a run that has just been keeping up finishes late ticks. In any other, the search of a tick that has gone
         * out already would make the next one late too.
         */
        private volatile long finishesLateThrough = Long.MIN_VALUE;

        Wall(Schedule schedule, LongSupplier clock) {
            this.schedule = schedule;
            this.clock = clock;
        }

        @Override
        public void finished(long tick, long positions) {
            if (positions > 0 && !presses(tick + 1)) {
                finishesLateThrough = tick + 1 + LATE_TICKS_FINISHED;
            }
        }

        @Override
        public long next(long following) {
            long closed = schedule.lastClosedAt(clock.getAsLong());
            return following < closed - MOST_TICKS_STEPPED ? closed : following;
        }

        @Override
        public boolean abandons(long tick) {
            return clock.getAsLong()
                    > schedule.deadlineMillis(tick <= finishesLateThrough ? tick + LATE_TICKS_FINISHED : tick);
        }

        @Override
        public boolean presses(long tick) {
            return clock.getAsLong() >= schedule.closeMillis(tick);
        }

        /**
         * A fifth of a tick before the cutoff, which leaves time to deliver the rest and to plan the next tick. A tick
         * that is already past that gives them a quarter of a tick, little enough that the run still catches up.
         */
        @Override
        public BooleanSupplier patience(long tick) {
            long now = clock.getAsLong();
            long inTime = schedule.cutoffMillis(tick) - schedule.tickMillis() / 5;
            long untilMillis = now < inTime ? inTime : now + schedule.tickMillis() / 4;
            return () -> clock.getAsLong() >= untilMillis;
        }
    }

    /** Every tick that has a query is computed, however long it takes. Long stretches without any are jumped. */
    final class Manual implements Pace {
        private final ControlView control;
        private final int window;

        Manual(ControlView control, int window) {
            this.control = control;
            this.window = window;
        }

        @Override
        public long next(long following) {
            Layout layout = control.layout();
            long tick = following == NOTHING_HELD ? layout.published() + 1 : following;
            long wanted = Math.min(layout.fixedThrough(), control.nextTurn(tick));
            return wanted - tick > window && control.queriesAt(tick).isEmpty() ? wanted : tick;
        }

        @Override
        public void finished(long tick, long positions) {}

        @Override
        public boolean abandons(long tick) {
            return false;
        }

        @Override
        public boolean presses(long tick) {
            return false;
        }

        @Override
        public BooleanSupplier patience(long tick) {
            return () -> false;
        }
    }
}
