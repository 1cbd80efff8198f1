package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

import io.tailwatch.paths.Workers;
import java.util.Arrays;

/**
 * Items in nested groups, with a box round the lanes of each group's items in each of a few blocks. Level 0 has the
 * items, and entry i of any higher level has entries {@code FAN_OUT * i} and up of the level below as its children. Their
 * boxes lie side by side, so that one vector compares them all.
 */
final class BoxTree {
    static final int FAN_OUT = LaneGaps.WIDTH;

    /** One block of one entry's children: their lows, or their highs. */
    static final int PANEL = LANES * FAN_OUT;

    private static final int NODES_PER_TASK = 256;

    private final int blocks;
    private int[] items = {};

    /** By level; then by parent, block, lane and child. An item is a point, so level 0 has one array for both. */
    private short[][] lows = {};

    private short[][] highs = {};

    BoxTree(int blocks) {
        this.blocks = blocks;
    }

    /**
     * @param order the items, in a {@link CompactOrder}
     * @param lanes by item, block and lane
     */
    void plant(int[] order, short[] lanes, Workers workers) {
        items = order;
        int height = items.length == 0 ? 0 : 1;
        while (count(height) > 1) {
            height++;
        }
        lows = Arrays.copyOf(lows, height);
        highs = Arrays.copyOf(highs, height);
        for (int level = 0; level < height; level++) {
            int size = count(level + 1) * blocks * PANEL;
            if (lows[level] == null || lows[level].length < size) {
                lows[level] = new short[size + size / 8];
                highs[level] = level == 0 ? lows[level] : new short[size + size / 8];
            }
        }
        fit(0, blocks, lanes, workers);
    }

    /** Draws the boxes of some blocks again. */
    void fit(int fromBlock, int toBlock, short[] lanes, Workers workers) {
        for (int each = 0; each < height(); each++) {
            int level = each;
            Batches.run(count(level + 1), NODES_PER_TASK, workers, (from, to) -> {
                for (int node = from; level == 0 && node < to; node++) {
                    gather(node, fromBlock, toBlock, lanes);
                }
                for (int node = from; level + 1 < height() && node < to; node++) {
                    enclose(level, node, fromBlock, toBlock);
                }
            });
        }
    }

    private void gather(int node, int fromBlock, int toBlock, short[] lanes) {
        short[] panels = lows[0];
        for (int child = 0, children = children(1, node); child < children; child++) {
            int item = items[node * FAN_OUT + child] * blocks * LANES;
            for (int row = fromBlock * LANES; row < toBlock * LANES; row++) {
                panels[node * blocks * PANEL + row * FAN_OUT + child] = lanes[item + row];
            }
        }
    }

    private void enclose(int level, int node, int fromBlock, int toBlock) {
        int children = children(level + 1, node);
        for (int row = fromBlock * LANES; row < toBlock * LANES; row++) {
            int first = node * blocks * PANEL + row * FAN_OUT;
            int low = Short.MAX_VALUE;
            int high = 0;
            for (int at = first; at < first + children; at++) {
                low = Math.min(low, lows[level][at]);
                high = Math.max(high, highs[level][at]);
            }
            int own = node / FAN_OUT * blocks * PANEL + row * FAN_OUT + node % FAN_OUT;
            lows[level + 1][own] = (short) low;
            highs[level + 1][own] = (short) high;
        }
    }

    /** For each child, how far the rider's panels are outside its boxes, summed over the blocks. See {@link LaneGaps#outside}. */
    void gaps(int level, int node, short[] rider, int riderAt, short[] gaps) {
        LaneGaps.BEST.outside(rider, riderAt, lows[level - 1], highs[level - 1], node * blocks * PANEL, blocks, gaps);
    }

    /** See {@link Prefetch}. */
    int touch(int level, int node) {
        short[] low = lows[level - 1];
        short[] high = highs[level - 1];
        int words = 0;
        for (int at = node * blocks * PANEL; at < (node + 1) * blocks * PANEL; at += Prefetch.SHORTS_PER_LINE) {
            words += low[at] + high[at];
        }
        return words;
    }

    /** The root's level; 0 if there is no item. */
    int height() {
        return lows.length;
    }

    int count(int level) {
        return Math.ceilDiv(items.length, 1 << (level * Integer.numberOfTrailingZeros(FAN_OUT)));
    }

    int children(int level, int node) {
        return Math.min(FAN_OUT, count(level - 1) - node * FAN_OUT);
    }

    /** The item that is this entry of level 0. */
    int item(int entry) {
        return items[entry];
    }
}
