package io.tailwatch.engine;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The exact sums of the key's blocks that have been measured between one rider and some paths. An epoch's key has all but
 * one block of the key before, so a block is measured once and serves for as long as it is in the key.
 */
final class BlockSums {
    static final int UNKNOWN = -1;
    static final int NO_ROW = -1;

    /** Holds a rider to about 160 kB. Further paths are measured as if for the first time. */
    private static final int MOST_ROWS = 4096;

    private final Int2IntOpenHashMap rows = new Int2IntOpenHashMap(0);

    /** A row is its slot, complemented until it is used in this generation, and then the blocks, oldest first. */
    private final IntArrayList cells = new IntArrayList();

    private final int blocks;

    BlockSums(int blocks) {
        this.blocks = blocks;
        rows.defaultReturnValue(NO_ROW);
    }

    /** For a slot that is held. */
    int rowOf(int slot) {
        int row = rows.get(slot);
        if (row != NO_ROW) {
            cells.set(row, slot);
        }
        return row;
    }

    /** A row with no block known, if there is room for one. */
    int add(int slot) {
        if (rows.size() == MOST_ROWS) {
            return NO_ROW;
        }
        int row = cells.size();
        rows.put(slot, row);
        cells.add(slot);
        for (int block = 0; block < blocks; block++) {
            cells.add(UNKNOWN);
        }
        return row;
    }

    int sum(int row, int block) {
        return row == NO_ROW ? UNKNOWN : cells.getInt(row + 1 + block);
    }

    void set(int row, int block, long sum) {
        if (row != NO_ROW && sum <= Integer.MAX_VALUE) {
            cells.set(row + 1 + block, (int) sum);
        }
    }

    /**
     * Moves on by one epoch and one generation. Only the rows used in the last are kept: their slots were held in it, so
     * none can have another path in this one (see {@link PathStore#recycle}).
     */
    void nextEpoch() {
        int[] all = cells.elements();
        int kept = 0;
        rows.clear();
        for (int row = 0; row < cells.size(); row += 1 + blocks) {
            int slot = all[row];
            if (slot >= 0) {
                rows.put(slot, kept);
                all[kept] = ~slot;
                System.arraycopy(all, row + 2, all, kept + 1, blocks - 1);
                all[kept + blocks] = UNKNOWN;
                kept += 1 + blocks;
            }
        }
        cells.size(kept);
        cells.trim(2 * kept);
        rows.trim(2 * rows.size());
    }

    void clear() {
        rows.clear();
        cells.clear();
    }

    /** The map takes up to twice a row's two words. */
    long bytes() {
        return (cells.elements().length + 4L * rows.size()) * Integer.BYTES;
    }
}
