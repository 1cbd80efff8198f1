package io.tailwatch.engine.prediction;

import io.tailwatch.roads.distance.Vectors;

/** The inner loops over {@link Sketches}. All sums wrap at 16 bits. */
interface SketchGaps {
    /** The Vector API's loops if the JVM was started with its module, and otherwise the plain ones. */
    SketchGaps BEST = Vectors.AVAILABLE ? new VectorSketchGaps() : new ScalarSketchGaps();

    /**
     * The sum of each lane's widest gap in any reading.
     *
     * @param lanes laid out as a sketch: all ones in the first place of each lane that counts, and otherwise 0
     */
    int sum(short[] rider, int riderAt, short[] paths, int at, short[] lanes);

    /** Adds the readings of {@code count} points, times the sign, to lanes that lie {@code step} apart. */
    void add(int[] readings, int firstPoint, int count, short sign, short[] sums, int at, int step);
}
