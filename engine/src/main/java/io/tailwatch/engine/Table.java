package io.tailwatch.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Rows of longs that take four bytes each until one of them needs more, which on a city's roads none does. */
final class Table {
    private final int rows;
    private int columns;
    private int[] low = {};
    private int @Nullable [] high;

    Table(int rows) {
        this.rows = rows;
    }

    int columns() {
        return columns;
    }

    long get(int row, int column) {
        int cell = row * columns + column;
        long value = Integer.toUnsignedLong(low[cell]);
        return high == null ? value : (long) high[cell] << 32 | value;
    }

    /** Reads the first, middle and last of a row's cells in use. Safe while another thread resizes the table. */
    long touch(int row, int used) {
        int[] cells = low;
        int first = row * columns;
        int last = first + used - 1;
        return used > 0 && last < cells.length ? (long) cells[first] + cells[first + used / 2] + cells[last] : 0;
    }

    void set(int row, int column, long value) {
        int cell = row * columns + column;
        low[cell] = (int) value;
        if (high == null && value >>> 32 != 0) {
            high = new int[low.length];
        }
        if (high != null) {
            high[cell] = (int) (value >>> 32);
        }
    }

    void add(int row, int column, long change) {
        set(row, column, get(row, column) + change);
    }

    /** Moves a row's cells from the listed columns to the first ones. */
    void gather(int row, int[] listed, int from, int count, long[] scratch) {
        for (int i = 0; i < count; i++) {
            scratch[i] = get(row, listed[from + i]);
        }
        for (int i = 0; i < count; i++) {
            set(row, i, scratch[i]);
        }
    }

    void clear(int fromRow, int toRow) {
        Arrays.fill(low, fromRow * columns, toRow * columns, 0);
        if (high != null) {
            Arrays.fill(high, fromRow * columns, toRow * columns, 0);
        }
    }

    /** Changes the width, keeping the first {@code kept} columns. */
    void resize(int newColumns, int kept) {
        low = resized(low, newColumns, kept);
        high = high == null ? null : resized(high, newColumns, kept);
        columns = newColumns;
    }

    private int[] resized(int[] cells, int newColumns, int kept) {
        int[] resized = new int[rows * newColumns];
        for (int row = 0; row < rows; row++) {
            System.arraycopy(cells, row * columns, resized, row * newColumns, kept);
        }
        return resized;
    }
}
