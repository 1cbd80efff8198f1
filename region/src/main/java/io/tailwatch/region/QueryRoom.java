package io.tailwatch.region;

import io.tailwatch.control.QueryCost;
import io.tailwatch.control.QueryLoad;
import io.tailwatch.engine.search.PredictingEngine;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.region.results.ResultSpace;

/**
 * The heap that a region has for queries, however they are spread and whoever probes it. Its own queries come first. Probes on
 * their way and the watches of other regions' queries have bounded parts, and the rest holds what searches keep between ticks.
 * See journal/the-peak.md.
 *
 * @param bytes for all of that
 * @param mostOwnBytes beyond this it takes no more queries of its own. It counts on heap that the queries of this moment do
 *     not need, since more may be admitted before the region is told again.
 */
public record QueryRoom(long bytes, long mostOwnBytes) {
    /** Of a full cluster's {@link #bytes}. */
    public static final double OWN_SHARE = 5.0 / 8;

    public static final double PROBE_SHARE = 1.0 / 16;

    /** A packed match in the store, which keeps as many of another region's as of its own. */
    public static final int STORED_BYTES_PER_K = 16 * ResultSpace.ALWAYS_KEPT / 2;

    private static final double GUEST_SHARE = 1.0 / 4;

    /** A {@link LocalQuery} and a {@link PendingMerge}, with what they refer to, and a row of the {@link Routines}. */
    private static final int QUERY_BYTES = 400;

    /** A match that waits for other regions' matches. */
    private static final int PENDING_BYTES_PER_K = 20;

    private static final int BYTES_PER_K = STORED_BYTES_PER_K + PENDING_BYTES_PER_K;

    /** A probe carries its rider's packed path, at up to this much a leap. */
    public static final int PROBE_BYTES_PER_TICK = 7;

    /** In the query, and in the keys of its watch. */
    private static final int EXCLUDED_BYTES = 48;

    /** Until it is told. */
    static final QueryRoom USUAL = new QueryRoom(
            (long) (PredictingEngine.HEAP_SHARE * Runtime.getRuntime().maxMemory()),
            Runtime.getRuntime().maxMemory());

    /** The most that one of a region's own queries takes, if its searches keep nothing. */
    public static long ownBytes(int window, int k) {
        return QUERY_BYTES
                + PredictingEngine.EMPTY_WATCH_BYTES
                + (long) PROBE_BYTES_PER_TICK * window
                + (long) BYTES_PER_K * k;
    }

    public static long ownBytes(int window, Query query) {
        return ownBytes(window, query.k())
                + (query.measure() == Measure.TRAIL ? trailBytes(window) : 0)
                + (long) EXCLUDED_BYTES * query.exclude().size();
    }

    /** At least that, for admission. The larger k that a trail query is charged pays for some of its trail. */
    public static QueryCost ownCost(int window) {
        long paid = (long) BYTES_PER_K * (QueryLoad.chargedK(1, Measure.TRAIL) - 1);
        return new QueryCost(ownBytes(window, 0), BYTES_PER_K, Math.max(0, trailBytes(window) - paid), EXCLUDED_BYTES);
    }

    private static long trailBytes(int window) {
        return (2L * Long.BYTES + PROBE_BYTES_PER_TICK) * window;
    }

    /** How many other regions' queries may keep a watch here. */
    long mostGuests() {
        return (long) (GUEST_SHARE * (double) bytes) / PredictingEngine.EMPTY_WATCH_BYTES;
    }

    /** What is left for searches to keep. */
    long keptBytes(long ownBytes, long guests) {
        long taken = ownBytes + guests * PredictingEngine.EMPTY_WATCH_BYTES;
        return Math.max(0, (long) ((1 - PROBE_SHARE) * (double) bytes) - taken);
    }

    /** The probes that it may have on their way. It then holds them once, and as many of the other regions' twice. */
    public long probeBytes() {
        return (long) (PROBE_SHARE / OWN_SHARE * (double) mostOwnBytes / 3);
    }
}
