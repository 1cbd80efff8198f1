package io.tailwatch.model;

import java.util.List;
import java.util.Objects;

/**
 * A standing query as its client states it.
 *
 * @param exclude vehicles left out of the result, besides the rider
 * @param fromTick the first tick wanted, or {@link #AT_ONCE}
 * @param untilTick the last tick wanted, or {@link #FOREVER}
 */
public record Query(
        long id,
        long rider,
        int k,
        String feed,
        List<Long> exclude,
        long fromTick,
        long untilTick,
        Measure measure,
        QueryNames names) {
    public static final long AT_ONCE = -1;
    public static final long FOREVER = Long.MAX_VALUE;
    public static final String DEFAULT_FEED = "default";

    /** In UTF-8. With longer names the largest request would not fit one entry of the control log. */
    public static final int MAX_FEED_BYTES = 128;

    public static final int DEFAULT_K = 10;
    public static final int MAX_K = 100;
    public static final int MAX_EXCLUDED = 16;
    public static final int MAX_PER_REQUEST = 10_000;

    /** A query that an earlier release wrote as JSON has no measure, or no names. */
    public Query {
        measure = Objects.requireNonNullElse(measure, Measure.SAME_TICK);
        names = Objects.requireNonNullElse(names, QueryNames.NONE);
    }

    /** Without names. */
    public Query(
            long id,
            long rider,
            int k,
            String feed,
            List<Long> exclude,
            long fromTick,
            long untilTick,
            Measure measure) {
        this(id, rider, k, feed, exclude, fromTick, untilTick, measure, QueryNames.NONE);
    }

    /** With the default measure. */
    public Query(long id, long rider, int k, String feed, List<Long> exclude, long fromTick, long untilTick) {
        this(id, rider, k, feed, exclude, fromTick, untilTick, Measure.SAME_TICK);
    }

    public static Query of(long id, long rider, int k) {
        return new Query(id, rider, k, DEFAULT_FEED, List.of(), AT_ONCE, FOREVER);
    }

    /** Each id is a name or a plain number. */
    public static Query of(String id, String rider, int k) {
        return of(Names.number(id), Names.number(rider), k)
                .named(new QueryNames(Names.nameOf(id), Names.nameOf(rider), List.of()));
    }

    public Query named(QueryNames others) {
        return new Query(id, rider, k, feed, exclude, fromTick, untilTick, measure, others);
    }

    public Query by(Measure other) {
        return new Query(id, rider, k, feed, exclude, fromTick, untilTick, other, names);
    }
}
