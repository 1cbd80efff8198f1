package io.tailwatch.model;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A start or an end of a query, with its caller's own time for it. The cluster orders an id's changes by that time, so
 * they may arrive in any order and any number of times.
 *
 * @param name the id's, if it is not a plain number
 * @param asOf Unix nanoseconds
 * @param query the one to start, or null for an end
 * @param sequence null if the caller has only its time
 */
public record Change(
        long id,
        @Nullable String name,
        String feed,
        long asOf,
        @Nullable Query query,
        @Nullable Sequence sequence) {
    public Change(long id, @Nullable String name, String feed, long asOf, @Nullable Query query) {
        this(id, name, feed, asOf, query, null);
    }

    public static Change start(Query query, Instant asOf) {
        return new Change(query.id(), query.names().query(), query.feed(), AsOf.of(asOf), query);
    }

    /** The id is a name or a plain number. A query of another feed is left alone. */
    public static Change end(String id, String feed, Instant asOf) {
        return new Change(Names.number(id), Names.nameOf(id), feed, AsOf.of(asOf), null);
    }

    public static Change end(long id, String feed, Instant asOf) {
        return new Change(id, null, feed, AsOf.of(asOf), null);
    }

    public Change at(@Nullable Sequence inQueue) {
        return new Change(id, name, feed, asOf, query, inQueue);
    }

    public boolean isEnd() {
        return query == null;
    }
}
