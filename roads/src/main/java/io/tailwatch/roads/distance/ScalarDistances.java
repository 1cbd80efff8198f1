package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;

/**
 * A way between two points leaves each one's chain by one of its two ends, or stays on the chain they share. The four
 * distances between ends come from the {@link NearTable}, and failing that from {@link FarDistances}.
 */
final class ScalarDistances implements Distances {
    private final ChainTable chains;
    private final NearTable near;
    // One for each end of the first point's chain, so that both stay spread out.
    private final FarDistances fromFirst;
    private final FarDistances fromLast;

    // The two chains last looked up, and the distances between their ends.
    private long knownEnds = -1;
    private long knownOtherEnds = -1;
    private long firstToFirst;
    private long firstToLast;
    private long lastToFirst;
    private long lastToLast;

    ScalarDistances(ChainTable chains, NearTable near, HubLabels labels, FarMemory memory) {
        this.chains = chains;
        this.near = near;
        fromFirst = new FarDistances(labels, memory);
        fromLast = new FarDistances(labels, memory);
    }

    @Override
    public long between(long point, long other) {
        long ends = chains.ends(Point.edge(point));
        long span = chains.span(Point.edge(point));
        long otherEnds = chains.ends(Point.edge(other));
        long otherSpan = chains.span(Point.edge(other));
        long x = ChainTable.toFirst(span, point);
        long y = ChainTable.toFirst(otherSpan, other);
        long restX = ChainTable.length(span) - x;
        long restY = ChainTable.length(otherSpan) - y;
        long direct = ends == otherEnds ? Math.abs(x - y) : Envelopes.UNREACHED;
        // Any other way must leave the chain and come back. This spares looking up a long chain's distant ends.
        if (direct <= Math.min(x, restX) + Math.min(y, restY)) {
            return direct;
        }
        if (ends != knownEnds || otherEnds != knownOtherEnds) {
            knownEnds = ends;
            knownOtherEnds = otherEnds;
            readCorners();
        }
        long viaFirst = x + Math.min(firstToFirst + y, firstToLast + restY);
        long viaLast = restX + Math.min(lastToFirst + y, lastToLast + restY);
        return Math.min(direct, Math.min(viaFirst, viaLast));
    }

    @Override
    public void nearWays(long[] points, long[] others, int count, long[] out) {
        for (int i = 0; i < count; i++) {
            out[i] = nearWay(points[i], others[i]);
        }
    }

    /** The shortest way that stays on the chain, or leaves it between ends that the near table has. */
    long nearWay(long point, long other) {
        long ends = chains.ends(Point.edge(point));
        long span = chains.span(Point.edge(point));
        long otherEnds = chains.ends(Point.edge(other));
        long otherSpan = chains.span(Point.edge(other));
        long x = ChainTable.toFirst(span, point);
        long y = ChainTable.toFirst(otherSpan, other);
        long restY = ChainTable.length(otherSpan) - y;
        long viaFirst = x + nearWay(ChainTable.first(ends), otherEnds, y, restY);
        long viaLast = ChainTable.length(span) - x + nearWay(ChainTable.last(ends), otherEnds, y, restY);
        return Math.min(ends == otherEnds ? Math.abs(x - y) : Envelopes.UNREACHED, Math.min(viaFirst, viaLast));
    }

    private long nearWay(int junction, long ends, long toFirst, long toLast) {
        int first = near.between(junction, ChainTable.first(ends));
        int last = near.between(junction, ChainTable.last(ends));
        return Math.min(
                first < 0 ? Envelopes.UNREACHED : first + toFirst, last < 0 ? Envelopes.UNREACHED : last + toLast);
    }

    /** The near table is read for all four first, so that the cache misses overlap. */
    private void readCorners() {
        int first = ChainTable.first(knownEnds);
        int last = ChainTable.last(knownEnds);
        int otherFirst = ChainTable.first(knownOtherEnds);
        int otherLast = ChainTable.last(knownOtherEnds);
        firstToFirst = near.between(first, otherFirst);
        firstToLast = near.between(first, otherLast);
        lastToFirst = near.between(last, otherFirst);
        lastToLast = near.between(last, otherLast);
        firstToFirst = firstToFirst < 0 ? fromFirst.between(first, otherFirst) : firstToFirst;
        firstToLast = firstToLast < 0 ? fromFirst.between(first, otherLast) : firstToLast;
        lastToFirst = lastToFirst < 0 ? fromLast.between(last, otherFirst) : lastToFirst;
        lastToLast = lastToLast < 0 ? fromLast.between(last, otherLast) : lastToLast;
    }
}
