package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntUnaryOperator;

/** A junction's arcs in a {@link Hierarchy}, two longs each: the head and how many chains it spans, then its length. */
final class Arcs {
    static final int STRIDE = 2;

    /** The count only steers the order of contraction, so it may stop rising. */
    private static final int MAX_HOPS = 1 << 20;

    private Arcs() {}

    static void add(LongArrayList arcs, int head, int hops, long length) {
        arcs.add((long) Math.min(hops, MAX_HOPS) << 32 | head);
        arcs.add(length);
    }

    static long[] renamed(long[] arcs, IntUnaryOperator newHead) {
        LongArrayList renamed = new LongArrayList(arcs.length);
        for (int at = 0; at < arcs.length; at += STRIDE) {
            add(renamed, newHead.applyAsInt(head(arcs, at)), hops(arcs, at), length(arcs, at));
        }
        return renamed.toLongArray();
    }

    static int head(long[] arcs, int at) {
        return (int) arcs[at];
    }

    static int hops(long[] arcs, int at) {
        return (int) (arcs[at] >> 32);
    }

    static long length(long[] arcs, int at) {
        return arcs[at + 1];
    }
}
