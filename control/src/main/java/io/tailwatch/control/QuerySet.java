package io.tailwatch.control;

import io.tailwatch.model.Query;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** The queries that cover a tick, by rider. Immutable. */
public final class QuerySet {
    /** The tick of a set that is no part of the cluster's history. */
    private static final long NO_TICK = -1;

    public static final QuerySet EMPTY = new QuerySet(List.of());

    private final QueryTable table;
    private final long tick;

    /** Their ids must differ. */
    public QuerySet(List<Query> queries) {
        this(
                new QueryTable(queries.stream()
                        .map(query -> StoredQuery.of(query, 0, 0, NO_TICK, Query.FOREVER, false))
                        .toList()),
                NO_TICK);
    }

    /** For a benchmark: by tick, those of the queries that cover it. One set then follows another as cheaply as in a cluster. */
    public static LongFunction<QuerySet> byTick(List<Query> queries) {
        QueryTable table = new QueryTable(queries.stream()
                .map(query -> StoredQuery.of(query, 0, 0, query.fromTick(), query.untilTick(), false))
                .toList());
        return tick -> new QuerySet(table, tick);
    }

    QuerySet(QueryTable table, long tick) {
        this.table = table;
        this.tick = tick;
    }

    public boolean hasRider(long vehicle) {
        return table.hasRider(vehicle, tick);
    }

    public List<Query> ofRider(long vehicle) {
        return table.ofRider(vehicle, tick);
    }

    /** At least the riders whose queries are not the same in both. Between ticks of one cluster, about only those. Some may come twice. */
    public long[] ridersChangedSince(QuerySet other) {
        LongArrayList riders = new LongArrayList();
        if (equals(other)) {
            return riders.toLongArray();
        }
        // Only the table of the later tick is sure to be from after both were fixed.
        QuerySet earlier = other.tick <= tick ? other : this;
        QuerySet later = other.tick <= tick ? this : other;
        if (earlier.tick == NO_TICK || !later.table.forEachRiderChanged(earlier.tick, later.tick, riders::add)) {
            table.forEachRider(tick, riders::add);
            other.table.forEachRider(other.tick, riders::add);
        }
        return riders.toLongArray();
    }
}
