package io.tailwatch.log.shards;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.Layout;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.transport.Liveness;
import java.util.Comparator;
import java.util.List;

/**
 * Which shards have a tick by this server's view, which group of each, and which servers to ask for it.
 *
 * @param founding the count of shards that the cluster was founded with
 */
public record Shards(int founding, Groups groups, Liveness liveness, TickClock clock) {
    public static final int NOBODY = -1;

    /** In place of the group of a generation that has been forgotten. */
    public static final int FORGOTTEN = -1;

    public Layouts layouts() {
        return generations().layouts(founding);
    }

    public Layout layoutAt(long tick) {
        return layouts().at(tick);
    }

    /** How many shards the group's layout has. */
    public int countBeside(int group) {
        return layouts().of(Groups.shardOf(group)).map(Layout::count).orElse(founding);
    }

    /** The group that has the tick, or {@link #FORGOTTEN}. */
    public int groupAt(int shard, long tick) {
        return groupAt(generations(), shard, tick);
    }

    public static int groupAt(Generations view, int shard, long tick) {
        return view.at(shard, tick)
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

    /** A replica that is much nearer than the leader is, or than the next may be, else {@link #NOBODY}. */
    public int nearReplica(int group) {
        List<Integer> replicas = replicas(group);
        int leader = leader(group);
        long farMillis = leader != NOBODY
                ? liveness.distanceMillis(leader)
                : replicas.stream().mapToLong(liveness::distanceMillis).max().orElse(0);
        return replicas.stream()
                .filter(replica -> liveness.distanceMillis(replica) <= farMillis - Liveness.DISTANT_MILLIS)
                .min(Comparator.comparingLong(liveness::distanceMillis))
                .orElse(NOBODY);
    }

    /** The replicas that are up, in order of id. */
    public List<Integer> replicas(int group) {
        return groups.replicas(group).stream().filter(liveness::isUp).sorted().toList();
    }
}
