package io.tailwatch.roads.distance;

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
    int SUMMARY = 3 * LANES;

    /** Adds the point's lanes to {@code sums[at]} up to {@code sums[at + LANES - 1]}. */
    void add(long point, int[] sums, int at);

    /** No lane of any point is higher. */
    int greatest();

    /**
     * Sets {@link #SUMMARY} ints for each block of {@code ticks} points: its lanes' sums, then their lowest values, then
     * their highest. Lanes stop at the cap, which keeps sums from wrapping and never widens a difference.
     */
    void summarise(long[] points, int from, int blocks, int ticks, int cap, int[] summaries);

    /** Reads a word of what the point's lanes are made from, so that a later call finds it in the cache. */
    int touch(long point);

    /** Like {@link #add(long, int[], int)}, for sums that must not wrap. */
    void add(long point, long[] sums, int at);
}
