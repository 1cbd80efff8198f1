package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The paths that a watch has read distances for. A pair's floor is its key, plus the head terms read so far, plus the
 * tail terms that have not yet left. The key starts as a floor from the sketches, and is read only if the pair stays
 * due. Once all three are known, the floor is the score.
 *
 * <p>There is a row for each field and a column for each pair. Each tick of the cycle has its own row of tail sums, so
 * finding the pairs that are due reads two rows and writes nothing.
 */
final class Pairs {
    /** Above any score, and safe to add to. */
    static final long NEVER = Long.MAX_VALUE / 4;

    /**
     * Sums stop at twice this, so that they fit an int. One that has stopped is still a floor. It is never taken for a score, as no
     * pair is due or carried at this score, and a cycle's turn takes less than this from a pair that it carries.
     */
    static final int MOST = (1 << 29) - 1;

    /** The slot, and above it the two flags below. */
    private static final int STATE = 0;

    private static final int HEAD_READ = 1;
    private static final int KEY_AND_HEAD = 2;
    private static final int VEHICLE_LOW = 3;
    private static final int VEHICLE_HIGH = 4;

    /** The head terms after the first period's, which will be the next cycle's head. */
    private static final int LATE_HEAD = 5;

    private static final int FIRST_TAIL = 6;
    private static final int TAIL_READ = 1 << PathStore.SLOT_BITS;
    private static final int KEY_READ = TAIL_READ << 1;

    /** Rows of block sums. Until the key is read, the first holds its floor. */
    private final int firstBlock;

    private final int rows;
    private final int period;
    private int[] cells = {};
    private int columns;
    private int size;

    Pairs(Horizon horizon) {
        period = horizon.period();
        firstBlock = FIRST_TAIL + horizon.lastHead() + 1;
        rows = firstBlock + horizon.blocks();
    }

    int size() {
        return size;
    }

    long bytes() {
        return (long) Integer.BYTES * rows * columns;
    }

    void empty() {
        size = 0;
        columns = 0;
        cells = IntArrays.EMPTY_ARRAY;
    }

    /** Makes room for this many more pairs. */
    void reserve(int count) {
        int needed = size + count;
        if (needed > columns) {
            resize(needed + needed / 3 + 8, size);
        }
    }

    /** The caller must set its tail, or floors for it, before asking for its floor. */
    int add(int slot, long keyFloor) {
        set(STATE, size, slot);
        set(HEAD_READ, size, 0);
        set(LATE_HEAD, size, 0);
        set(KEY_AND_HEAD, size, keyFloor);
        set(firstBlock, size, keyFloor);
        return size++;
    }

