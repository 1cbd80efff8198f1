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

    /** Part of the stored format. The mixing is MurmurHash3's, so that ids with any pattern spread evenly. */
    int of(long vehicle) {
        long hash = (vehicle ^ (vehicle >>> 33)) * 0xff51afd7ed558ccdL;
        hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
        return (int) (((hash >>> 32) * count) >>> 32);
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
