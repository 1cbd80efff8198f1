package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

import java.util.Arrays;

/** For each node of a {@link Tree}, the lowest and then the highest of every value in some sketches. */
final class Boxes {
    private final int blocks;
    private final int size;
    private short[] values = {};

    Boxes(int blocks) {
        this.blocks = blocks;
        size = Sketches.size(blocks);
    }

    /** Makes this many empty boxes. */
    void reset(int count) {
        int needed = 2 * size * count + LaneGaps.PADDING;
        if (needed > values.length || needed < values.length / 4) {
            values = new short[needed + needed / 16];
        }
        for (int node = 0; node < count; node++) {
            Arrays.fill(values, lows(node), highs(node), Short.MAX_VALUE);
            Arrays.fill(values, highs(node), highs(node) + size, Short.MIN_VALUE);
        }
    }

    void hold(int node, short[] sketch, int at) {
        LaneGaps.BEST.widen(values, lows(node), sketch, at, at, size);
    }

    void holdBox(int node, int other) {
        LaneGaps.BEST.widen(values, lows(node), values, lows(other), highs(other), size);
    }

    /** Widens one block to hold the mean of any of the points that the sketcher's first block has, with no span. */
    void holdPoints(int node, int block, Sketcher sketcher) {
        for (int lane = 0, at = lows(node) + block; lane < LANES; lane++, at += blocks) {
            values[at] = (short) Math.min(values[at], Scale.pack(sketcher.lowest(0, lane)));
            values[at + size] = (short) Math.max(values[at + size], Scale.pack(sketcher.highest(0, lane)));
        }
    }

    /** How many units those points stick out of one block, beyond its span. */
    int excess(int node, int block, Sketcher sketcher) {
        int excess = 0;
        for (int lane = 0, at = lows(node) + block; lane < LANES; lane++, at += blocks) {
            excess = Math.max(excess, Scale.unpack(values[at]) - sketcher.lowest(0, lane));
            excess = Math.max(excess, sketcher.highest(0, lane) - Scale.unpack(values[at + size]));
        }
        return excess - Scale.unpack(values[highs(node) + LANES * blocks + block]);
    }

    /** See {@link RiderBounds.Part#floor}. */
    long floor(int node, RiderBounds.Part rider, long bar) {
        return rider.floor(values, lows(node), highs(node), bar);
    }

    /** See {@link Prefetch}. */
    int touch(int node, int count) {
        int words = 0;
        for (int at = lows(node); at < lows(node + count); at += Prefetch.SHORTS_PER_LINE) {
            words += values[at];
        }
        return words + values[lows(node + count)];
    }

    long bytes() {
        return (long) values.length * Short.BYTES;
    }

    private int lows(int node) {
        return 2 * size * node;
    }

    private int highs(int node) {
        return lows(node) + size;
    }
}
