package io.tailwatch.control;

import io.tailwatch.model.AsOf;
import io.tailwatch.model.Change;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Queries and ordered changes as tests state them. Times are in seconds. */
final class Rides {
    static final String FEED = "rides";

    private Rides() {}

    static Query query(String id, String rider, String feed) {
        Query named = Query.of(id, rider, 3);
        return new Query(
                named.id(),
                named.rider(),
                3,
                feed,
                List.of(),
                Query.AT_ONCE,
                Query.FOREVER,
                named.measure(),
                named.names());
    }

    static Change start(String id, String rider, long second) {
        return start(query(id, rider, FEED), second);
    }

    static Change start(Query query, long second) {
        return Change.start(query, Instant.ofEpochSecond(second));
    }

    static Change end(String id, long second) {
        return Change.end(id, FEED, Instant.ofEpochSecond(second));
    }

    static long nanos(long second) {
        return AsOf.of(Instant.ofEpochSecond(second));
    }

    static Optional<StandingQuery> standing(AppliedLog log, long id) {
        return log.lives(id).stream()
                .filter(life -> life.lastTick() > log.state.clusterState().fixedThrough())
                .findFirst();
    }
}
