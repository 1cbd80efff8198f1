package io.tailwatch.log;

import io.tailwatch.consensus.Groups;
import io.tailwatch.transport.Liveness;
import java.util.List;

/** Which shard a vehicle belongs to, which group has a shard's tick by this server's view, and which servers to ask for it. */
record Shards(int count, Groups groups, Liveness liveness, TickClock clock) {
    static final int NOBODY = -1;

    /** In place of the group of a generation that has been forgotten. */
    static final int FORGOTTEN = -1;

    int of(long vehicle) {
        return ShardHash.shardOf(vehicle, count);
    }

    /** The group that has the tick, or {@link #FORGOTTEN}. */
    int groupAt(int shard, long tick) {
        return groupAt(shard, generations().of(shard), tick);
    }

    static int groupAt(int shard, ShardLine line, long tick) {
        return line.at(tick)
                .map(generation -> Groups.of(shard, generation.number()))
                .orElse(FORGOTTEN);
    }

    Generations generations() {
        return clock.lease().generations();
    }

    /** The group's leader if it is known and up, else {@link #NOBODY}. */
    int leader(int group) {
        int leader = groups.leader(group).orElse(NOBODY);
        return leader != NOBODY && liveness.isUp(leader) ? leader : NOBODY;
    }

    /** Whether this server and enough of the group's replicas are up for it to have a leader soon, if it has none. */
    boolean canCommit(int group) {
        return liveness.hasMajority() && groups.hasQuorum(group);
    }

    /** The replicas that are up, in order of id. */
    List<Integer> replicas(int group) {
        return groups.replicas(group).stream().filter(liveness::isUp).sorted().toList();
    }
}
