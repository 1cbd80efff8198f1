package io.tailwatch.control;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;

/**
 * What the queries amount to.
 *
 * @param held all that every server remembers, including those that have ended lately
 * @param standing those that have not ended, including those that start later
 * @param sumOfK over the standing ones, each as it is {@link #chargedK charged}
 * @param extraBytes what the held ones' excluded ids and feed names can cost
 * @param trails the standing trail queries
 */
public record QueryLoad(long held, long standing, long sumOfK, long extraBytes, long trails) {
    public static final QueryLoad NONE = new QueryLoad(0, 0, 0);

    public QueryLoad(long held, long standing, long sumOfK) {
        this(held, standing, sumOfK, 0, 0);
    }

    static QueryLoad of(Query standing) {
        return new QueryLoad(
                1,
                1,
                chargedK(standing.k(), standing.measure()),
                extraBytesOf(standing.feed(), standing.exclude().size()),
                standing.measure() == Measure.TRAIL ? 1 : 0);
    }

    /** A trail query keeps as much as a plain one with this k. journal/trail.md has the measurements. */
    static int chargedK(int k, Measure measure) {
        return measure == Measure.TRAIL ? 2 * k + 20 : k;
    }

    /** Each counts in the table and in two checkpoints. A short name is in the fixed charge; a long one may be unique. */
    static long extraBytesOf(String feed, int excluded) {
        return 28L * excluded + 4L * Math.max(0, feed.length() - 16);
    }

    /** What every server holds, whichever regions the riders are in. */
    long tableBytes() {
        return held * QueryLimit.TABLE_BYTES + extraBytes;
    }

    /** The measure that looks furthest back, of those that standing queries have. */
    public Measure longestMeasure() {
        return trails > 0 ? Measure.TRAIL : Measure.SAME_TICK;
    }

    QueryLoad plus(QueryLoad other) {
        return new QueryLoad(
                held + other.held,
                standing + other.standing,
                sumOfK + other.sumOfK,
                extraBytes + other.extraBytes,
                trails + other.trails);
    }
}
