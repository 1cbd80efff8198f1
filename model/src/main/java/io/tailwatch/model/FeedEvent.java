package io.tailwatch.model;

import java.util.List;

/**
 * What a subscriber gets for one tick: a feed's results in order of query id, or a single query's one result.
 *
 * @param deadlineMillis the Unix time after which the results are late, or {@link #NO_DEADLINE} on the manual clock
 * @param started the queries whose first tick this is. An earlier result with such an id was another query's.
 * @param partial whether the feed may have had more queries, which ended so long ago that the cluster has forgotten them
 * @param positions how many saved positions the tick had in the whole cluster, or {@link #UNCOUNTED}. Results are exact over
 *     those, however few, so a fall is the sign of a hole in the fleet's reports.
 */
public record FeedEvent(
        long tick, long deadlineMillis, List<Result> results, List<Long> started, boolean partial, long positions) {
    public static final long NO_DEADLINE = 0;

    /** For a single query, a feed with no queries, and a tick that no region had from every shard. */
    public static final long UNCOUNTED = -1;

    public FeedEvent(long tick, long deadlineMillis, List<Result> results, List<Long> started, boolean partial) {
        this(tick, deadlineMillis, results, started, partial, UNCOUNTED);
    }

    public FeedEvent(long tick, long deadlineMillis, List<Result> results) {
        this(tick, deadlineMillis, results, List.of());
    }

    public FeedEvent(long tick, long deadlineMillis, List<Result> results, List<Long> started) {
        this(tick, deadlineMillis, results, started, false);
    }

    public boolean isLateAt(long millis) {
        return deadlineMillis != NO_DEADLINE && millis > deadlineMillis;
    }

    /** This event as it reads after its deadline. */
    public FeedEvent late() {
        return new FeedEvent(
                tick, deadlineMillis, results.stream().map(Result::late).toList(), started, partial, positions);
    }
}
