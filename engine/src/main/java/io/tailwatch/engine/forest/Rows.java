package io.tailwatch.engine.forest;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import java.util.Arrays;

/**
 * Paths' {@link Stays} in a fixed number of ints each, which are the fields of a {@link BoxTree}. Stays go in pairs, one in
 * each half of an int, so that one vector compares both for all of a node's children.
 *
 * <pre>
 * | slack | tag  | readings | sizes | ticks | readings | sizes | ticks |
 *                |---- the first pair ---|--- the second pair ---|
 * </pre>
 *
 * Ticks go 32 to an int, by turns the pair's first stay's and its second's.
 */
final class Rows {
    static final int SLACK = 0;

    /** A number of the caller's, above a bit that is set if the second pair is in use. */
    static final int TAG = 1;

    static final int FIRST_PAIR = 2;

    // Within a pair.
    static final int SIZES = LANDMARKS;
    static final int TICKS = SIZES + 1;

    final int window;
    final int pairSize;
    final int rowSize;
    int[] cells = {};

    /** By row, its newest tick's gap from its stay. The slack counts that twice, to hold if the tick is repeated. */
    private int[] lastGaps = {};

    private final int stays;

    Rows(int window, int pairs) {
        this.window = window;
        stays = 2 * pairs;
        pairSize = TICKS + 4 * Math.ceilDiv(window, Long.SIZE);
        rowSize = FIRST_PAIR + pairs * pairSize;
    }

    void reserve(int rows) {
        if (rows * rowSize > cells.length) {
            cells = Arrays.copyOf(cells, (rows + rows / 8) * rowSize);
            lastGaps = Arrays.copyOf(lastGaps, rows + rows / 8);
        }
    }

    /** A stay that the path lacks is where its last one is, so that it widens no box. */
    void write(int row, int number, Stays path) {
        path.reduce(stays);
        Arrays.fill(cells, row * rowSize, (row + 1) * rowSize, 0);
        int lastGap = Integer.MAX_VALUE;
        for (int stay = 0; stay < path.count; stay++) {
            lastGap = Math.min(lastGap, CoarseReadings.gap(path.readings.values, window - 1, path.means, stay));
        }
        lastGaps[row] = lastGap;
        cells[row * rowSize + SLACK] = path.slack + lastGap;
        cells[row * rowSize + TAG] = number << 1 | (path.count > 2 ? 1 : 0);
        for (int stay = 0; stay < stays; stay++) {
            place(row, stay, path.means, Math.min(stay, path.count - 1));
        }
        for (int stay = 0; stay < path.count; stay++) {
            set(row, stay, SIZES, path.sizes[stay]);
            for (int word = 0; word < 2 * path.words; word++) {
                cells[tickCell(row, stay, word)] =
                        (int) (path.ticks[stay * path.words + word / 2] >>> (word * Integer.SIZE));
            }
        }
    }

    /** A path that stands on one point. Its size says all, and it needs no ticks. */
    void writeParked(int row, int[] readings, int point) {
        place(row, 0, readings, point);
        place(row, 1, readings, point);
        set(row, 0, SIZES, window);
        cells[row * rowSize + TAG] = row << 1;
    }

    /** Takes a new tick in place of the one that had its bit. The slack keeps what the old one added. */
    void replace(int row, int bit, int[] readings, int point, int leap) {
        int chosen = 0;
        int least = Integer.MAX_VALUE;
        int empty = stays;
        for (int stay = stays - 1; stay >= 0; stay--) {
            int cell = tickCell(row, stay, bit / Integer.SIZE);
            int size = get(row, stay, SIZES) - (cells[cell] >>> bit & 1);
            cells[cell] &= ~(1 << bit);
            set(row, stay, SIZES, size);
            int gap = size == 0 ? Integer.MAX_VALUE : gap(row, stay, readings, point);
            empty = size == 0 ? stay : empty;
            chosen = gap < least ? stay : chosen;
            least = Math.min(least, gap);
        }
        cells[row * rowSize + SLACK] -= lastGaps[row];
        lastGaps[row] = 0;
        if (least > leap && empty < stays) {
            chosen = empty;
            cells[row * rowSize + TAG] |= chosen / 2;
            for (int stay = empty; stay < stays; stay++) {
                if (get(row, stay, SIZES) == 0) {
                    place(row, stay, readings, point);
                }
            }
        } else {
            cells[row * rowSize + SLACK] += 2 * least;
            lastGaps[row] = least;
        }
        cells[tickCell(row, chosen, bit / Integer.SIZE)] |= 1 << bit;
        set(row, chosen, SIZES, get(row, chosen, SIZES) + 1);
    }

    private int gap(int row, int stay, int[] readings, int point) {
        int widest = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            widest = Math.max(widest, Math.abs(get(row, stay, landmark) - readings[point * LANDMARKS + landmark]));
        }
        return widest;
    }

    private void place(int row, int stay, int[] readings, int point) {
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            set(row, stay, landmark, readings[point * LANDMARKS + landmark]);
        }
    }

    /** Whether the row's floors hold, less so many units, if the path's next point is this one. */
    boolean expects(int row, int[] readings, int point, int units) {
        int least = Integer.MAX_VALUE;
        for (int stay = 0; stay < ((cells[row * rowSize + TAG] & 1) == 0 ? 2 : stays); stay++) {
            least = Math.min(least, gap(row, stay, readings, point));
        }
        return least <= lastGaps[row] + units;
    }

    /** The gap between the row's first two stays, or 0 if either is empty. */
    int spread(int row) {
        int widest = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            widest = Math.max(widest, Math.abs(get(row, 0, landmark) - get(row, 1, landmark)));
        }
        return get(row, 0, SIZES) == 0 || get(row, 1, SIZES) == 0 ? 0 : widest;
    }

    /** See {@link Prefetch}. */
    long touch(int row) {
        return (long) cells[row * rowSize] + cells[row * rowSize + rowSize / 2] + lastGaps[row];
    }

    void move(int row, int to) {
        System.arraycopy(cells, row * rowSize, cells, to * rowSize, rowSize);
        lastGaps[to] = lastGaps[row];
    }

    int number(int row) {
        return cells[row * rowSize + TAG] >> 1;
    }

    /** A stay's reading, or its size. */
    private int get(int row, int stay, int field) {
        return (char) (cells[pair(row, stay) + field] >>> ((stay & 1) * Character.SIZE));
    }

    private void set(int row, int stay, int field, int value) {
        cells[pair(row, stay) + field] += (value - get(row, stay, field)) << ((stay & 1) * Character.SIZE);
    }

    private int tickCell(int row, int stay, int word) {
        return pair(row, stay) + TICKS + 2 * word + (stay & 1);
    }

    private int pair(int row, int stay) {
        return row * rowSize + FIRST_PAIR + (stay >> 1) * pairSize;
    }
}
