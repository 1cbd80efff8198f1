package io.tailwatch.engine.forest;

import java.util.Arrays;

/** A number for each of one search's slots. It is mostly empty, so that a look seldom takes a second step. One thread at a time. */
final class EntryTable {
    static final int NONE = -1;

    private static final int CELLS_PER_SLOT = 4;
    private static final int LEAST_CELLS = 256;

    /** A slot above its number, or all ones. */
    private long[] cells = {};

    private int shift;
    private int mask;
    private int size;

    /** Empties it, and makes room for about so many slots. */
    void reset(int expected) {
        int length = 2 * Integer.highestOneBit(Math.max(LEAST_CELLS, CELLS_PER_SLOT * expected) - 1);
        cells = length > cells.length ? new long[length] : cells;
        Arrays.fill(cells, 0, length, NONE);
        mask = length - 1;
        shift = Integer.numberOfLeadingZeros(mask);
        size = 0;
    }

    int get(int slot) {
        return (int) cells[find(slot)];
    }

    void put(int slot, int number) {
        cells[find(slot)] = (long) slot << Integer.SIZE | Integer.toUnsignedLong(number);
        if (2 * ++size > mask) {
            grow();
        }
    }

    private int find(int slot) {
        int at = (slot * 0x9E37_79B9) >>> shift;
        // Negative for an empty cell, and 0 for the slot's own.
        while (((int) (cells[at] >> Integer.SIZE) ^ slot) > 0) {
            at = (at + 1) & mask;
        }
        return at;
    }

    private void grow() {
        long[] old = Arrays.copyOf(cells, mask + 1);
        reset(2 * size);
        for (long cell : old) {
            if (cell != NONE) {
                put((int) (cell >> Integer.SIZE), (int) cell);
            }
        }
    }
}
