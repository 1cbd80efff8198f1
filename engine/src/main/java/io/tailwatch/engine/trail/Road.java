package io.tailwatch.engine.trail;

/** What a {@link Trail} has looked up for one edge. */
final class Road {
    static final int BYTES = 52;

    /** The edge, and the rows that this was looked up for. */
    long tag = -1;

    /** See {@link io.tailwatch.roads.distance.JunctionRuler#startOf}. */
    int start;

    /** Of its chain. */
    int length;

    /** Where the rows of that chain's two junctions start. */
    int firstRow;

    int lastRow;

    /** See {@link Gates#latestStandOn}. */
    int latestStand;
}
