package io.tailwatch.roads.distance;

/**
 * Map coordinates, in decimetres, repaired so that they bound road distance on any graph: for all points p and q,
 * {@code |x(p) - x(q)| <= distance(p, q)} exactly, and likewise y. Coordinates lie in {@code [0, side())}.
 */
public interface Plane {
    /** Both coordinates of a point, as {@code x << 32 | y}. */
    long locate(long point);

    /** The same for the first {@code count} points, into another array. */
    default void locate(long[] points, int count, long[] places) {
        for (int i = 0; i < count; i++) {
            places[i] = locate(points[i]);
        }
    }

    /** A power of two, at most 2^30. */
    int side();

    static int x(long located) {
        return (int) (located >>> 32);
    }

    static int y(long located) {
        return (int) located;
    }
}
