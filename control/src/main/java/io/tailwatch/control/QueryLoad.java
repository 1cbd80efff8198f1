package io.tailwatch.control;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What the queries amount to.
 *
 * @param held all that every server remembers, including those that have ended lately
 * @param standing those that have not ended, including those that start later
 * @param sumOfK over the standing ones, each as it is {@link #chargedK charged}
 * @param extraBytes what the held ones' excluded ids, names and feeds can cost, and the rows of ids and feeds
 * @param trails the standing trail queries
 * @param excluded the ids that the standing ones exclude
 */
public record QueryLoad(long held, long standing, long sumOfK, long extraBytes, long trails, long excluded) {
    public static final QueryLoad NONE = new QueryLoad(0, 0, 0);

    public QueryLoad(long held, long standing, long sumOfK) {
        this(held, standing, sumOfK, 0, 0, 0);
    }

    public static QueryLoad of(Query standing) {
        return new QueryLoad(
                1,
                1,
                chargedK(standing.k(), standing.measure()),
                extraBytesOf(standing.feed(), standing.exclude().size(), standing.names()),
                standing.measure() == Measure.TRAIL ? 1 : 0,
                standing.exclude().size());
    }

    /** A trail query keeps as much as a plain one with this k. journal/trail.md has the measurements. */
    public static int chargedK(int k, Measure measure) {
        return measure == Measure.TRAIL ? 2 * k + 20 : k;
    }

    /** Each counts in the table and in two checkpoints. A short feed name is in the fixed charge; a long one may be unique. */
    static long extraBytesOf(String feed, int excluded, QueryNames names) {
        return 28L * excluded + 4L * Math.max(0, feed.length() - 16) + (names.isEmpty() ? 0 : bytesOf(names));
    }

    private static long bytesOf(QueryNames names) {
        long bytes = 32 + bytesOf(names.query()) + bytesOf(names.rider());
        for (String name : names.exclude()) {
            bytes += bytesOf(name);
        }
        return bytes;
    }

    private static long bytesOf(@Nullable String name) {
        return name == null ? 0 : 56 + 3L * name.getBytes(StandardCharsets.UTF_8).length;
    }

    QueryLoad plusBytes(long more) {
        return new QueryLoad(held, standing, sumOfK, extraBytes + more, trails, excluded);
    }

    /** What every server holds, whichever regions the riders are in. */
    public long tableBytes() {
        return held * QueryLimit.TABLE_BYTES + extraBytes;
    }

    /** The measure that looks furthest back, of those that standing queries have. */
    public Measure longestMeasure() {
        return trails > 0 ? Measure.TRAIL : Measure.SAME_TICK;
    }

    public QueryLoad plus(QueryLoad other) {
        return new QueryLoad(
                held + other.held,
                standing + other.standing,
                sumOfK + other.sumOfK,
                extraBytes + other.extraBytes,
                trails + other.trails,
                excluded + other.excluded);
    }
}
