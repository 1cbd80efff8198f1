package io.tailwatch.engine.forest;

import io.tailwatch.roads.distance.Vectors;

/** The forest's inner loops. */
interface DwellGaps {
    /** The Vector API's loops if the JVM has them, and otherwise the plain ones. */
    DwellGaps BEST = Vectors.AVAILABLE ? new VectorDwellGaps() : new ScalarDwellGaps();

    /** Above any lower bound, and safe to add to one. */
    int FAR = 1 << 28;

    /** Sets the {@link CoarseReadings#gap gaps} between a run of points and as many others that are a step of 0 or 1 apart, and returns their sum. */
    long gaps(int[] readings, int first, int end, int[] others, int other, int step, int[] gaps);

    /** The first of a run of points whose gap from an earlier point is over the limit, or else the run's end. */
    int firstBeyond(int[] readings, int first, int end, int other, int limit);

    /**
     * The least and the greatest of each half of one field of so many children, with the greatest above. The upper half also takes in both halves
     * of a second field, so far on, of the children that have a bit in {@code deep}.
     */
    long box(int[] lows, int[] highs, int at, int children, int toSecond, int deep);

    /** The bits that one field of so many children all have. */
    int shared(int[] cells, int at, int children);

    /**
     * Compares a rider with the sixteen rows of a leaf, whose fields start at {@code at}. A row's lower bound is the gap between
     * each of its dwell points and each part of the rider, times the ticks that the two share. The row's slack comes off,
     * and what is {@link DwellPoints#spare} of both slacks is added. For that, each dwell point keeps the most ticks that it shares
     * with one of the other's, in the row's first pair.
     *
     * @param lowerBounds takes the sixteen lower bounds
     * @return a bit for each lower bound that is at most the bar
     */
    int siftRows(RiderParts rider, int[] cells, int at, int pairs, int pairSize, int bar, int[] lowerBounds, int out);

    /**
     * The same for sixteen entries that are boxes. A part of the rider is sure to share with a box the ticks that both have,
     * and also as many as the box's size leaves no room for elsewhere. Each of its other ticks adds the lesser gap.
     */
    int siftBoxes(RiderParts rider, int[] lows, int[] highs, int at, int bar, int[] lowerBounds, int out);
}
