package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** The distances that a {@link Field} has found: a row for each junction, with a column for each source. */
public final class FieldMemory {
    static final int NO_ROW = -1;

    private static final int INTS_PER_LINE = 16;

    /** The junctions at the ends of a path's chains, by handle. */
    final IntArrayList sources = new IntArrayList();

    int[] cells = {};

    /** By handle, or by the complement of the rank for a hub that stands for its full label. A row is its first cell. */
    private final Rows rows = new Rows();

    @SuppressWarnings("serial")
    private static final class Rows extends Int2IntOpenHashMap {
        Rows() {
            super(0);
            defaultReturnValue(NO_ROW);
        }

        int room() {
            return key.length;
        }

        int touch() {
            return sumLines(key, key.length) + sumLines(value, value.length);
        }
    }

    /** Reads all of it in order, which is several times quicker than as it is needed. The caller must use the result. */
    int touch() {
        return rows.touch() + sumLines(cells, size());
    }

    private static int sumLines(int[] words, int count) {
        int sum = 0;
        for (int at = 0; at < count; at += INTS_PER_LINE) {
            sum += words[at];
        }
        return sum;
    }

    int rowOf(int junction) {
        return rows.get(junction);
    }

    int addRow(int junction) {
        int row = size();
        rows.put(junction, row);
        cells = IntArrays.grow(cells, size());
        return row;
    }

    /** About how much heap it holds beyond an empty one. */
    public long bytes() {
        return (long) Integer.BYTES * (cells.length + 2L * rows.room());
    }

    /** The cells in use. */
    int size() {
        return rows.size() * sources.size();
    }

    /** Keeps about as much room as was in use. */
    void dropRows() {
        int count = rows.size();
        cells = cells.length > 4 * size() ? new int[0] : cells;
        rows.clear();
        rows.trim(2 * count);
    }
}
