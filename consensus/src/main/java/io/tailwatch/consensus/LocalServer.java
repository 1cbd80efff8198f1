package io.tailwatch.consensus;

import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.ListVersion;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.List;

/** What every part of this server's consensus shares. */
record LocalServer(
        ClusterConfig config,
        int self,
        Liveness liveness,
        Messenger messenger,
        DiskRecord diskRecord,
        History history,
        AcceptedLoss acceptedLoss,
        Solitude solitude,
        Tuning tuning,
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

    boolean countsMostOf(List<Integer> voters) {
        return voters.stream().filter(counted()::contains).count() > voters.size() / 2;
    }

    /** The last restore or accepted loss that the list of members shows. */
    long listBrokenAtMillis() {
        return ListVersion.brokenAtMillis(liveness.memberList().version());
    }

    boolean countsOnlyItself() {
        return counted().equals(List.of(self));
    }

    /** It has run alone, has now heard of other servers, and they have yet to vouch for its disk. */
    boolean awaitsWitnesses() {
        return solitude.lasts() && !countsOnlyItself();
    }

    /** How many the cluster is founded with. */
    int groups() {
        return config.shards() + 1;
    }
}
