package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * One source's distance to each of its hubs, by rank. Most hubs in any label have the first few ranks and get an
 * array. The rest are hashed: an array over all ranks would cost a cache miss for each of them.
 */
final class Hubs {
    static final int TOP = 4096;

    /** Far above the usual count, so that a probe for an absent hub ends at once. */
    private static final int EXPECTED_OTHERS = 512;

    private final Reached top = new Reached(TOP);
    private final Int2LongOpenHashMap others = new Int2LongOpenHashMap(EXPECTED_OTHERS);

    Hubs() {
        others.defaultReturnValue(Envelopes.UNREACHED);
    }

    long get(int rank) {
        return rank < TOP ? top.get(rank) : others.get(rank);
    }

    /** Whether this was an improvement. */
    boolean lower(int rank, long distance) {
        if (rank < TOP) {
            return top.lower(rank, distance);
        }
        if (distance >= others.get(rank)) {
            return false;
        }
        others.put(rank, distance);
        return true;
    }

    int[] sortedRanks() {
        IntArrayList ranks = IntArrayList.wrap(top.nodes());
        ranks.addAll(others.keySet());
        ranks.unstableSort(null);
        return ranks.toIntArray();
    }

    void clear() {
        top.clear();
        others.clear();
    }
}
