package io.tailwatch.region.results;

import java.util.List;

/** The whole cluster's results, from any server. Called, and calls back, on the loop that delivers results. */
public interface ResultSource {
    /**
     * Fills and then ends these: one closed tick, or consecutive past ones for the same queries. It waits for a search
     * only until the tick's cutoff. On the manual clock there is none, and lost results are computed again. A past tick whose
     * results are on servers that have stalled is {@link TickResults#putOff put off}.
     */
    void collect(List<TickResults> ticks, Runnable onNews);

    /** The last of the ticks from this one on for which no server is known to have any result, or else the tick before. */
    default long lostThrough(long tick) {
        return tick - 1;
    }
}
