package io.tailwatch.roads.distance;

/**
 * A few far-apart nodes. A point's <em>readings</em> are its road distances to them, but for
 * {@link Towns towns} and {@link LongRoads long roads}. Each reading f lies in {@code [0, 2^30]} and has
 * {@code |f(p) - f(q)| <= distance(p, q)} exactly, so over any ticks {@code |sum f(p) - sum f(q)|} is a floor for the
 * summed distance. Thread-safe.
 */
public interface Landmarks {
    int LANDMARKS = 8;

    /** No reading of any point is higher. */
    int greatest();

    /**
     * Sets the sums of the readings of each block of {@code ticks} points. Readings stop at the cap, which keeps sums from wrapping
     * and never widens a difference.
     */
    void sum(long[] points, int blocks, int ticks, int cap, int[] sums);

    /** Sets each point's readings, in units of two to the power {@code shift} and rounded down. */
    void read(long[] points, int count, int shift, int[] readings);

    /**
     * Adds the same readings, times a sign, to sums that wrap at 16 bits. Those are one half of each of eight ints: the high half if
     * {@code at} is odd. The first point's ints start at {@code at / 2}, and each later one's a {@code stride} further.
     */
    void addTo(long[] points, int from, int count, int shift, int sign, int[] sums, int at, int stride);

    /** Reads a word of what the point's readings are made from, so that a later call finds it in the cache. */
    int touch(long point);
}
