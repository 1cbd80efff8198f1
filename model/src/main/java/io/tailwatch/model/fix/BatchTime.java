package io.tailwatch.model.fix;

import io.tailwatch.model.Schedule;

/**
 * The time that a batch is for, in Unix seconds.
 *
 * @param maxAgeMillis how long before the tick a fix may have been made, or {@link #STRICT}
 */
public record BatchTime(long tick, Schedule schedule, long maxAgeMillis) {
    public static final long STRICT = -1;

    /** A fix is made a moment before it is put into a batch, and by another clock. */
    static final long SLACK_MILLIS = 1000;

    /** A vehicle's later fixes must be newer, so a clock that is put right silences it for as long as it was ahead. */
    public static final long MOST_AHEAD_MILLIS = 10_000;

    public boolean isStrict() {
        return maxAgeMillis == STRICT;
    }

    double start() {
        return (double) tick * length();
    }

    double length() {
        return (double) schedule.tickMillis() / 1000;
    }

    double maxAge() {
        return (double) Math.max(0, maxAgeMillis) / 1000;
    }

    /** How long after the tick a fix may say that it was made. Whoever allows for old fixes has clocks that err both ways. */
    public long mostAheadMillis() {
        return Math.max(SLACK_MILLIS, Math.min(maxAgeMillis, MOST_AHEAD_MILLIS));
    }

    /** The Unix time of a {@link OwnTime#shareOfTick}. */
    public long millisAt(double share) {
        return tick * schedule.tickMillis() + Math.round(share * (double) schedule.tickMillis());
    }

    /** Of a {@link OwnTime#shareOfTick}. It is rounded, since a double holds a date only to a fraction of a microsecond. */
    public boolean isTooOld(double share) {
        return !isStrict() && Math.rint(-share * (double) schedule.tickMillis()) > maxAgeMillis;
    }

    /** Otherwise a time that is not too old fits only by the slack, and belongs to a tick beside this one. */
    public boolean includes(double share) {
        return share < 1 && (share >= 0 || !isStrict());
    }
}
