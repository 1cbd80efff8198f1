package io.tailwatch.region.results;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The queries whose results are collected together. Each has a place, which counts up from 0. */
public final class WantedQueries {
    static final int NO_PLACE = -1;

    private final LongArrayList ids;
    private final Long2IntOpenHashMap places;

    public WantedQueries(int expected) {
        ids = new LongArrayList(expected);
        places = new Long2IntOpenHashMap(expected);
        places.defaultReturnValue(NO_PLACE);
    }

    /** Gives the query's place, which is new unless it was added before. Only until collecting begins. */
    public int add(long id) {
        int place = places.putIfAbsent(id, ids.size());
        if (place != NO_PLACE) {
            return place;
        }
        ids.add(id);
        return ids.size() - 1;
    }

    public int size() {
        return ids.size();
    }

    public long idAt(int place) {
        return ids.getLong(place);
    }

    int placeOf(long id) {
        return places.get(id);
    }
}
