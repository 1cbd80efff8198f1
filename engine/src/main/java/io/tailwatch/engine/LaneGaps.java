package io.tailwatch.engine;

/** The inner loops over {@link Sketches}. */
interface LaneGaps {
    /** The Vector API's loop if the JVM was started with its module, and otherwise the plain one. */
    LaneGaps BEST = ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent()
            ? new VectorLaneGaps()
            : new ScalarLaneGaps();

    /** How far past a sketch's end its array must go. */
    int PADDING = 8;

    /**
     * The sum over the blocks of each one's widest gap in any lane. It is for neighbours: a gap of over half the map
     * wraps, which only narrows it.
     */
    int sum(short[] rider, int riderAt, short[] paths, int at, int blocks);

    /** Sets each block's gap, {@link Scale#pack packed}: the farthest that any of the rider's lanes is outside a box. */
    void outside(short[] rider, int riderAt, short[] box, int lows, int highs, int blocks, short[] gaps);

    /** Widens a box, whose highs follow its lows, to hold another. Each is at least one block of a sketch. */
    void widen(short[] box, int at, short[] other, int lows, int highs, int size);
}