    /** The floor when the head holds this many ticks. */
    long floor(int pair, int head) {
        return get(KEY_AND_HEAD, pair) + get(FIRST_TAIL + head, pair);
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

    /** Lists the pairs that will be due in the next tick, and lack more than its term. */
    void listLacking(int head, long bar, Listing listing) {
        int[] due = listing.pairs;
        int count = listing.size;
        for (int pair = 0; pair < size; pair++) {
            due[count] = pair;
            long lacks = (head - headRead(pair)) | (~get(STATE, pair) & (TAIL_READ | KEY_READ));
            count += (int) (((floor(pair, head + 1) - bar - 1) & -lacks) >>> 63);
        }
        listing.size = count;
    }

    long keyAndHead(int pair) {
        return get(KEY_AND_HEAD, pair);
    }

    int slot(int pair) {
        return (int) (get(STATE, pair) & (TAIL_READ - 1));
    }

    /** Known once the key has been read; {@link Ranking#LEFT_OUT} if it can be in no result. */
    long vehicle(int pair) {
        return get(VEHICLE_HIGH, pair) << 32 | (get(VEHICLE_LOW, pair) & 0xFFFF_FFFFL);
    }

    int headRead(int pair) {
        return (int) get(HEAD_READ, pair);
    }

    boolean tailRead(int pair) {
        return (get(STATE, pair) & TAIL_READ) != 0;
    }

    boolean keyRead(int pair) {
        return (get(STATE, pair) & KEY_READ) != 0;
    }

    /** Adds the head's next {@code count} terms. */
    void extendHead(int pair, long[] terms, int at, int count) {
        int early = period - headRead(pair);
        long sum = 0;
        long late = 0;
        for (int i = 0; i < count; i++) {
            sum += terms[at + i];
            late += i < early ? 0 : terms[at + i];
        }
        increase(HEAD_READ, pair, count);
        increase(KEY_AND_HEAD, pair, sum);
        if (count > early) {
            increase(LATE_HEAD, pair, late);
        }
    }

    /** Takes the {@code count} terms of the tail, oldest first, as it is when the head holds this many ticks. */
    void setTail(int pair, int head, long[] terms, int at, int count) {
        setEndFloors(pair, head, terms, at, count, 0);
        increase(STATE, pair, TAIL_READ);
    }

    /**
     * The same for floors under those terms, and one under the head terms that have not been read. The tail's rows hold both,
     * so the tail must be read again together with those terms.
     */
    void setEndFloors(int pair, int head, long[] terms, int at, int count, long unreadHead) {
        set(STATE, pair, get(STATE, pair) & ~TAIL_READ);
        long sum = unreadHead;
        for (int i = count; i > 0; i--) {
            if (FIRST_TAIL + head + i < firstBlock) {
                set(FIRST_TAIL + head + i, pair, sum);
            }
            sum += terms[at + i - 1];
        }
        set(FIRST_TAIL + head, pair, sum);
    }

    /** Replaces the key's floor with its terms. */
    void setKey(int pair, long vehicle, long[] terms, int at) {
        cells[VEHICLE_LOW * columns + pair] = (int) vehicle;
        cells[VEHICLE_HIGH * columns + pair] = (int) (vehicle >>> 32);
        long change = -get(firstBlock, pair);
        for (int row = firstBlock; row < rows; row++) {
            long sum = 0;
            for (int i = 0; i < period; i++) {
                sum += terms[at + (row - firstBlock) * period + i];
            }
            set(row, pair, sum);
            change += sum;
        }
        increase(KEY_AND_HEAD, pair, change);
        increase(STATE, pair, KEY_READ);
    }

    /** Whether the pair's key has been read, and its floor in the next cycle will be at most this. */
    @SuppressWarnings("ShortCircuitBoolean") // A branch here would often be mispredicted.
    boolean staysUnder(int pair, long score) {
        return keyRead(pair) & nextFloor(pair) <= score & get(KEY_AND_HEAD, pair) < MOST;
    }

    private long nextFloor(int pair) {
        return get(KEY_AND_HEAD, pair) - get(firstBlock, pair);
    }

    /**
     * Starts the next cycle with only the listed pairs, whose keys and first period of head have been read. That becomes the
     * newest block. The oldest block becomes the tail, and is read again if the pair comes due: that is cheaper than
     * keeping every term. The best go first, so that ranking them seldom mispredicts a branch.
     *
     * @param scratch as long as the list
     */
    void nextCycle(int[] kept, int from, int to, long[] scratch) {
        int count = to - from;
        for (int i = 0; i < count; i++) {
            scratch[i] = SlotKeys.of(get(KEY_AND_HEAD, kept[from + i]), kept[from + i]);
        }
        Arrays.sort(scratch, 0, count);
        for (int i = 0; i < count; i++) {
            kept[from + i] = SlotKeys.slot(scratch[i]);
        }
        for (int row = 0; row < rows; row = row + 1 == FIRST_TAIL ? firstBlock : row + 1) {
            for (int i = 0; i < count; i++) {
                scratch[i] = get(row, kept[from + i]);
            }
            for (int i = 0; i < count; i++) {
                cells[row * columns + i] = (int) scratch[i];
            }
        }
        for (int pair = 0; pair < count; pair++) {
            long head = nextFloor(pair);
            set(KEY_AND_HEAD, pair, head);
            for (int row = firstBlock; row < rows - 1; row++) {
                long block = get(row + 1, pair);
                set(row, pair, block);
                head -= block;
            }
            set(rows - 1, pair, head - get(LATE_HEAD, pair));
            set(STATE, pair, slot(pair) | KEY_READ);
            increase(HEAD_READ, pair, -period);
        }
        if (columns > 3 * size + 32) {
            resize(size + 16, count);
        }
        size = count;
        Arrays.fill(cells, LATE_HEAD * columns, firstBlock * columns, 0);
    }

    private long get(int row, int pair) {
        return cells[row * columns + pair];
    }

    private void set(int row, int pair, long value) {
        cells[row * columns + pair] = (int) Math.min(value, 2 * MOST);
    }

    private void increase(int row, int pair, long change) {
        set(row, pair, get(row, pair) + change);
    }

    private void resize(int newColumns, int kept) {
        int[] resized = new int[rows * newColumns];
        for (int row = 0; row < rows; row++) {
            System.arraycopy(cells, row * columns, resized, row * newColumns, kept);
        }
        cells = resized;
        columns = newColumns;
    }

    /** Starts loading the rows that a search will use, and if wanted those for {@link #nextCycle}. See {@link Prefetch}. */
    long touch(int head, boolean forTurn) {
        long sum = touchRow(FIRST_TAIL + head);
        for (int row = 0; row < (head > period ? FIRST_TAIL : LATE_HEAD); row++) {
            sum += touchRow(row);
        }
        for (int row = firstBlock; forTurn && row < rows; row++) {
            sum += touchRow(row);
        }
        return sum;
    }

    /** Safe while another thread resizes the table. */
    long touchRow(int row) {
        int[] seen = cells;
        int first = row * columns;
        int used = size;
        return used > 0 && first + used <= seen.length
                ? (long) seen[first] + seen[first + used / 2] + seen[first + used - 1]
                : 0;
    }
}
