package io.tailwatch.engine;

/** The inner loops over {@link Sketches}. */
interface LaneGaps {
    /** The Vector API's loop if the JVM was started with its module, and otherwise the plain one. */
    LaneGaps BEST = ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
            ? new VectorLaneGaps()
            : new ScalarLaneGaps();

    /** How far past a sketch's end its array must go. */
    int PADDING = 8;

    int WIDTH = 16;

    /**
     * The sum over the blocks of each one's widest gap in any lane. It is for neighbours: a gap of over half the map
     * wraps, which only narrows it.
     */
    int sum(short[] rider, int riderAt, short[] paths, int at, int blocks);

    /**
     * For each of {@link #WIDTH} boxes, the sum over the blocks of the farthest that any of the rider's lanes is outside it. All
     * three arrays go by block, lane and box. No value is negative, and a sum is unsigned.
     */
    void outside(short[] rider, int riderAt, short[] lows, short[] highs, int at, int blocks, short[] sums);

    /** The sum over the ticks of each one's widest gap between two {@link CoarseLanes traces}. */
    int between(short[] rider, short[] traces, int at, int ringSize);

    /** The widest gap in any lane between two boxes, each its lows and then its highs. None is negative. */
    int apart(short[] box, int at, short[] other, int otherAt);
}
