package io.tailwatch.region.results;

/** The results of one search. It has the same id on every server that holds it. */
final class Part {
    static final int NO_TWIN = -1;

    final long id;
    final long tick;

    /** The server that searched. */
    final int origin;

    final Coverage coverage;
    PackedResults results;
    long storedNanos;

    /** The other server that holds it, or is being sent it. */
    int twin = NO_TWIN;

    Part(long id, long tick, int origin, Coverage coverage, PackedResults results) {
        this.id = id;
        this.tick = tick;
        this.origin = origin;
        this.coverage = coverage;
        this.results = results;
    }
}
