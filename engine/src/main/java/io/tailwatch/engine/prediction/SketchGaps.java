package io.tailwatch.engine.prediction;

import io.tailwatch.roads.distance.Vectors;

/** The inner loop over {@link Sketches}. Gaps wrap at 16 bits. */
interface SketchGaps {
    /** The Vector API's loop if the JVM was started with its module, and otherwise the plain one. */
    SketchGaps BEST = Vectors.AVAILABLE ? new VectorSketchGaps() : new ScalarSketchGaps();

    /**
     * For each of some sketches, adds to {@code gaps}, from its start, two sums of each lane's widest gap in any reading. The low half's
     * is over all lanes, and the high half's over some.
     *
     * @param lanes laid out as a sketch: all ones in the first place of each lane, in the second of those some, and otherwise 0
     */
    void sum(Sketches.Sketch rider, int[] lanes, Sketches sketches, int[] addresses, int from, int to, long[] gaps);

    /** No lane counts for more, so that all fit an int twice over. */
    int WIDEST = 1 << 26;

    /**
     * Sets each path's lower bound to the sum of each lane's widest gap from the rider, taking every sum to be the one nearest its
     * anchor's. It is 0 unless all of those are off by less than the number in the path's place of the slacks.
     */
    void sumUnwrapped(AnchoredBounds.Lanes rider, Sketches sketches, AnchoredBounds.Batch batch);
}
