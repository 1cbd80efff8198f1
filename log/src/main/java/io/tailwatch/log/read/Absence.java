package io.tailwatch.log.read;

import io.tailwatch.consensus.Groups;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.shards.Rounds;
import io.tailwatch.log.shards.Shards;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Which groups have had no leader that can commit for longer than an election takes, as this server sees it. Thread-safe. */
public final class Absence {
    private static final Duration LOST_AFTER = Duration.ofSeconds(30);

    private final Shards shards;
    private final LongSupplier nanos;
    private final Map<Integer, Long> leaderlessSince = new ConcurrentHashMap<>();

    public Absence(Shards shards, LongSupplier nanos) {
        this.shards = shards;
        this.nanos = nanos;
    }

    /** Often after any news of servers or leaders. A server that is cut off knows nothing of the groups. */
    public void review() {
        boolean hasMajority = shards.liveness().hasMajority();
        List<Integer> leaderless = shards.generations()
                .groups(shards.founding())
                .filter(group -> hasMajority && isLeaderless(group))
                .boxed()
                .toList();
        leaderlessSince.keySet().retainAll(leaderless);
        leaderless.forEach(group -> leaderlessSince.putIfAbsent(group, nanos.getAsLong()));
    }

    /** See {@code PositionLog.isAbsent}. A new shard seals nothing of its own while it lacks the last tick of an old one. */
    public boolean isAbsent(int shard, long tick) {
        int group = shards.groupAt(shard, tick);
        if (group == Shards.FORGOTTEN || isAbsent(group)) {
            return true;
        }
        Generations view = shards.generations();
        return view.copyingInto(group)
                .filter(layout -> view.layouts(shards.founding())
                        .oldest()
                        .shardsOf(layout.sliceOf(shard))
                        .anyMatch(source -> isAbsent(view.newestGroup(source))))
                .isPresent();
    }

    /** Whether it has been succeeded, and may never return. An old layout's shard gets the time that a renewal would give it. */
    boolean isLost(int group) {
        Generations view = shards.generations();
        Long since = leaderlessSince.get(group);
        return group < view.newestGroup(Groups.shardOf(group))
                || (view.hasSuccessor(group) && since != null && nanos.getAsLong() - since > LOST_AFTER.toNanos());
    }

    /** The manual clock waits for every shard. One that is back counts at once, since the next review may come after a close. */
    public boolean isAbsent(int group) {
        Long since = leaderlessSince.get(group);
        return since != null
                && !shards.clock().manual()
                && nanos.getAsLong() - since > Rounds.PATIENCE.toNanos()
                && isLeaderless(group);
    }

    private boolean isLeaderless(int group) {
        return shards.leader(group) == Shards.NOBODY || !shards.canCommit(group);
    }
}
