package io.tailwatch.control;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.Arrays;
import java.util.List;

/**
 * One life of a query id, flattened into a single object because every server holds every one.
 *
 * @param generation orders the lives of one id
 * @param deleted its id is free again, though its own ticks are still served and the last may be yet to come
 */
record StoredQuery(
        long id,
        int generation,
        long addedVersion,
        long rider,
        byte k,
        Measure measure,
        String feed,
        long[] exclude,
        long fromTick,
        long untilTick,
        long firstTick,
        long lastTick,
        boolean deleted) {
    private static final long[] NOBODY = {};

    static StoredQuery of(
            Query query, int generation, long addedVersion, long firstTick, long lastTick, boolean deleted) {
        return new StoredQuery(
                query.id(),
                generation,
                addedVersion,
                query.rider(),
                (byte) query.k(),
                query.measure(),
                query.feed(),
                query.exclude().isEmpty()
                        ? NOBODY
                        : query.exclude().stream().mapToLong(Long::longValue).toArray(),
                query.fromTick(),
                query.untilTick(),
                firstTick,
                lastTick,
                deleted);
    }

    static StoredQuery of(QueryFile.Life life, int generation) {
        return of(life.query(), generation, life.addedVersion(), life.firstTick(), life.lastTick(), life.deleted());
    }

    QueryFile.Life life() {
        return new QueryFile.Life(query(), addedVersion, firstTick, lastTick, deleted);
    }

    /** What it adds to a table, or with a sign of -1 what it takes away. */
    QueryLoad load(long fixedThrough, int sign) {
        int standing = lastTick > fixedThrough ? sign : 0;
        return new QueryLoad(
                sign,
                standing,
                (long) standing * QueryLoad.chargedK(k, measure),
                sign * QueryLoad.extraBytesOf(feed, exclude.length),
                measure == Measure.TRAIL ? standing : 0);
    }

    /** What a table loses when it stops standing. */
    QueryLoad ending() {
        return new QueryLoad(0, -1, -QueryLoad.chargedK(k, measure), 0, measure == Measure.TRAIL ? -1 : 0);
    }

    StoredQuery deletedAfter(long tick) {
        return new StoredQuery(
                id,
                generation,
                addedVersion,
                rider,
                k,
                measure,
                feed,
                exclude,
                fromTick,
                untilTick,
                firstTick,
                Math.min(lastTick, tick),
                true);
    }

    Query query() {
        List<Long> excluded =
                exclude.length == 0 ? List.of() : Arrays.stream(exclude).boxed().toList();
        return new Query(id, rider, k, feed, excluded, fromTick, untilTick, measure);
    }

    StandingQuery standing() {
        return new StandingQuery(query(), firstTick, lastTick, addedVersion);
    }

    boolean covers(long tick) {
        return firstTick <= tick && tick <= lastTick;
    }

    boolean hasTicks() {
        return firstTick <= lastTick;
    }

    boolean hasAnEnd() {
        return lastTick != Query.FOREVER;
    }
}
