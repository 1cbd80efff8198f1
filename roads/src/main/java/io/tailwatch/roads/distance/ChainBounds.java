package io.tailwatch.roads.distance;

/**
 * Bounds on distances that take one cache line for each point. A <em>chain</em> is the road between two neighbouring
 * junctions. Thread-safe.
 */
public interface ChainBounds {
    /** At least the distance between two points. It is far above any, unless they are on one chain or on two that meet. */
    long atMost(long point, long other);

    /** A number that names the point's chain. */
    long chainOf(long point);

    /**
     * How far a point is from the nearer end of its chain. A way between two chains leaves one and enters the other, so
     * it is at least as long as both depths together.
     */
    long depth(long point);
}
