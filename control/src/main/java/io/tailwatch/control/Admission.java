package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Query;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Refuses, as {@code TOO_MANY}, the queries and rows that a server has no memory for. */
final class Admission {
    /** For the entries of releases up to 0.6.0. */
    static final int FORMER_MOST_IDS = 2_000_000;

    /** All queries of an id go into one entry of a standby's log. Part of the log's format. */
    private static final long MOST_BYTES_OF_AN_ID = 6 << 20;

    /** For the same reason. */
    private static final int MOST_ROWS_OF_AN_ID = 256;

    private Admission() {}

    static void requireRoom(Draft draft, Collection<Query> fresh, long nowTick, @Nullable QueryLimit limit) {
        QueryTable table = draft.queries.fixing(nowTick);
        if ((limit == null || limit.limitsIds()) && table.ids() + fresh.size() > FORMER_MOST_IDS) {
            throw full("the query table is full: it holds %d queries, counting those that ended in the last %d ticks"
                    .formatted(FORMER_MOST_IDS, draft.queriesKeptTicks()));
        }
        QueryLoad load = table.load().plusBytes(draft.rows.bytes());
        QueryLoad more = fresh.stream().map(QueryLoad::of).reduce(QueryLoad.NONE, QueryLoad::plus);
        if (limit != null && !limit.holds(load.plus(more))) {
            long room = limit.roomForMoreLike(more, load);
            long rowsPercent = 100 * draft.rows.bytes() / Math.max(1, limit.bytesOf(load));
            throw full(("the memory for queries and their results is full: %d queries stand, whose k adds up to %d, and"
                                    + " there is room for %d more like these; end some, lower k, or add servers")
                            .formatted(load.standing(), load.sumOfK(), room)
                    + (rowsPercent == 0 ? "" : ". The ids of the last hour take %d%% of it".formatted(rowsPercent)));
        }
        if (limit != null && limit.ofRider() != null) {
            requireRoomOfRiders(table.riderLoads(), fresh, limit.ofRider());
        }
        if (draft.rows.areKept()) {
            fresh.forEach(query -> requireRoomInId(draft, query.id()));
        }
    }

    private static void requireRoomOfRiders(RiderLoads loads, Collection<Query> fresh, QueryLimit.OfRider limit) {
        var added = new Long2LongOpenHashMap(fresh.size());
        for (Query query : fresh) {
            long bytes = limit.cost().of(QueryLoad.of(query));
            if (loads.costOf(query.rider(), limit.cost()) + added.addTo(query.rider(), bytes) + bytes
                    > limit.maxBytes()) {
                throw full(
                        ("the memory for the queries of rider %d is full: one server answers them all, and has room for"
                                        + " about %d like this; end some, lower k, or raise -Xmx in TAILWATCH_JAVA_OPTS")
                                .formatted(query.rider(), limit.maxBytes() / bytes));
            }
        }
    }

    private static void requireRoomInId(Draft draft, long id) {
        if (draft.bytesOf(id) > MOST_BYTES_OF_AN_ID) {
            throw full("the id %d has had too many queries lately; use another".formatted(id));
        }
    }

    /** Rows have a little more room than queries, so that a start which was turned away can still be ended. */
    static void requireRoomForRow(Draft draft, long id, @Nullable QueryLimit limit) {
        if (limit != null && !limit.hasRoomForRows(draft.load())) {
            throw full("the memory for queries is full, and an id must be remembered for an hour; add servers");
        }
        if (draft.rows.ids().of(id).size() >= MOST_ROWS_OF_AN_ID) {
            throw full("the id %d has been used in too many feeds lately; use another".formatted(id));
        }
    }

    private static ChangeException full(String message) {
        return new ChangeException(Kind.TOO_MANY, message);
    }
}
