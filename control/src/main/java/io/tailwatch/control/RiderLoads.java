package io.tailwatch.control;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * What each rider's queries amount to at most, as a count-min sketch. Counting them would cost a pass over a crowded rider's queries for
 * each that it gains. Immutable, and its hashes are part of the log's format.
 */
final class RiderLoads {
    private static final int LEVELS = 3;
    private static final int BITS_A_LEVEL = 4;
    private static final int FAN = 1 << BITS_A_LEVEL;
    private static final int HASHES = 2;

    static final RiderLoads EMPTY = new RiderLoads(emptyNode(LEVELS));

    /** A trie, with a {@link QueryLoad} at each leaf. */
    private final Object root;

    private RiderLoads(Object root) {
        this.root = root;
    }

    private static Object emptyNode(int levels) {
        if (levels == 0) {
            return QueryLoad.NONE;
        }
        Object[] children = new Object[FAN];
        Arrays.fill(children, emptyNode(levels - 1));
        return children;
    }

    RiderLoads plus(long rider, QueryLoad change) {
        if (change.standing() == 0) {
            return this;
        }
        Object next = root;
        for (int hash = 0; hash < HASHES; hash++) {
            next = plus(next, leafOf(rider, hash), change);
        }
        return new RiderLoads(next);
    }

    private static Object plus(Object node, long leaf, QueryLoad change) {
        if (node instanceof QueryLoad load) {
            return load.plus(change);
        }
        Object[] children = ((Object[]) node).clone();
        children[(int) (leaf % FAN)] = plus(children[(int) (leaf % FAN)], leaf / FAN, change);
        return children;
    }

    long costOf(long rider, QueryCost cost) {
        long least = Long.MAX_VALUE;
        for (int hash = 0; hash < HASHES; hash++) {
            Object node = root;
            for (long leaf = leafOf(rider, hash); node instanceof Object[] children; leaf /= FAN) {
                node = children[(int) (leaf % FAN)];
            }
            least = Math.min(least, cost.of((QueryLoad) node));
        }
        return least;
    }

    /** Each hash has its own part of the leaves. */
    private static long leafOf(long rider, int hash) {
        return (HashCommon.murmurHash3(rider) >>> (Integer.SIZE * hash) & 0xFFFF) * HASHES + hash;
    }
}
