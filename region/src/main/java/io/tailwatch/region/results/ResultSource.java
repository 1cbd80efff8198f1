package io.tailwatch.region.results;

import java.util.List;

/** The whole cluster's results, from any server. Called, and calls back, on the loop that delivers results. */
public interface ResultSource {
    long NEVER = Long.MAX_VALUE;

    /** A stream that has moved to another server is this close to the present, and is served like a live one. */
    int RECENT_TICKS = 5;

    /**
     * Fills the gathering of a fixed tick as regions finish it, and ends it once it is settled or at the cutoff. With a
     * cutoff of {@link #NEVER} it ends when no region is still at work on the tick.
     */
    void follow(TickResults gathering, long cutoffMillis, Runnable onNews);

    /** Fills the gatherings of consecutive ticks, all for the same queries, with what the regions have, and ends them. */
    void fetch(List<TickResults> gatherings, Runnable onEnd);

    /** Asks for a tick to be computed again. To be repeated while it is wanted. */
    void recompute(long tick);
}
