package io.tailwatch.matching;

import io.tailwatch.matching.Sketches.Sketch;
import java.util.Arrays;

/**
 * The ticks in which a rider's point lies far from the rest of its window. Each adds much the same huge term to every
 * score, which would swamp the small differences that floors rely on.
 *
 * @param ticks in rising order
 * @param anchors for each, the rider's point at the nearest tick that is no stray
 * @param gapsDm the distance from each point to its anchor
 * @param repaired the sketch of the rider with every stray replaced by its anchor
 */
record Strays(long[] ticks, long[] points, long[] anchors, long[] gapsDm, Sketch repaired) {
    boolean has(long tick) {
        return Arrays.binarySearch(ticks, tick) >= 0;
    }

    /** About what they add to the score of a path that stays near the anchors. */
    long weight() {
        return Arrays.stream(gapsDm).sum();
    }
}
