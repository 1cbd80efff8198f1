package io.tailwatch.roads.distance;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;

/** The distances that a {@link Field} has found: a row for each junction, with a column for each source. */
public final class FieldMemory {
    static final int NO_ROW = -1;

    /** Room for a vector to be read or written from the last row on. */
    private static final int PADDING = 64;

    /** The junctions at the ends of a path's chains, by handle. */
    final IntArrayList sources = new IntArrayList();

    int[] cells = {};

    /** By handle, or by the complement of the rank for a hub that stands for its full label. A row is its first cell. */
    private final Int2IntOpenHashMap rows = new Int2IntOpenHashMap(0);

    public FieldMemory() {
        rows.defaultReturnValue(NO_ROW);
    }

    int rowOf(int junction) {
        return rows.get(junction);
    }

    int addRow(int junction) {
        int row = size();
        rows.put(junction, row);
        cells = IntArrays.grow(cells, size() + PADDING);
        return row;
    }

    /** The cells in use. */
    int size() {
        return rows.size() * sources.size();
    }

    /** Keeps about as much room as was in use. */
    void dropRows() {
        int count = rows.size();
        cells = cells.length > 4 * (size() + PADDING) ? new int[0] : cells;
        rows.clear();
        rows.trim(2 * count);
    }

    public long bytes() {
        return (cells.length + 4L * rows.size()) * Integer.BYTES;
    }
}
