package io.tailwatch.control;

import io.tailwatch.model.Query;

/**
 * What the queries amount to.
 *
 * @param held all that every server remembers, including those that have ended lately
 * @param standing those that have not ended, including those that start later
 * @param sumOfK over the standing ones
 * @param extraBytes what the held ones' excluded ids and feed names can cost
 */
public record QueryLoad(long held, long standing, long sumOfK, long extraBytes) {
    public static final QueryLoad NONE = new QueryLoad(0, 0, 0);

    public QueryLoad(long held, long standing, long sumOfK) {
        this(held, standing, sumOfK, 0);
    }

    static QueryLoad of(Query standing) {
        return new QueryLoad(
                1,
                1,
                standing.k(),
                extraBytesOf(standing.feed(), standing.exclude().size()));
    }

    /** Each counts in the table and in two checkpoints. A short name is in the fixed charge; a long one may be unique. */
    static long extraBytesOf(String feed, int excluded) {
        return 28L * excluded + 4L * Math.max(0, feed.length() - 16);
    }

    /** What every server holds, whichever regions the riders are in. */
    long tableBytes() {
        return held * QueryLimit.TABLE_BYTES + extraBytes;
    }

    QueryLoad plus(QueryLoad other) {
        return new QueryLoad(
                held + other.held, standing + other.standing, sumOfK + other.sumOfK, extraBytes + other.extraBytes);
    }
}
