package io.tailwatch.model;

/**
 * An acknowledged query and the ticks, both inclusive, that it gets results for.
 *
 * @param addedVersion tells it from the other queries that have its id, before or after it
 */
public record StandingQuery(Query query, long firstTick, long lastTick, long addedVersion) {
    /** The added version of a query from a release before 0.4.0, or from no cluster. */
    public static final long NO_VERSION = 0;

    public StandingQuery(Query query, long firstTick, long lastTick) {
        this(query, firstTick, lastTick, NO_VERSION);
    }

    public boolean covers(long tick) {
        return firstTick <= tick && tick <= lastTick;
    }
}
