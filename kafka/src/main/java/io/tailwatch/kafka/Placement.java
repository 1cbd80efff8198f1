package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Which tick a position counts for. It goes by the record alone and never by a clock, so that every delivery names the same tick. With no
 * memory, only a fixed hold leaves room for uploads that others overtake. See journal/overtaken-uploads.md.
 *
 * @param holdMillis how long after its own time a position counts
 * @param carryMillis how old a position may be that Kafka got after its hold, and still count. With 0 none does.
 */
record Placement(long holdMillis, long carryMillis) {
    static final long USUAL_HOLD = -1;

    /** It keeps the order of phones' uploads that are up to 5 s late. A longer one would make every place older for a few. */
    private static final long LONGEST_USUAL_HOLD_MILLIS = 4000;

    static Placement of(Settings settings) {
        long maxAge = settings.getLong(PositionsSink.MAX_AGE_MS);
        long hold = settings.getLong(PositionsSink.HOLD_MS);
        return new Placement(hold == USUAL_HOLD ? Math.min(LONGEST_USUAL_HOLD_MILLIS, 2 * maxAge / 3) : hold, maxAge);
    }

    /** Null if a position counts only for its own tick. */
    @Nullable
    Duration maxAge() {
        return maxAgeMillis() == 0 ? null : Duration.ofMillis(maxAgeMillis());
    }

    private long maxAgeMillis() {
        return Math.max(holdMillis, carryMillis);
    }

    long tickOf(Position position, Schedule schedule) {
        Long written = position.record().timestamp();
        long held = schedule.tickAt(position.millis() + holdMillis);
        if (carryMillis == 0 || written == null) {
            return held;
        }
        return Math.max(held, schedule.tickAt(written));
    }

    boolean isTooOld(Position position, Schedule schedule) {
        return !schedule.allowsAge(tickOf(position, schedule), position.millis(), maxAgeMillis());
    }
}
