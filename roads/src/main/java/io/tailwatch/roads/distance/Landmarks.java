package io.tailwatch.roads.distance;

import java.util.Arrays;

/**
 * Road distances to a few far-apart nodes, one a lane. Each lane f lies in {@code [0, 2^30]} and has
 * {@code |f(p) - f(q)| <= distance(p, q)} exactly, so over any ticks {@code |sum f(p) - sum f(q)|} is a floor for the
 * summed distance. Thread-safe.
 *
 * <p>Sums kept in ints may wrap. Their wrapped difference is the true difference's residue nearest to zero, so its
 * magnitude is still a floor.
 */
public interface Landmarks {
    int LANES = 8;

    /** Adds the point's lanes to {@code sums[at]} up to {@code sums[at + LANES - 1]}. */
    void add(long point, int[] sums, int at);

    /** Sets the lanes of each of the first blocks of {@code period} points to their sums. */
    default void sum(long[] points, int blocks, int period, int[] sums) {
        Arrays.fill(sums, 0, blocks * LANES, 0);
        for (int i = 0; i < blocks * period; i++) {
            add(points[i], sums, i / period * LANES);
        }
    }

    /** Reads a word of what the point's lanes are made from, so that a later call finds it in the cache. */
    int touch(long point);

    /** Like {@link #add(long, int[], int)}, for sums that must not wrap. */
    void add(long point, long[] sums, int at);
}
