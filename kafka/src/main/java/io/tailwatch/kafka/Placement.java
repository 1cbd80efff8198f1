package io.tailwatch.kafka;

import io.tailwatch.model.Schedule;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Which tick a position counts for. It goes by the record alone and never by a clock, so that every delivery names the same tick. With no
 * memory, only a fixed hold keeps the order of uploads that overtake each other. See journal/overtaken-uploads.md.
 *
 * @param holdMillis how long after its own time a position counts
 * @param carryMillis how old a position may be that Kafka got after its hold, and still count. With 0 none does.
 * @param toOldestOpenTick whether that goes to the oldest tick that was open then, and not to the running one
 */
record Placement(long holdMillis, long carryMillis, boolean toOldestOpenTick) {
    static final long USUAL_HOLD = -1;

    /** It keeps the order of phones' uploads that are up to 5 s late. A longer one would make every place older for a few. */
    private static final long LONGEST_USUAL_HOLD_MILLIS = 4000;

    /** From Kafka to the cluster. A tick that closes sooner counts as closed. */
    private static final long SAVING_MILLIS = 150;

    static Placement of(Settings settings) {
        long maxAge = settings.getLong(PositionsSink.MAX_AGE_MS);
        long hold = settings.getLong(PositionsSink.HOLD_MS);
        return new Placement(
                hold == USUAL_HOLD ? Math.min(LONGEST_USUAL_HOLD_MILLIS, 2 * maxAge / 3) : hold,
                maxAge > 0 ? maxAge : settings.getLong(PositionsSink.CARRY_MS),
                maxAge == 0);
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
        return Math.max(
                held, toOldestOpenTick ? schedule.lastClosedAt(written + SAVING_MILLIS) + 1 : schedule.tickAt(written));
    }

    /** Whether its device's own fix for that tick may still come in time, and must then win. */
    boolean yields(Position position, Schedule schedule) {
        return toOldestOpenTick && tickOf(position, schedule) > schedule.tickAt(position.millis() + holdMillis);
    }

    boolean isTooOld(Position position, Schedule schedule) {
        return !schedule.allowsAge(tickOf(position, schedule), position.millis(), maxAgeMillis());
    }
}
