package io.tailwatch.region;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Measure;

/** A query that waits for several regions' matches within a limit, and the best so far. Thread-safe. */
public final class PendingMerge {
    final int index;
    final int tier;
    final boolean costly;
    final int[] servers;
    final byte[] probe;
    final long limitDm;
    private final int k;

    /** Whether nothing that scores above the limit can be listed, however few are found. */
    private final boolean limitIsFinal;

    // To be read once the last merge is done: the best matches, and what the other regions' searches took beyond an
    // ordinary one's.
    Matches best = Matches.NONE;
    long remoteNanos;

    /** Whether no region that has answered lacked a position. */
    boolean whole = true;

    private int awaited;

    /** It waits for those servers, and for the search here. */
    PendingMerge(int index, Probe probe, int[] servers) {
        this.index = index;
        tier = probe.tier();
        costly = probe.extraNanos() > 0;
        this.servers = servers;
        this.probe = probe.encode();
        k = probe.k();
        limitDm = probe.limitDm();
        limitIsFinal = limitDm == Watch.NO_LIMIT || probe.measure() == Measure.TRAIL;
        awaited = servers.length + 1;
    }

    /** Takes one region's matches, and says whether they were the last. */
    synchronized boolean merge(Matches matches, long extraNanos, boolean regionIsWhole) {
        whole &= regionIsWhole;
        // A region that lacks a shard may still have an old path of a vehicle that another has anew.
        best = whole ? best.merge(matches, k) : best.merge(matches, 2 * k).firstDistinct(k);
        remoteNanos += extraNanos;
        return --awaited == 0;
    }

    /**
     * Whether the merge is exact. Every region that can own a path within the limit gave its k best within it. So a
     * path that is missing either has k better ones in its own region or scores above the limit, and then cannot
     * displace any of k matches within it.
     */
    synchronized boolean settled() {
        return best.size() == k || limitIsFinal;
    }
}
