package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.disk.DiskRecord;
import io.tailwatch.consensus.repair.SpareTime;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.DivergenceCheck;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.links.Founding;
import java.util.List;

/** What every part of this server's consensus shares. */
record LocalServer(
        ClusterConfig config,
        int self,
        Liveness liveness,
        Messenger messenger,
        DiskRecord diskRecord,
        Founding founding,
        DivergenceCheck divergenceCheck,
        Tuning tuning,
        SpareTime spareTime,
        Runnable onLeadChange) {
    static long millis() {
        return System.nanoTime() / 1_000_000;
    }

    List<Integer> members() {
        return liveness.members().stream().map(Member::id).toList();
    }

    boolean isMember(int server) {
        return liveness.memberList().has(server);
    }

    /** Without those that were added and have yet to be heard, which hold nothing. */
    List<Integer> counted() {
        return liveness.counted().stream().map(Member::id).toList();
    }

    boolean countsOnlyItself() {
        return counted().equals(List.of(self));
    }

    /** How many the cluster is founded with. */
    int groups() {
        return config.shards() + 1;
    }
}
