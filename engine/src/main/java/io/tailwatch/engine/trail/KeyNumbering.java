package io.tailwatch.engine.trail;

/** Numbers up to 65,536 keys from 0 as they come. Unlike a hash map, it is emptied at no cost, which a search does several times. */
final class KeyNumbering {
    static final int UNKNOWN = -1;

    /** At most, for each key that it has room for. */
    static final int BYTES_PER_KEY = 28;

    private final long[] keys;
    private final int[] cellOfNumber;

    /** A cell is taken only if its number is in use and points back to it. */
    private final char[] cells;

    private final int shift;
    private int size;

    KeyNumbering(int most) {
        keys = new long[most];
        cellOfNumber = new int[most];
        cells = new char[8 * Integer.highestOneBit(most)];
        shift = Long.SIZE - Integer.numberOfTrailingZeros(cells.length);
    }

    void clear() {
        size = 0;
    }

    int size() {
        return size;
    }

    long keyOf(int number) {
        return keys[number];
    }

    int find(long key) {
        return Math.max(UNKNOWN, search(key));
    }

    /** A new key gets the {@link #size} so far. */
    int numberOf(long key) {
        int found = search(key);
        if (found >= 0) {
            return found;
        }
        keys[size] = key;
        cellOfNumber[size] = ~found;
        cells[~found] = (char) size;
        return size++;
    }

    /** The key's number, or the complement of a free cell for it. */
    private int search(long key) {
        for (int cell = (int) ((key * 0x9E3779B97F4A7C15L) >>> shift); ; cell = (cell + 1) & (cells.length - 1)) {
            int number = cells[cell];
            if (number >= size || cellOfNumber[number] != cell) {
                return ~cell;
            }
            if (keys[number] == key) {
                return number;
            }
        }
    }
}
