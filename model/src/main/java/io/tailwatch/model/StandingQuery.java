package io.tailwatch.model;

/**
 * An acknowledged query and the ticks, both inclusive, that it gets results for.
 *
 * @param firstTick or {@link #UNSETTLED}
 * @param addedVersion tells it from the other queries that have its id, before or after it
 * @param asOf the time of its newest start in Unix nanoseconds, or {@link #NO_TIME}
 */
public record StandingQuery(Query query, long firstTick, long lastTick, long addedVersion, long asOf) {
    /** The added version of a query from a release before 0.4.0, or from no cluster. */
    public static final long NO_VERSION = 0;

    /** Manual clock: the first tick is not told while it could change, which it cannot once a tick is closed. */
    public static final long UNSETTLED = -1;

    public static final long NO_TIME = -1;

    public StandingQuery(Query query, long firstTick, long lastTick) {
        this(query, firstTick, lastTick, NO_VERSION);
    }

    public StandingQuery(Query query, long firstTick, long lastTick, long addedVersion) {
        this(query, firstTick, lastTick, addedVersion, NO_TIME);
    }

    public boolean covers(long tick) {
        return firstTick <= tick && tick <= lastTick;
    }
}
