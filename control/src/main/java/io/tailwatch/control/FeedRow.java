package io.tailwatch.control;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.tailwatch.model.StandingQuery;

/**
 * What the cluster remembers of a feed.
 *
 * @param floor no start at or below this time applies, since a newer change may have been forgotten
 * @param firstEnd the version of the earliest end of the whole feed that is remembered, or {@link #NO_END}
 * @param keptUntil the Unix second until which that end is remembered
 * @param endedAt the time of the latest end that counted, as {@link UntimedChanges} have it. It is 0 up to release 0.7.0.
 * @param changed the version at which this row last changed
 */
public record FeedRow(
        String feed,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long floor,
        long firstEnd,
        long keptUntil,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long endedAt,
        long changed) {
    static final long NO_END = -1;

    static FeedRow blank(String feed) {
        return new FeedRow(feed, StandingQuery.NO_TIME, NO_END, 0, 0, 0);
    }

    boolean wasEnded() {
        return firstEnd != NO_END;
    }

    FeedRow raising(long time, long version) {
        return time <= floor ? this : new FeedRow(feed, time, firstEnd, keptUntil, endedAt, version);
    }

    FeedRow ending(long endVersion, long second, long version) {
        return new FeedRow(
                feed,
                floor,
                wasEnded() ? firstEnd : endVersion,
                Math.max(keptUntil, second + Row.KEPT_SECONDS),
                endedAt,
                version);
    }

    FeedRow endingAt(long time) {
        return new FeedRow(feed, floor, firstEnd, keptUntil, Math.max(endedAt, time), changed);
    }

    FeedRow forgettingEnd() {
        return new FeedRow(feed, floor, NO_END, 0, 0, changed);
    }

    /** Another cluster's row of the feed, which must not lower the floor that this one has reached by itself. */
    FeedRow copying(FeedRow theirs, long version) {
        return new FeedRow(
                feed, Math.max(floor, theirs.floor), theirs.firstEnd, theirs.keptUntil, theirs.endedAt, version);
    }

    /** In the heap and in two checkpoints. Part of the log's format. */
    long bytes() {
        return 160 + 8L * feed.length();
    }
}
