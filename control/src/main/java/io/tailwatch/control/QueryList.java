package io.tailwatch.control;

import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.StandingQuery;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Queries, with what delivery asks of each in every tick in arrays. A query becomes an object only when it is read. Immutable. */
public final class QueryList extends AbstractList<StandingQuery> implements RandomAccess {
    private static final int ID = 0;
    private static final int FIRST_TICK = 1;
    private static final int LAST_TICK = 2;
    private static final int K = 3;
    private static final int RIDER = 4;
    private static final int FIELDS = 5;

    private final long[] rows;
    private final QueryNames[] names;
    private final IntFunction<StandingQuery> whole;

    private QueryList(int size, IntFunction<StandingQuery> whole) {
        rows = new long[FIELDS * size];
        names = new QueryNames[size];
        this.whole = whole;
    }

    public static QueryList of(List<StandingQuery> queries) {
        if (queries instanceof QueryList list) {
            return list;
        }
        QueryList list = new QueryList(queries.size(), queries::get);
        for (int i = 0; i < queries.size(); i++) {
            StandingQuery standing = queries.get(i);
            Query query = standing.query();
            list.set(i, query.id(), standing.firstTick(), standing.lastTick(), query.k(), query.rider(), query.names());
        }
        return list;
    }

    static QueryList of(StoredQuery[] queries, int count, Function<StoredQuery, StandingQuery> shown) {
        QueryList list = new QueryList(count, i -> shown.apply(queries[i]));
        for (int i = 0; i < count; i++) {
            StoredQuery query = queries[i];
            list.set(i, query.id(), query.firstTick(), query.lastTick(), query.k(), query.rider(), query.names());
        }
        return list;
    }

    private void set(int index, long id, long firstTick, long lastTick, int k, long rider, QueryNames itsNames) {
        rows[index * FIELDS + ID] = id;
        rows[index * FIELDS + FIRST_TICK] = firstTick;
        rows[index * FIELDS + LAST_TICK] = lastTick;
        rows[index * FIELDS + K] = k;
        rows[index * FIELDS + RIDER] = rider;
        names[index] = itsNames;
    }

    @Override
    public StandingQuery get(int index) {
        return whole.apply(Objects.checkIndex(index, size()));
    }

    @Override
    public int size() {
        return rows.length / FIELDS;
    }

    public long id(int index) {
        return rows[index * FIELDS + ID];
    }

    public long firstTick(int index) {
        return rows[index * FIELDS + FIRST_TICK];
    }

    public boolean covers(int index, long tick) {
        return firstTick(index) <= tick && tick <= rows[index * FIELDS + LAST_TICK];
    }

    public int k(int index) {
        return (int) rows[index * FIELDS + K];
    }

    public long rider(int index) {
        return rows[index * FIELDS + RIDER];
    }

    public QueryNames names(int index) {
        return names[index];
    }
}
