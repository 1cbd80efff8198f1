package io.tailwatch.log.shards;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.ShardHash;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.transport.Liveness;
import java.util.List;

/** Which shard a vehicle belongs to, which group has a shard's tick by this server's view, and which servers to ask for it. */
public record Shards(int count, Groups groups, Liveness liveness, TickClock clock) {
    public static final int NOBODY = -1;

    /** In place of the group of a generation that has been forgotten. */
    public static final int FORGOTTEN = -1;

    public int of(long vehicle) {
        return ShardHash.shardOf(vehicle, count);
    }

    /** The group that has the tick, or {@link #FORGOTTEN}. */
    public int groupAt(int shard, long tick) {
        return groupAt(shard, generations().of(shard), tick);
    }

    public static int groupAt(int shard, ShardLine line, long tick) {
        return line.at(tick)
                .map(generation -> Groups.of(shard, generation.number()))
                .orElse(FORGOTTEN);
    }

    public Generations generations() {
        return clock.lease().generations();
    }

    /** The group's leader if it is known and up, else {@link #NOBODY}. */
    public int leader(int group) {
        int leader = groups.leader(group).orElse(NOBODY);
        return leader != NOBODY && liveness.isUp(leader) ? leader : NOBODY;
    }

    /** Whether this server and enough of the group's replicas are up for it to have a leader soon, if it has none. */
    public boolean canCommit(int group) {
        return liveness.hasMajority() && groups.hasQuorum(group);
    }

    /** The replicas that are up, in order of id. */
    public List<Integer> replicas(int group) {
        return groups.replicas(group).stream().filter(liveness::isUp).sorted().toList();
    }
}
