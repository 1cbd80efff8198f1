package io.tailwatch.engine.trail;

/** What a {@link Trail} has looked up for one chain. */
final class Road {
    int length;

    /** Where the rows of its two junctions start. */
    int firstRow;

    int lastRow;

    /** See {@link Gates#latestStandOn}. */
    int latestStand;
}
