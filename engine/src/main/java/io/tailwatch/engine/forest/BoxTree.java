package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.Rows.FIRST_PAIR;
import static io.tailwatch.engine.forest.Rows.SIZES;
import static io.tailwatch.engine.forest.Rows.SLACK;
import static io.tailwatch.engine.forest.Rows.TAG;
import static io.tailwatch.engine.forest.Rows.TICKS;

import io.tailwatch.paths.Workers;
import java.util.Arrays;

/**
 * {@link Rows} in nested groups. Level 0 has the rows, and entry i of any higher level has entries {@code FAN_OUT * i} and up
 * of the level below as its children. Their fields lie side by side, so that one vector compares them all.
 *
 * <p>A higher entry has one pair of stays, which holds for every row under it: a box round their first stays and one round
 * all their others, the least sizes, the ticks that all have, and the most slack.
 */
final class BoxTree {
    static final int FAN_OUT = 16;
    private static final int NODES_PER_TASK = 256;

    /** A large array starts on a cache line, and after its header and this many ints so does each field. */
    private static final int PADDING = 13;

    private final Rows rows;
    private int size;
    private int height;

    /** By level; then by parent, field and child. Highs are used for readings alone, and at level 0 are the lows. */
    private int[][] lows = new int[1][];

    private int[][] highs = {};

    BoxTree(Rows rows) {
        this.rows = rows;
    }

    /** Takes these rows as they are now. */
    void plant(int[] order, Workers workers) {
        CompactOrder.sort(order, rows, workers);
        size = order.length;
        height = size == 0 ? 0 : 1;
        while (count(height) > 1) {
            height++;
        }
        lows = Arrays.copyOf(lows, height + 1);
        highs = Arrays.copyOf(highs, height + 1);
        for (int level = 0; level <= height; level++) {
            int room = start(level, count(level + 1));
            if (lows[level] == null || lows[level].length < room) {
                lows[level] = new int[room + room / 8];
                highs[level] = level == 0 ? lows[level] : new int[room + room / 8];
            }
        }
        for (int each = 0; each < height; each++) {
            int level = each;
            workers.inBatches(count(level + 1), NODES_PER_TASK, (from, to) -> {
                for (int node = from; node < to; node++) {
                    if (level == 0) {
                        gather(node, order);
                    }
                    enclose(level, node);
                }
            });
        }
    }

    void clear() {
        size = 0;
        height = 0;
    }

    /** Where the fields of a parent's children start in their level. */
    private int start(int level, int parent) {
        return PADDING + parent * FAN_OUT * (level == 0 ? rows.rowSize : FIRST_PAIR + rows.pairSize);
    }

    private void gather(int node, int[] order) {
        for (int child = 0, children = children(1, node); child < children; child++) {
            int row = order[node * FAN_OUT + child] * rows.rowSize;
            for (int field = 0, at = start(0, node) + child; field < rows.rowSize; field++, at += FAN_OUT) {
                lows[0][at] = rows.cells[row + field];
            }
        }
    }

    private void enclose(int level, int node) {
        int children = children(level + 1, node);
        int first = start(level, node);
        int own = start(level + 1, node / FAN_OUT) + node % FAN_OUT;
        int[] low = lows[level];
        int slack = 0;
        int deep = 0;
        for (int child = 0; child < children; child++) {
            slack = Math.max(slack, low[first + SLACK * FAN_OUT + child]);
            deep |= (low[first + TAG * FAN_OUT + child] & 1) << child;
        }
        lows[level + 1][own + SLACK * FAN_OUT] = slack;
        // The first child's entry tells a search of any, as a row that has no second pair has none of its ticks.
        low[first + TAG * FAN_OUT] |= Integer.signum(deep);
        for (int field = 0; field < rows.pairSize; field++) {
            int at = (FIRST_PAIR + field) * FAN_OUT;
            if (field < TICKS) {
                encloseHalves(level, first + at, children, field == SIZES ? 0 : deep, own + at);
            } else {
                int shared = -1;
                for (int child = 0; child < children; child++) {
                    shared &= low[first + at + child];
                }
                lows[level + 1][own + at] = shared;
            }
        }
    }

