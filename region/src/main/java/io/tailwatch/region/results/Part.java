package io.tailwatch.region.results;

import java.util.List;

/** The results of one search. It has the same id on every server that holds it. */
final class Part {
    static final long NO_TWIN = 0;

    final long id;
    final long tick;

    /** The server that searched. */
    final int origin;

    final Coverage coverage;
    PackedResults results;
    long storedNanos;

    /** The name of the other store that was last known to hold it. */
    long twin = NO_TWIN;

    int copiesUnderWay;

    Part(long id, long tick, int origin, Coverage coverage, PackedResults results) {
        this.id = id;
        this.tick = tick;
        this.origin = origin;
        this.coverage = coverage;
        this.results = results;
    }

    /** Every region finds a silence for itself, so it needs no copy. */
    static Part silence(long tick, int origin) {
        Part part = new Part(0, tick, origin, Coverage.SILENCE, PackedResults.of(List.of()));
        part.twin = ~NO_TWIN;
        return part;
    }

    /** No gateway gets it before, so whatever a subscriber has had outlives any one server. */
    boolean wasCopied() {
        return twin != NO_TWIN;
    }
}
