package io.tailwatch.engine;

import java.util.Arrays;

/**
 * The paths that a watch has read distances for. A pair's floor is its key, plus the head terms read so far, plus the
 * tail terms that have not yet left. The key starts as a floor from the sketches, and is read only if the pair stays
 * due. Once all three are known, the floor is the score.
 *
 * <p>There is a row for each field and a column for each pair. Each tick of the epoch has its own row of tail sums, so
 * finding the pairs that are due reads two rows and writes nothing.
 */
final class Pairs {
    /** Above any score, and safe to add to. */
    static final long NEVER = Long.MAX_VALUE / 4;

    /** No vehicle's id. */
    static final long LEFT_OUT = -1;

    /** The slot, the two flags below, and above them how many head terms have been read. */
    private static final int STATE = 0;

    private static final int KEY_AND_HEAD = 1;
    private static final int VEHICLE_LOW = 2;
    private static final int VEHICLE_HIGH = 3;
    private static final int FIRST_TAIL = 4;
    private static final long TAIL_READ = 1L << PathStore.SLOT_BITS;
    private static final long KEY_READ = TAIL_READ << 1;
    private static final int HEAD_SHIFT = PathStore.SLOT_BITS + 2;

    /** Rows of block sums. Until the key is read, the first holds its floor. */
    private final int firstBlock;

    private final int rows;
    private final Table table;
    private int size;

    Pairs(Horizon horizon) {
        firstBlock = FIRST_TAIL + horizon.lastHead() + 1;
        rows = firstBlock + horizon.blocks();
        table = new Table(rows);
    }

    int size() {
        return size;
    }

    /** Makes room for this many more pairs. */
    void reserve(int count) {
        int needed = size + count;
        if (needed > table.columns()) {
            table.resize(needed + needed / 3 + 8, size);
        }
    }

    /** The caller must read its tail before asking for its floor. */
    int add(int slot, long keyFloor) {
        table.set(STATE, size, slot);

        table.set(KEY_AND_HEAD, size, keyFloor);
        table.set(firstBlock, size, keyFloor);
        return size++;
    }

    /** The floor when the head holds this many ticks. */
    long floor(int pair, int head) {
        return table.get(KEY_AND_HEAD, pair) + table.get(FIRST_TAIL + head, pair);
    }

    /** Lists the pairs whose floor is at most the bar. */
    void listDue(int head, long bar, Listing listing) {
        int[] due = listing.pairs;
        int count = listing.size;
        for (int pair = 0; pair < size; pair++) {
            due[count] = pair;
            count += (int) ((floor(pair, head) - bar - 1) >>> 63);
        }
        listing.size = count;
    }

    int slot(int pair) {
        return (int) (table.get(STATE, pair) & (TAIL_READ - 1));
    }

    /** Known once the key has been read; {@link #LEFT_OUT} if it can be in no result. */
    long vehicle(int pair) {
        return table.get(VEHICLE_HIGH, pair) << 32 | table.get(VEHICLE_LOW, pair);
    }

    int headRead(int pair) {
        return (int) (table.get(STATE, pair) >>> HEAD_SHIFT);
    }

    boolean tailRead(int pair) {
        return (table.get(STATE, pair) & TAIL_READ) != 0;
    }

    boolean keyRead(int pair) {
        return (table.get(STATE, pair) & KEY_READ) != 0;
    }

    /** Adds the head's next {@code count} terms. */
    void extendHead(int pair, int count, long sum) {
        table.add(STATE, pair, (long) count << HEAD_SHIFT);
        table.add(KEY_AND_HEAD, pair, sum);
    }

    /** Takes the {@code count} terms of the tail, oldest first, as it is when the head holds this many ticks. */
    void setTail(int pair, int head, long[] terms, int at, int count) {
        long sum = 0;
        for (int i = count; i > 0; i--) {
            if (FIRST_TAIL + head + i < firstBlock) {
                table.set(FIRST_TAIL + head + i, pair, sum);
            }
            sum += terms[at + i - 1];
        }
        table.set(FIRST_TAIL + head, pair, sum);
        table.add(STATE, pair, TAIL_READ);
    }

    /** Replaces the key's floor with its terms. */
    void setKey(int pair, long vehicle, long[] terms, int at, int period) {
        table.set(VEHICLE_LOW, pair, vehicle & 0xFFFF_FFFFL);
        table.set(VEHICLE_HIGH, pair, vehicle >>> 32);
        long change = -table.get(firstBlock, pair);
        for (int row = firstBlock; row < rows; row++) {
            long sum = 0;
            for (int i = 0; i < period; i++) {
                sum += terms[at + (row - firstBlock) * period + i];
            }
            table.set(row, pair, sum);
            change += sum;
        }
        table.add(KEY_AND_HEAD, pair, change);
        table.add(STATE, pair, KEY_READ);
    }

    /** The floor that a pair whose key has been read will have in the next epoch. */
    long nextFloor(int pair) {
        return table.get(KEY_AND_HEAD, pair) - table.get(firstBlock, pair);
    }

    /**
     * Starts the next epoch with only the listed pairs, whose keys and whole heads have been read. The head becomes the
     * newest block. The oldest block becomes the tail, and is read again if the pair comes due: that is cheaper than
     * keeping every term. The best go first, so that ranking them seldom mispredicts a branch.
     *
     * @param scratch as long as the list
     */
    void nextEpoch(int[] kept, int from, int to, long[] scratch) {
        int count = to - from;
        for (int i = 0; i < count; i++) {
            scratch[i] = Sleepers.key(table.get(KEY_AND_HEAD, kept[from + i]), kept[from + i]);
        }
        Arrays.sort(scratch, 0, count);
        for (int i = 0; i < count; i++) {
            kept[from + i] = Sleepers.slotOf(scratch[i]);
        }
        for (int row = STATE; row < FIRST_TAIL; row++) {
            table.gather(row, kept, from, count, scratch);
        }
        for (int row = firstBlock; row < rows; row++) {
            table.gather(row, kept, from, count, scratch);
        }
        for (int pair = 0; pair < count; pair++) {
            long head = nextFloor(pair);
            table.set(KEY_AND_HEAD, pair, head);
            for (int row = firstBlock; row < rows - 1; row++) {
                long block = table.get(row + 1, pair);
                table.set(row, pair, block);
                head -= block;
            }
            table.set(rows - 1, pair, head);
            table.set(STATE, pair, slot(pair) | KEY_READ);
        }
        if (table.columns() > 3 * size + 32) {
            table.resize(size + 16, count);
        }
        size = count;
        table.clear(FIRST_TAIL, firstBlock);
    }

    /** Starts loading the rows that {@link #nextEpoch} will use. */
    long touchBlocks() {
        long sum = 0;
        for (int row = firstBlock; row < rows; row++) {
            sum += table.touch(row, size);
        }
        return sum;
    }

    /** Starts loading the table itself; see {@link Prefetch}. */
    long touch() {
        return table.touch(STATE, 1);
    }

    /** Starts loading the rows that a search will use. */
    long touch(int head) {
        long sum = table.touch(FIRST_TAIL + head, size);
        for (int row = 0; row < FIRST_TAIL; row++) {
            sum += table.touch(row, size);
        }
        return sum;
    }
}
