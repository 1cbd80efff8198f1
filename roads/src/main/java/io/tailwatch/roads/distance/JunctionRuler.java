package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;

/**
 * The parts that a distance is made of, for a caller that measures between many points round the same few junctions. A way
 * leaves each point's {@link ChainBounds chain} by one of its two ends, or stays on the chain that they share. One thread at a time.
 */
public final class JunctionRuler {
    /** The heap that one takes. */
    public static final int BYTES = 60_000;

    private final ChainTable chains;
    private final NearTable near;
    private final FarDistances far;

    JunctionRuler(ChainTable chains, NearTable near, FarDistances far) {
        this.chains = chains;
        this.near = near;
        this.far = far;
    }

    /** Names the point's chain by its two junctions. */
    public long chainOf(long point) {
        return chains.chainOf(point);
    }

    public static int firstOf(long chain) {
        return ChainTable.first(chain);
    }

    public static int lastOf(long chain) {
        return ChainTable.last(chain);
    }

    /** Along its chain. */
    public int toFirst(long point) {
        return (int) ChainTable.toFirst(chains.span(Point.edge(point)), point);
    }

    /** Each point of this one's edge lies {@code |start + offset|} along the chain. */
    public int startOf(long point) {
        return (int) (chains.span(Point.edge(point)) >> 32);
    }

    public int chainLength(long point) {
        return (int) ChainTable.length(chains.span(Point.edge(point)));
    }

    /** The distance, or a negative number, as is likely beyond about 700 m. Many lookups from one junction share a few cache lines. */
    public int ifNear(int from, int to) {
        return near.inRowWithoutWaiting(from, to);
    }

    /** When many are measured from one, pass that one first. */
    public long between(int from, int to) {
        int distance = near.between(from, to);
        return distance >= 0 ? distance : far.between(from, to);
    }
}
