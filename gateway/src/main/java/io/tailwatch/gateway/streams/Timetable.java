package io.tailwatch.gateway.streams;

import io.tailwatch.control.QueryBook;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.region.results.ResultSource;
import io.tailwatch.transport.Liveness;
import java.util.OptionalLong;

/** Where ticks come from. Times are the cluster's, and are asked only of ticks that are fixed. */
sealed interface Timetable {
    static Timetable of(Schedule schedule, Liveness liveness, QueryBook book) {
        return schedule.manual() ? new Manual(book) : new Wall(schedule, liveness);
    }

    long newestClosed();

    /** Where a stream starts that names no tick. Empty if there has been no tick yet. */
    OptionalLong nextTick();

    /** The newest tick whose cutoff has passed. A stream that still needs it has fallen behind. */
    long newestPast();

    long closeMillis(long tick);

    long cutoffMillis(long tick);

    long deadlineMillis(long tick);

    record Wall(Schedule schedule, Liveness liveness) implements Timetable {
        @Override
        public long newestClosed() {
            return schedule.lastClosedAt(liveness.nowMillis());
        }

        @Override
        public OptionalLong nextTick() {
            return OptionalLong.of(newestClosed() + 1);
        }

        @Override
        public long newestPast() {
            return schedule.lastClosedAt(liveness.nowMillis() - (cutoffMillis(0) - closeMillis(0)));
        }

        @Override
        public long closeMillis(long tick) {
            return schedule.closeMillis(tick);
        }

        @Override
        public long cutoffMillis(long tick) {
            return schedule.cutoffMillis(tick);
        }

        @Override
        public long deadlineMillis(long tick) {
            return schedule.deadlineMillis(tick);
        }
    }

    /** A tick is closed as soon as it is fixed, and is never past. */
    record Manual(QueryBook book) implements Timetable {
        @Override
        public long newestClosed() {
            return book.fixedThrough();
        }

        @Override
        public OptionalLong nextTick() {
            return book.currentTick();
        }

        @Override
        public long newestPast() {
            return -1;
        }

        @Override
        public long closeMillis(long tick) {
            return 0;
        }

        @Override
        public long cutoffMillis(long tick) {
            return ResultSource.NEVER;
        }

        @Override
        public long deadlineMillis(long tick) {
            return FeedEvent.NO_DEADLINE;
        }
    }
}