    private void encloseHalves(int level, int from, int children, int deep, int own) {
        int firstLow = Character.MAX_VALUE;
        int otherLow = Character.MAX_VALUE;
        int firstHigh = 0;
        int otherHigh = 0;
        int[] low = lows[level];
        int[] high = highs[level];
        for (int at = from; at < from + children; at++) {
            firstLow = Math.min(firstLow, (char) low[at]);
            otherLow = Math.min(otherLow, low[at] >>> Character.SIZE);
            firstHigh = Math.max(firstHigh, (char) high[at]);
            otherHigh = Math.max(otherHigh, high[at] >>> Character.SIZE);
        }
        for (int left = deep; left != 0; left &= left - 1) {
            int both = low[from + rows.pairSize * FAN_OUT + Integer.numberOfTrailingZeros(left)];
            otherLow = Math.min(otherLow, Math.min((char) both, both >>> Character.SIZE));
            otherHigh = Math.max(otherHigh, Math.max((char) both, both >>> Character.SIZE));
        }
        lows[level + 1][own] = otherLow << Character.SIZE | firstLow;
        highs[level + 1][own] = otherHigh << Character.SIZE | firstHigh;
    }

    /** Whether any row of the leaf whose fields start here has more than two stays. */
    static boolean hasSecondPairs(int[] cells, int at) {
        return (cells[at + TAG * FAN_OUT] & 1) != 0;
    }

    /**
     * For each child of a node, sets a floor in units for the rider's stays against any row under it, less the row's slack.
     * Returns a bit for each that is at most the bar. See {@link StayGaps}.
     */
    int sift(int level, int node, RiderParts rider, int bar, int[] floors) {
        return level > 1
                ? siftBoxes(level, node, rider, bar, floors)
                : StayGaps.BEST.siftRows(rider, lows[0], start(0, node), rows.pairSize, bar, floors) & present(1, node);
    }

    /** The same by sizes as well as ticks, which is how rows that stand on one point are compared. */
    int siftBoxes(int level, int node, RiderParts rider, int bar, int[] floors) {
        return StayGaps.BEST.siftBoxes(rider, lows[level - 1], highs[level - 1], start(level - 1, node), bar, floors)
                & present(level, node);
    }

    private int present(int level, int node) {
        return (1 << children(level, node)) - 1;
    }

    /** Whether a row and a rider leap between more places than their stays can tell apart, so that their floor says little. */
    boolean isBlurred(int entry, Stays rider, RiderParts parts) {
        return (long) field(entry, SLACK) + parts.slack > (long) rider.leap * parts.window;
    }

    /** See {@link Prefetch}. */
    int touch(int level, int node) {
        int[] low = lows[level - 1];
        int words = 0;
        for (int field = 0, at = start(level - 1, node); field < FIRST_PAIR + rows.pairSize; field++, at += FAN_OUT) {
            words += low[at];
        }
        for (int landmark = 0; level > 1 && landmark < SIZES; landmark++) {
            words += highs[level - 1][start(level - 1, node) + (FIRST_PAIR + landmark) * FAN_OUT];
        }
        return words;
    }

    /** The root's level; 0 if there is no item. */
    int height() {
        return height;
    }

    int count(int level) {
        return Math.ceilDiv(size, 1 << (level * Integer.numberOfTrailingZeros(FAN_OUT)));
    }

    int children(int level, int node) {
        return Math.min(FAN_OUT, count(level - 1) - node * FAN_OUT);
    }

    /** The number of the row that is this entry of level 0. */
    int item(int entry) {
        return field(entry, TAG) >> 1;
    }

    private int field(int entry, int field) {
        return lows[0][start(0, entry / FAN_OUT) + field * FAN_OUT + entry % FAN_OUT];
    }
}
