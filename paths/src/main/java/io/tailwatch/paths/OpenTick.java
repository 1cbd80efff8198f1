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
    private int[] lastSlots = {};
    private long[] lastPoints = {};
    private int greatestEdge;
    private int greatestOffset;
    private int size;

    /** By slot, in chunks, the place in the list of the first {@link #indexed} positions. Only repeats need it. */
    private int[][] places = {};

    private int indexed;

    OpenTick(Spares spares) {
        this.spares = spares;
    }

    /** Stores the point unless the slot has one, and says whether it did. */
    boolean claim(int slot, long point) {
        if (slot >>> 6 >= present.length) {
            present = Arrays.copyOf(present, (slot >>> 6) + present.length / 4 + 1);
        }
        if ((present[slot >>> 6] & (1L << slot)) != 0) {
            return false;
        }
        present[slot >>> 6] |= 1L << slot;
        int at = size++ & (CHUNK - 1);
        if (at == 0) {
            lastSlots = spares.slots.isEmpty() ? new int[CHUNK] : spares.slots.pop();
            lastPoints = spares.points.isEmpty() ? new long[CHUNK] : spares.points.pop();
            slots.add(lastSlots);
            points.add(lastPoints);
        }
        lastSlots[at] = slot;
        lastPoints[at] = point;
        greatestEdge = Math.max(greatestEdge, Point.edge(point));
        greatestOffset = Math.max(greatestOffset, Point.offset(point));
        return true;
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
