package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.paths.Workers;
import java.util.Arrays;

/**
 * Paths' {@link DwellPoints} in a fixed number of ints each, its <em>fields</em>. Sixteen rows are a leaf of a {@link BoxTree}, and
 * have each field side by side. Dwell points go in pairs, one in each half of an int, so that one vector compares both for a whole
 * leaf.
 *
 * <pre>
 * | slack | tag | spare | readings | sizes | ticks | readings | sizes | ticks |
 *                       |---- the first pair ---|--- the second pair ---|
 * </pre>
 *
 * Ticks go 32 to an int, by turns the pair's first dwell point's and its second's.
 */
final class PathRows {
    static final int SLACK = 0;

    /** A number of the caller's, above a bit that is set if the second pair is in use. */
    static final int TAG = 1;

    /** The {@link DwellPoints#spare} slack, or as much as fits, above the radius. */
    static final int SPARE = 2;

    static final int FIRST_PAIR = 3;

    // Within a pair.
    static final int SIZES = LANDMARKS;
    static final int TICKS = SIZES + 1;

    /** A large array starts on a cache line, and after its header and this many ints so does each field. */
    static final int PADDING = 13;

    private static final int FIELDS_PER_TASK = 8;

    /** Above any jump. */
    private static final int EMPTY_GAP = 1 << 28;

    final int window;
    final int pairSize;
    final int rowSize;
    int[] cells = {};

    private final int dwellPoints;

    PathRows(int window, int pairs) {
        this.window = window;
        dwellPoints = 2 * pairs;
        pairSize = TICKS + 4 * Math.ceilDiv(window, Long.SIZE);
        rowSize = FIRST_PAIR + pairs * pairSize;
    }

    void reserve(int rows) {
        if (start(Math.ceilDiv(rows, FAN_OUT)) > cells.length) {
            cells = Arrays.copyOf(cells, start(Math.ceilDiv(rows + rows / 8, FAN_OUT)));
        }
    }

    /** Where a leaf's fields start. */
    int start(int leaf) {
        return PADDING + leaf * FAN_OUT * rowSize;
    }

    int cell(int row, int field) {
        return PADDING + (row & -FAN_OUT) * rowSize + (row & (FAN_OUT - 1)) + field * FAN_OUT;
    }

    /** Puts these rows one after another, from the first row of a leaf on. */
    void arrange(int[] order, int first, Workers workers) {
        reserve(first + order.length);
        int[] starts = Arrays.stream(order).map(row -> cell(row, 0)).toArray();
        // Field by field, which needs no second copy of the rows.
        workers.inBatches(rowSize, FIELDS_PER_TASK, (from, to) -> {
            int[] all = cells;
            int[] values = new int[order.length];
            for (int field = from; field < to; field++) {
                for (int i = 0, at = field * FAN_OUT; i < starts.length; i++) {
                    values[i] = all[starts[i] + at];
                }
                for (int i = 0; i < order.length; i += FAN_OUT) {
                    System.arraycopy(values, i, all, cell(first + i, field), Math.min(FAN_OUT, order.length - i));
                }
            }
        });
    }

    /** A dwell point that the path lacks is where its last one is, so that it widens no box. */
    void write(int row, int number, DwellPoints path) {
        // A path that jumps once keeps its dwell points in order of time, so that the first one's size tells when it
        // jumped.
        if (!path.jumpsOnce()) {
            path.reduce(dwellPoints);
        }
        clear(row);
        cells[cell(row, SLACK)] = path.slack;
        cells[cell(row, SPARE)] = Math.min(path.spare, Short.MAX_VALUE) << Character.SIZE | path.radius;
        cells[cell(row, TAG)] = number << 1 | (path.count > 2 ? 1 : 0);
        for (int dwellPoint = 0; dwellPoint < dwellPoints; dwellPoint++) {
            place(row, dwellPoint, path.means, Math.min(dwellPoint, path.count - 1));
        }
        for (int dwellPoint = 0; dwellPoint < path.count; dwellPoint++) {
            set(row, dwellPoint, SIZES, path.sizes[dwellPoint]);
            for (int word = 0; word < 2 * path.words; word++) {
                cells[tickCell(row, dwellPoint, word)] =
                        (int) (path.ticks[dwellPoint * path.words + word / 2] >>> (word * Integer.SIZE));
            }
        }
    }

