package io.tailwatch.control;

import io.tailwatch.model.Query;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The queries that cover a tick, by rider. Immutable. */
public final class QuerySet {
    /** The queries of many ticks. Immutable, and of two of one class the later knows what the earlier did. */
    public interface History {
        List<Query> ofRider(long rider, long tick);

        /** A rider may come more than once. */
        void forEachRider(long tick, LongConsumer riders);

        /** Visits at least those whose queries differ between a tick and a later one. False if it no longer knows. */
        boolean forEachRiderChanged(long fromTick, long toTick, LongConsumer riders);
    }

    private record Listed(Long2ObjectMap<List<Query>> byRider) implements History {
        static Listed of(List<Query> queries) {
            Long2ObjectMap<List<Query>> byRider = new Long2ObjectOpenHashMap<>(queries.size());
            for (Query query : queries) {
                byRider.computeIfAbsent(query.rider(), _ -> new ArrayList<>(1)).add(query);
            }
            return new Listed(byRider);
        }

        @Override
        public List<Query> ofRider(long rider, long tick) {
            return byRider.getOrDefault(rider, List.of());
        }

        @Override
        public void forEachRider(long tick, LongConsumer riders) {
            byRider.keySet().forEach(riders);
        }

        @Override
        public boolean forEachRiderChanged(long fromTick, long toTick, LongConsumer riders) {
            return false;
        }
    }

    public static final QuerySet EMPTY = new QuerySet(List.of());

    private final History history;
    private final long tick;

    public QuerySet(List<Query> queries) {
        this(Listed.of(queries), 0);
    }

    public QuerySet(History history, long tick) {
        this.history = history;
        this.tick = tick;
    }

    public boolean hasRider(long vehicle) {
        return !ofRider(vehicle).isEmpty();
    }

    public List<Query> ofRider(long vehicle) {
        return history.ofRider(vehicle, tick);
    }

    /** At least the riders whose queries are not the same in both. Between ticks of one history, about only those. */
    public LongSet ridersChangedSince(QuerySet other) {
        LongSet riders = new LongLinkedOpenHashSet();
        if (equals(other)) {
            return riders;
        }
        // Only the history of the later tick is sure to be from after both were fixed.
        QuerySet earlier = other.tick <= tick ? other : this;
        QuerySet later = other.tick <= tick ? this : other;
        if (history.getClass() != other.history.getClass()
                || !later.history.forEachRiderChanged(earlier.tick, later.tick, riders::add)) {
            history.forEachRider(tick, riders::add);
            other.history.forEachRider(other.tick, riders::add);
        }
        return riders;
    }
}
