package io.tailwatch.gateway.http.positions;

import io.tailwatch.model.Schedule;

/**
 * The time that a batch is for, in Unix seconds.
 *
 * @param maxAgeMillis how long before the tick a fix may have been made, or {@link #STRICT}
 */
record BatchTime(long tick, Schedule schedule, long maxAgeMillis) {
    static final long STRICT = -1;

    boolean isStrict() {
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

    /** Of a {@link OwnTime#shareOfTick}. It is rounded, since a double holds a date only to a fraction of a microsecond. */
    boolean isTooOld(double share) {
        return !isStrict() && Math.rint(-share * (double) schedule.tickMillis()) > maxAgeMillis;
    }

    /** Otherwise a time that is not too old fits only by the slack, and belongs to a tick beside this one. */
    boolean includes(double share) {
        return share < 1 && (share >= 0 || !isStrict());
    }
}
