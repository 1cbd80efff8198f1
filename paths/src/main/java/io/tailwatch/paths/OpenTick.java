package io.tailwatch.paths;

import io.tailwatch.roads.Point;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * A tick that still takes positions, as a list in the order in which they were saved. Vehicles come in random order, so
 * adding to a list spares the cache miss that a column would cost.
 */
final class OpenTick {
    private static final int CHUNK = 512;

    /** Chunks are used again, since they live just long enough for the garbage collector to copy them. */
    static final class Spares {
        private final ArrayDeque<int[]> slots = new ArrayDeque<>();
        private final ArrayDeque<long[]> points = new ArrayDeque<>();

        /** Leaves room for at most this many positions. */
        void trim(int positions) {
            for (ArrayDeque<?> chunks : List.of(slots, points)) {
                while (chunks.size() > Math.ceilDiv(positions, CHUNK)) {
                    chunks.pop();
                }
            }
        }
    }

    private final Spares spares;
    private final List<int[]> slots = new ArrayList<>();
    private final List<long[]> points = new ArrayList<>();
    private long[] present = {};

    private int greatestEdge;
    private int greatestOffset;

    private int size;

    /** By slot, in chunks, the place in the list of the first {@link #indexed} positions. Only repeats need it. */
    private int[][] places = {};

    private int indexed;

    OpenTick(Spares spares) {
        this.spares = spares;
    }

    /**
     * Stores the points from index {@code from} on, and gives the index of the first that it cannot: one that is invalid,
     * or whose slot has a point already.
     */
    int claim(int[] newSlots, long[] newPoints, int from, int count) {
        long[] bits = present;
        int edge = greatestEdge;
        int offset = greatestOffset;
        int end = from;
        for (; end < count; end++) {
            int slot = newSlots[end];
            if ((slot | newPoints[end]) < 0) {
                break;
            }
            if (slot >>> 6 >= bits.length) {
                bits = Arrays.copyOf(bits, (slot >>> 6) + bits.length / 4 + 1);
            }
            if ((bits[slot >>> 6] & (1L << slot)) != 0) {
                break;
            }
            bits[slot >>> 6] |= 1L << slot;
            edge = Math.max(edge, Point.edge(newPoints[end]));
            offset = Math.max(offset, Point.offset(newPoints[end]));
        }
        present = bits;
        greatestEdge = edge;
        greatestOffset = offset;
        append(newSlots, newPoints, from, end);
        return end;
    }

    private void append(int[] newSlots, long[] newPoints, int from, int to) {
        for (int next = from; next < to; ) {
            if (size % CHUNK == 0) {
                slots.add(spares.slots.isEmpty() ? new int[CHUNK] : spares.slots.pop());
                points.add(spares.points.isEmpty() ? new long[CHUNK] : spares.points.pop());
            }
            int length = Math.min(to - next, CHUNK - size % CHUNK);
            System.arraycopy(newSlots, next, slots.getLast(), size % CHUNK, length);
            System.arraycopy(newPoints, next, points.getLast(), size % CHUNK, length);
            size += length;
            next += length;
        }
    }

    boolean has(int slot) {
        return slot >>> 6 < present.length && (present[slot >>> 6] & (1L << slot)) != 0;
    }

    /** The point of a slot that {@link #has} one. */
    long point(int slot) {
        for (; indexed < size; indexed++) {
            int next = slotAt(indexed);
            placesAround(next)[next % CHUNK] = indexed;
        }
        int place = places[slot / CHUNK][slot % CHUNK];
        return points.get(place / CHUNK)[place % CHUNK];
    }

    void addSlotsTo(BitSet set) {
        set.or(BitSet.valueOf(present));
    }

    /** The positions so far. */
    Column pack() {
        Column column = new Column(BitSet.valueOf(present), PointCode.covering(greatestEdge, greatestOffset));
        for (int chunk = 0; chunk < slots.size(); chunk++) {
            column.fill(slots.get(chunk), points.get(chunk), Math.min(CHUNK, size - chunk * CHUNK));
        }
        return column;
    }

    void release() {
        points.forEach(spares.points::push);
        slots.forEach(spares.slots::push);
    }

    int size() {
        return size;
    }

    private int slotAt(int place) {
        return slots.get(place / CHUNK)[place % CHUNK];
    }

    private int[] placesAround(int slot) {
        if (slot / CHUNK >= places.length) {
            places = Arrays.copyOf(places, present.length * Long.SIZE / CHUNK + 1);
        }
        if (places[slot / CHUNK] == null) {
            places[slot / CHUNK] = new int[CHUNK];
        }
        return places[slot / CHUNK];
    }
}
