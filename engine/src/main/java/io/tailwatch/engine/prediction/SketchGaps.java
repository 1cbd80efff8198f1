package io.tailwatch.engine.prediction;

import io.tailwatch.roads.distance.Vectors;

/** The inner loop over {@link Sketches}. */
interface SketchGaps {
    /** The Vector API's loop if the JVM was started with its module, and otherwise the plain one. */
    SketchGaps BEST = Vectors.AVAILABLE ? new VectorSketchGaps() : new ScalarSketchGaps();

    /** How far past a sketch's end its array must go. */
    int PADDING = 8;

    /**
     * The sum over the blocks of the rider's key of each one's widest gap in any reading. It is for neighbours: a gap of over half the map
     * wraps, which only narrows it.
     */
    int sum(short[] rider, short[] paths, int at, int blocks);
}
