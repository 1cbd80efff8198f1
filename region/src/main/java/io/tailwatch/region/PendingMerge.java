package io.tailwatch.region;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;

/** A query that waits for other regions, and the best matches so far. */
final class PendingMerge {
    final int index;
    final int[] servers;
    final byte[] probe;
    final long limitDm;
    private final int k;
    private Matches best;
    private int awaited;

    PendingMerge(int index, Probe probe, int[] servers, Matches local) {
        this.index = index;
        this.servers = servers;
        this.probe = probe.encode();
        k = probe.k();
        limitDm = probe.limitDm();
        best = local;
        awaited = servers.length;
    }

    /** Takes one region's reply, and says whether it was the last. */
    boolean merge(Matches reply) {
        best = best.merge(reply, k);
        return --awaited == 0;
    }

    /**
     * Whether the merge is exact. Every region that can own a path within the limit gave its k best within it. So a
     * path that is missing either has k better ones in its own region or scores above the limit, and then cannot
     * displace any of k matches within it.
     */
    boolean settled() {
        return best.size() == k || limitDm == Watch.NO_LIMIT;
    }

    Matches best() {
        return best;
    }
}
