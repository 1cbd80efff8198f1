package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.transport.Liveness;
import java.util.List;

/** Which shard a vehicle belongs to, and which servers to ask for it. */
record Shards(int count, Groups groups, Liveness liveness) {
    static final int NOBODY = -1;

    static int group(int shard) {
        return shard + 1;
    }

    int of(long vehicle) {
        return ShardHash.shardOf(vehicle, count);
    }

    /** The shard's leader if it is known and up, else {@link #NOBODY}. */
    int leader(int shard) {
        int leader = groups.leader(group(shard)).orElse(NOBODY);
        return leader != NOBODY && liveness.isUp(leader) ? leader : NOBODY;
    }

    /** Whether this server and enough of the shard's replicas are up for it to have a leader soon, if it has none. */
    boolean canCommit(int shard) {
        return liveness.hasMajority() && groups.hasQuorum(group(shard));
    }

    /** The replicas that are up, in order of id. */
    List<Integer> replicas(int shard) {
        return groups.replicas(group(shard)).stream()
                .filter(liveness::isUp)
                .sorted()
                .toList();
    }
}