    private void clear(int row) {
        for (int field = 0; field < rowSize; field++) {
            cells[cell(row, field)] = 0;
        }
    }

    /** A path that stands on one point. Its size says all, and it needs no ticks. */
    void writeParked(int row, int[] readings, int point) {
        place(row, 0, readings, point);
        place(row, 1, readings, point);
        set(row, 0, SIZES, window);
        cells[cell(row, TAG)] = row << 1;
    }

    /** Takes another row's mean readings over each of two sets of ticks. Rounding them, and a rider's, costs a unit a tick. */
    void writeOutline(int row, PathRows paths, int path, long[][] halves) {
        clear(row);
        cells[cell(row, SLACK)] = paths.cells[paths.cell(path, SLACK)] + window;
        cells[cell(row, TAG)] = row << 1;
        int[] sums = new int[LANDMARKS];
        for (int half = 0; half < 2; half++) {
            Arrays.fill(sums, 0);
            int size = 0;
            for (int word = 0; word < 2 * halves[half].length; word++) {
                int ticks = (int) (halves[half][word / 2] >>> (word * Integer.SIZE));
                cells[tickCell(row, half, word)] = ticks;
                size += Integer.bitCount(ticks);
                for (int dwellPoint = 0; ticks != 0 && dwellPoint < paths.dwellPoints; dwellPoint++) {
                    int shared = Integer.bitCount(paths.cells[paths.tickCell(path, dwellPoint, word)] & ticks);
                    for (int landmark = 0; shared > 0 && landmark < LANDMARKS; landmark++) {
                        sums[landmark] += shared * paths.get(path, dwellPoint, landmark);
                    }
                }
            }
            for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                set(row, half, landmark, sums[landmark] / Math.max(1, size));
            }
            set(row, half, SIZES, size);
        }
    }

    /** Whether nearly all of its ticks are in its first dwell point. */
    boolean isSteady(int row) {
        return get(row, 0, SIZES) >= window - window / 20;
    }

    boolean hasOneDwellPoint(int row) {
        int sizes = cells[pair(row, 0) + SIZES * FAN_OUT];
        return (char) sizes == window || sizes >>> Character.SIZE == window;
    }

    /**
     * Whether it has two dwell points, of which the first has the oldest ticks. Any other row would leave their boxes no ticks in
     * common.
     */
    boolean jumpsOnce(int row, int oldestBit) {
        int size = get(row, 0, SIZES);
        boolean once = size + get(row, 1, SIZES) == window;
        for (int n = 0, bit = oldestBit; once && n < size; n++, bit = bit + 1 == window ? 0 : bit + 1) {
            once = (cells[tickCell(row, 0, bit / Integer.SIZE)] >>> bit & 1) != 0;
        }
        return once;
    }

    /** Takes a new tick in place of the one that had its bit. The slack keeps what the old one added. */
    void replace(int row, int bit, int[] readings, int point, int jump) {
        int first = cell(row, 0);
        int ticks = (TICKS + 2 * (bit / Integer.SIZE)) * FAN_OUT;
        int nearest = leave(first + FIRST_PAIR * FAN_OUT, ticks, bit, readings, point);
        if ((cells[first + TAG * FAN_OUT] & 1) != 0) {
            nearest = Math.min(
                    nearest, leave(first + (FIRST_PAIR + pairSize) * FAN_OUT, ticks, bit, readings, point) | 2);
        }
        int chosen = nearest >> 2 > jump ? beginDwellPoint(row, readings, point) : dwellPoints;
        int gap = chosen == dwellPoints ? nearest >> 2 : 0;
        chosen = chosen == dwellPoints ? nearest & 3 : chosen;
        cells[first + SLACK * FAN_OUT] += gap;
        // The old tick no longer cancels the others, by at most the radius. The new one's gap is paid for in full.
        int radius = (char) cells[first + SPARE * FAN_OUT];
        int spare = Math.max(0, (cells[first + SPARE * FAN_OUT] >>> Character.SIZE) - radius);
        cells[first + SPARE * FAN_OUT] = spare << Character.SIZE | Math.max(radius, gap);
        int pair = first + (FIRST_PAIR + (chosen >> 1) * pairSize) * FAN_OUT;
        cells[pair + ticks + (chosen & 1) * FAN_OUT] |= 1 << bit;
        cells[pair + SIZES * FAN_OUT] += 1 << ((chosen & 1) * Character.SIZE);
    }

    /**
     * Takes a tick out of a pair. Returns the point's gap from the nearer dwell point that has ticks left, above that dwell point's
     * number in two bits.
     */
    private int leave(int pair, int ticks, int bit, int[] readings, int point) {
        int[] all = cells;
        int one = all[pair + ticks];
        int other = all[pair + ticks + FAN_OUT];
        all[pair + ticks] = one & ~(1 << bit);
        all[pair + ticks + FAN_OUT] = other & ~(1 << bit);
        int sizes = all[pair + SIZES * FAN_OUT] - (one >>> bit & 1) - ((other >>> bit & 1) << Character.SIZE);
        all[pair + SIZES * FAN_OUT] = sizes;
        one = ((char) sizes - 1) & EMPTY_GAP;
        other = ((sizes >>> Character.SIZE) - 1) & EMPTY_GAP;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            int both = all[pair + landmark * FAN_OUT];
            int own = readings[point * LANDMARKS + landmark];
            one = Math.max(one, Math.abs((char) both - own));
            other = Math.max(other, Math.abs((both >>> Character.SIZE) - own));
        }
        return Math.min(one << 2, other << 2 | 1);
    }

    /** Puts all empty dwell points at the point, and returns the first, or the number of dwell points if none is empty. */
    private int beginDwellPoint(int row, int[] readings, int point) {
        int first = dwellPoints;
        for (int dwellPoint = dwellPoints - 1; dwellPoint >= 0; dwellPoint--) {
            if (get(row, dwellPoint, SIZES) == 0) {
                place(row, dwellPoint, readings, point);
                first = dwellPoint;
            }
        }
        cells[cell(row, TAG)] |= first < dwellPoints ? first / 2 : 0;
        return first;
    }

    private void place(int row, int dwellPoint, int[] readings, int point) {
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            set(row, dwellPoint, landmark, readings[point * LANDMARKS + landmark]);
        }
    }

    /** The gap between the row's first two dwell points, or 0 if either is empty. */
    int spread(int row) {
        int widest = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            widest = Math.max(widest, Math.abs(get(row, 0, landmark) - get(row, 1, landmark)));
        }
        return get(row, 0, SIZES) == 0 || get(row, 1, SIZES) == 0 ? 0 : widest;
    }

    void setNumber(int row, int number) {
        cells[cell(row, TAG)] = number << 1;
    }

    int[] numbers(int from, int to) {
        int[] numbers = new int[to - from];
        for (int row = from; row < to; row++) {
            numbers[row - from] = number(row);
        }
        return numbers;
    }

    int number(int row) {
        return cells[cell(row, TAG)] >> 1;
    }

    /** A dwell point's reading, or its size. */
    private int get(int row, int dwellPoint, int field) {
        return (char) (cells[pair(row, dwellPoint) + field * FAN_OUT] >>> ((dwellPoint & 1) * Character.SIZE));
    }

    private void set(int row, int dwellPoint, int field, int value) {
        cells[pair(row, dwellPoint) + field * FAN_OUT] +=
                (value - get(row, dwellPoint, field)) << ((dwellPoint & 1) * Character.SIZE);
    }

    private int tickCell(int row, int dwellPoint, int word) {
        return pair(row, dwellPoint) + (TICKS + 2 * word + (dwellPoint & 1)) * FAN_OUT;
    }

    private int pair(int row, int dwellPoint) {
        return cell(row, FIRST_PAIR + (dwellPoint >> 1) * pairSize);
    }
}
