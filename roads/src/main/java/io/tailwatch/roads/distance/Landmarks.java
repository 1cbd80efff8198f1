package io.tailwatch.roads.distance;

/**
 * A few far-apart nodes. A point's <em>readings</em> are its road distances to them, but for
 * {@link Towns towns} and {@link LongRoads long roads}. Each reading f lies in {@code [0, 2^30]} and has
 * {@code |f(p) - f(q)| <= distance(p, q)} exactly, so over any ticks {@code |sum f(p) - sum f(q)|} is a lower bound for the
 * summed distance. Thread-safe.
 */
public interface Landmarks {
    int LANDMARKS = 8;

    /** No reading of any point is higher. */
    int greatest();

    /** Sets each point's readings, in units of two to the power {@code shift} and rounded down. */
    void read(long[] points, int count, int shift, int[] readings);

    /**
     * Adds the same readings, times a sign, to one <em>lane</em> of sums that wrap at 16 bits. Eight ints hold two lanes, the odd one in their
     * high halves, and lanes come in fours. The first point's lanes start at {@code first}, and each later one's a {@code stride} further.
     */
    void addTo(long[] points, int from, int count, int shift, int sign, int[] sums, int first, int lane, int stride);

    /** Reads a word of what the point's readings are made from, so that a later call finds it in the cache. */
    int touch(long point);
}
