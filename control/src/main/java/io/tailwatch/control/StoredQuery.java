package io.tailwatch.control;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.StandingQuery;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One life of a query id, flattened into a single object because every server holds every one.
 *
 * @param generation orders the lives of one id
 * @param deleted its id is free again, though its own ticks are still served and the last may be yet to come
 * @param asOf as in {@link StandingQuery}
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
        boolean deleted,
        QueryNames names,
        long asOf) {
    private static final long[] NOBODY = {};

    static StoredQuery of(
            Query query, int generation, long addedVersion, long firstTick, long lastTick, boolean deleted) {
        return of(new QueryFile.Life(query, addedVersion, firstTick, lastTick, deleted), generation);
    }

    static StoredQuery of(QueryFile.Life life, int generation) {
        Query query = life.query();
        return new StoredQuery(
                query.id(),
                generation,
                life.addedVersion(),
                query.rider(),
                (byte) query.k(),
                query.measure(),
                // Each request brings a copy of its own, which would take nearly as much as the query.
                query.feed().intern(),
                query.exclude().isEmpty()
                        ? NOBODY
                        : query.exclude().stream().mapToLong(Long::longValue).toArray(),
                query.fromTick(),
                query.untilTick(),
                life.firstTick(),
                life.lastTick(),
                life.deleted(),
                query.names(),
                life.asOf());
    }

    QueryFile.Life life() {
        return new QueryFile.Life(query(), addedVersion, firstTick, lastTick, deleted, asOf);
    }

    /** What it adds to a table, or with a sign of -1 what it takes away. */
    QueryLoad load(long fixedThrough, int sign) {
        int standing = lastTick > fixedThrough ? sign : 0;
        return new QueryLoad(
                sign,
                standing,
                (long) standing * QueryLoad.chargedK(k, measure),
                sign * QueryLoad.extraBytesOf(feed, exclude.length, names),
                measure == Measure.TRAIL ? standing : 0,
                (long) standing * exclude.length);
    }

    /** What a table loses when it stops standing. */
    QueryLoad ending() {
        return new QueryLoad(
                0, -1, -QueryLoad.chargedK(k, measure), 0, measure == Measure.TRAIL ? -1 : 0, -exclude.length);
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
                true,
                names,
                asOf);
    }

    StoredQuery startingAt(long tick) {
        return of(new QueryFile.Life(query(), addedVersion, tick, lastTick, deleted, asOf), generation);
    }

    /** As a newer start with the same body leaves it: with that time, and with any names that it lacked. */
    StoredQuery restated(QueryNames stated, long time) {
        var all = new QueryNames(
                names.query() == null ? stated.query() : names.query(),
                names.rider() == null ? stated.rider() : names.rider(),
                Stream.concat(names.exclude().stream(), stated.exclude().stream())
                        .distinct()
                        .toList());
        Query named = numbered().named(all.isEmpty() ? QueryNames.NONE : all);
        return of(new QueryFile.Life(named, addedVersion, firstTick, lastTick, deleted, time), generation);
    }

    /** A name and its number mean the same, but two names with one number do not. */
    boolean hasBodyOf(Query other) {
        if (!numbered().equals(other.named(QueryNames.NONE))) {
            return false;
        }
        QueryNames stated = other.names();
        return !clash(names.query(), stated.query())
                && !clash(names.rider(), stated.rider())
                && (names.exclude().equals(stated.exclude())
                        || names.exclude().stream()
                                .noneMatch(own -> stated.exclude().stream().anyMatch(name -> clash(own, name))));
    }

    private static boolean clash(@Nullable String name, @Nullable String other) {
        return name != null && other != null && !name.equals(other) && Names.number(name) == Names.number(other);
    }

    Query query() {
        return with(names);
    }

    /** Without its names, as the regions know it. */
    Query numbered() {
        return with(QueryNames.NONE);
    }

    private Query with(QueryNames itsNames) {
        List<Long> excluded =
                exclude.length == 0 ? List.of() : Arrays.stream(exclude).boxed().toList();
        return new Query(id, rider, k, feed, excluded, fromTick, untilTick, measure, itsNames);
    }

    StandingQuery standing() {
        return new StandingQuery(query(), firstTick, lastTick, addedVersion, asOf);
    }

    /** Manual clock: whether the first close may bring it forward. */
    boolean followsTheDate() {
        return fromTick == Query.AT_ONCE && !deleted;
    }

    /** No client is told a first tick that may change. */
    long firstTickToTell(ClusterState state) {
        return followsTheDate() && state.mayBeAWrongDate(firstTick) ? StandingQuery.UNSETTLED : firstTick;
    }

    boolean standsAfter(long tick) {
        return lastTick > tick && !deleted;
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
