package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Far distances that were measured lately. A pair of paths needs the same few for many ticks, each time on any thread, so all threads
 * share them. One long holds a distance, and all of its two junctions' names that its place does not give.
 */
final class FarMemory {
    private static final int MOST_PLACE_BITS = 18;

    private final AtomicLongArray known;
    private final int nameBits;
    private final int placeBits;
    private final int distanceBits;

    /** For names under this, which is at most 2^26. */
    FarMemory(int nameLimit) {
        nameBits = Integer.SIZE - Integer.numberOfLeadingZeros(nameLimit - 1);
        placeBits = Math.min(nameBits, MOST_PLACE_BITS);
        distanceBits = Long.SIZE - 2 * nameBits + placeBits;
        known = new AtomicLongArray(1 << placeBits);
    }

    /** The distance, or a negative number. */
    long get(int from, int to) {
        long entry = known.getOpaque(place(from, to)) ^ tag(from, to);
        return entry >>> distanceBits == 0 ? entry - 1 : -1;
    }

    void put(int from, int to, long distance) {
        if ((distance + 1) >>> distanceBits == 0) {
            known.setOpaque(place(from, to), tag(from, to) | (distance + 1));
        }
    }

    /** Neighbours have close names, and so share a cache line. */
    private int place(int from, int to) {
        return (HashCommon.mix(from) + to) & ((1 << placeBits) - 1);
    }

    private long tag(int from, int to) {
        return ((long) (to >>> placeBits) << nameBits | from) << distanceBits;
    }
}
