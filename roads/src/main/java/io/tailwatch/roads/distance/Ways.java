package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;

/**
 * The shortest ways between two edges, in one long. They give the distance between any two points of those edges with no lookup.
 *
 * <p>A way leaves each edge by one of its ends, or stays on the edge that both points share. So it is as long as a constant, plus or
 * minus each offset. The four constants take 16 bits each. In the number of a constant's place, 2 says that the first point's offset
 * is taken off, and 1 that the other's is.
 */
public final class Ways {
    /** True of any two edges, and gives no distance. */
    public static final long UNKNOWN = -1;

    /** Stands for a constant of this much or more. */
    private static final long LARGE = Character.MAX_VALUE;

    private Ways() {}

    /** The edges of two points, as {@link Distances#ways} takes them. */
    public static long edges(long point, long other) {
        return Point.of(Point.edge(point), 0) | other >>> 32;
    }

    /**
     * The distance, or a negative number if a way whose constant did not fit could be shorter. Such a way is at least
     * {@link #LARGE} less both offsets.
     */
    public static long distance(long ways, long point, long other) {
        long x = Point.offset(point);
        long y = Point.offset(other);
        // On one edge the first constant is 0. On two, the points' own difference is above any answer.
        long along = Math.abs(point - other) + (ways & LARGE);
        long back = Math.min((ways & LARGE) + y, (ways >>> 16 & LARGE) - y) + x;
        long onward = Math.min((ways >>> 32 & LARGE) + y, (ways >>> 48) - y) - x;
        long least = Math.min(along, Math.min(back, onward));
        return least | (LARGE - 1 - least - x - y) >> 63;
    }

    /** From two edges' {@link ChainTable spans}, and the distances between their chains' ends. */
    static long of(long span, long otherSpan, long firstToFirst, long firstToLast, long lastToFirst, long lastToLast) {
        long x = ChainTable.toFirst(span, 0);
        long y = ChainTable.toFirst(otherSpan, 0);
        long restX = ChainTable.length(span) - x;
        long restY = ChainTable.length(otherSpan) - y;
        int firsts = placeOfFirsts(span, otherSpan);
        return at(firsts, x + firstToFirst + y)
                | at(firsts ^ 1, x + firstToLast + restY)
                | at(firsts ^ 2, restX + lastToFirst + y)
                | at(firsts ^ 3, restX + lastToLast + restY);
    }

    /**
     * Adds the way along the chain that both edges are on. The edge that starts farther along it is left towards the chain's first end,
     * and the other towards its last. Two that start at one place are both left by their starts.
     */
    static long alongChain(long ways, long span, long otherSpan) {
        long ahead = ChainTable.toFirst(span, 0) - ChainTable.toFirst(otherSpan, 0);
        int place = ahead == 0 ? 0 : placeOfFirsts(span, otherSpan) ^ (ahead > 0 ? 1 : 2);
        long constant = Math.min(Math.abs(ahead), ways >>> place * Character.SIZE & LARGE);
        return (ways & ~at(place, LARGE)) | at(place, constant);
    }

    /** Of the way that leaves both edges towards their chains' first ends. */
    private static int placeOfFirsts(long span, long otherSpan) {
        return (int) (span >>> 63 << 1 | otherSpan >>> 63);
    }

    private static long at(int place, long constant) {
        return Math.min(constant, LARGE) << place * Character.SIZE;
    }
}
