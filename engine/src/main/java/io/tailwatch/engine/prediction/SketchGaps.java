package io.tailwatch.engine.prediction;

import io.tailwatch.roads.distance.Vectors;

/** The inner loops over {@link Sketches}. All sums wrap at 16 bits. */
interface SketchGaps {
    /** The Vector API's loops if the JVM was started with its module, and otherwise the plain ones. */
    SketchGaps BEST = Vectors.AVAILABLE ? new VectorSketchGaps() : new ScalarSketchGaps();

    /**
     * For each of some slots, adds the sum of each lane's widest gap in any reading to {@code gaps}, from its start.
     *
     * @param lanes laid out as a sketch: all ones in the first place of each lane that counts, and otherwise 0
     */
    void sum(Sketches.Sketch rider, short[] lanes, short[][] chunks, int[] slots, int from, int to, long[] gaps);

    /** Adds the readings of {@code count} points, times the sign, to lanes that lie {@code step} apart. */
    void add(int[] readings, int firstPoint, int count, short sign, short[] sums, int at, int step);
}
