package io.tailwatch.region.results;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The queries whose results are collected together. Each has a place, which counts up from 0. */
public final class WantedQueries {
    static final int NO_PLACE = -1;

    private final LongArrayList ids;

    /** A hash table with linear probing. An id is beside its place + 1, so that a lookup reads one cache line. */
    private long[] table;

    public WantedQueries(int expected) {
        ids = new LongArrayList(expected);
        table = new long[2 * HashCommon.arraySize(expected + 1, 0.5f)];
    }

    /** Gives the query's place, which is new unless it was added before. Only until collecting begins. */
    public int add(long id) {
        int at = find(id);
        if (table[at + 1] != 0) {
            return (int) table[at + 1] - 1;
        }
        ids.add(id);
        enter(ids.size() - 1);
        if (4 * ids.size() > table.length) {
            table = new long[2 * table.length];
            for (int place = 0; place < ids.size(); place++) {
                enter(place);
            }
        }
        return ids.size() - 1;
    }

    /** The same for several. The first loop has no branch, so their cache misses overlap. */
    public int[] addAll(long[] several) {
        int[] places = new int[several.length];
        for (int i = 0; i < places.length; i++) {
            places[i] = (int) table[homeOf(several[i]) + 1];
        }
        for (int i = 0; i < places.length; i++) {
            places[i] = add(several[i]);
        }
        return places;
    }

    private void enter(int place) {
        int at = find(idAt(place));
        table[at] = idAt(place);
        table[at + 1] = place + 1L;
    }

    /** Where the id is, or would be put. */
    private int find(long id) {
        int at = homeOf(id);
        while (table[at + 1] != 0 && table[at] != id) {
            at = (at + 2) & (table.length - 1);
        }
        return at;
    }

    private int homeOf(long id) {
        return (int) HashCommon.mix(id) << 1 & (table.length - 1);
    }

    public int size() {
        return ids.size();
    }

    public long idAt(int place) {
        return ids.getLong(place);
    }

    int placeOf(long id) {
        return (int) table[find(id) + 1] - 1;
    }

    /** The same for several. The first loop has no branch, so their cache misses overlap. */
    void placesOf(long[] several, int count, int[] places) {
        for (int i = 0; i < count; i++) {
            places[i] = (int) table[homeOf(several[i]) + 1];
        }
        for (int i = 0; i < count; i++) {
            places[i] = places[i] == 0 ? NO_PLACE : placeOf(several[i]);
        }
    }
}
