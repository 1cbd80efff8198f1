package io.tailwatch.engine.forest;

import io.tailwatch.roads.distance.Field;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * What a search before the close leaves for after it: the rider's parts, the places where it may be next, and for each of those a
 * guard and the paths whose predicted score is at most that, best first. A predicted score is the sum over the ticks that stay
 * in the window, and the distance from the place to the path's newest point.
 */
final class Shortlist {
    /** A rider with more paths under a guard is searched after the close. */
    static final int MOST_ENTRIES = Field.BATCH;

    // The cells start with the places.
    static final int POINT = 0;
    static final int GUARD = 1;

    /** Where the place's part starts among the {@link #parts}. */
    static final int PART = 2;

    static final int FIRST_ENTRY = 3;
    static final int END = 4;
    static final int PLACE = 5;

    // The entries follow. Each starts with its predicted score and its slot, as SlotKeys pack them.
    static final int KEY = 0;

    /** The sum over the ticks that stay in the window. */
    static final int SUM = 1;

    static final int LAST_POINT = 2;
    static final int VEHICLE = 3;
    static final int HINT = 4;
    static final int ENTRY = HINT + Field.HINT;

    /** The {@link Forest#version} that it was made from. */
    long version = ForestCursor.UNKNOWN;

    int places;
    long[] cells = LongArrays.EMPTY_ARRAY;
    int[] parts = IntArrays.EMPTY_ARRAY;
    int partsEnd;
    int slack;

    /** Makes room for so many places and entries, and keeps the rider's parts. */
    void start(RiderParts rider, int placeCount, int entries) {
        places = placeCount;
        int length = placeCount * PLACE + entries * ENTRY;
        if (length > cells.length || length < cells.length / 4) {
            cells = new long[length + length / 4];
        }
        partsEnd = rider.end;
        parts = IntArrays.grow(parts, partsEnd);
        System.arraycopy(rider.parts, 0, parts, 0, partsEnd);
        slack = rider.slack;
    }

    long bytes() {
        return (long) Long.BYTES * cells.length + (long) Integer.BYTES * parts.length;
    }

    /** See {@link Prefetch}. */
    long touch() {
        long[] seen = cells;
        int[] seenParts = parts;
        return seen.length == 0 || seenParts.length == 0 ? 0 : seen[0] + seenParts[0];
    }
}
