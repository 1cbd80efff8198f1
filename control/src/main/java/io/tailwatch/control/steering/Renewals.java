package io.tailwatch.control.steering;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.Run;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.ShardLine;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a shard's lease stops being extended, and when the shard gets a new generation. A wrong guess costs only
 * time: {@link ShardLine} keeps it safe. See journal/lease.md. On the steering loop only.
 */
final class Renewals {
    private static final Logger LOG = LoggerFactory.getLogger(Renewals.class);

    /** Longer than an election. A lease that is suspended for nothing costs two entries. */
    private static final Duration SUSPEND_AFTER = Duration.ofSeconds(2);

    /** A renewal costs two windows of exact results, so a restart gets this long however soon the lease ends. */
    private static final Duration RENEW_AFTER = Duration.ofSeconds(25);

    /** For the founders to elect a leader before the first positions come. */
    private static final Duration HEAD_START = Duration.ofSeconds(3);

    /** A control group that is away for longer was not just electing, and the shards may be returning with it. */
    private static final Duration OUTAGE = Duration.ofSeconds(10);

    /** @param stuckSince when a replica was last seen to be replaying its log, if that is later */
    private record Silence(int group, long since, long stuckSince) {}

    private final int shards;
    private final Schedule schedule;
    private final Liveness liveness;
    private final HostedGroups groups;
    private final Map<Integer, Silence> silences = new HashMap<>();
    private long watchedAt;

    Renewals(int shards, Schedule schedule, Liveness liveness, HostedGroups groups) {
        this.shards = shards;
        this.schedule = schedule;
        this.liveness = liveness;
        this.groups = groups;
    }

    /** Called often on every server, so that one which takes over the lead need not begin the wait again. */
    void watch(ClusterState state, long nanos) {
        if (schedule.manual() || !liveness.hasMajority() || !(groups.leads(Groups.CONTROL) || works(Groups.CONTROL))) {
            return;
        }
        if (nanos - watchedAt >= OUTAGE.toNanos()) {
            silences.clear();
        }
        watchedAt = nanos;
        lastingShards(state).forEach(shard -> observe(shard, state.generations().newestGroup(shard), nanos));
    }

    /** The commands that are due. The manual clock has no lease, and waits for its shards. */
    List<Command> next(ClusterState state, long nanos) {
        return (schedule.manual() ? IntStream.empty() : lastingShards(state))
                .mapToObj(shard -> next(state, shard, nanos))
                .flatMap(Optional::stream)
                .toList();
    }

    private IntStream lastingShards(ClusterState state) {
        return state.generations().layouts(shards).lasting().shards();
    }

    private Optional<Command> next(ClusterState state, int shard, long nanos) {
        ShardLine line = state.generations().of(shard);
        int generation = line.newest().number();
        int group = Groups.of(shard, generation);
        Silence silence = observe(shard, group, nanos);
        if (silence == null) {
            return line.isSuspended() ? Optional.of(new Command.Resume(shard, generation)) : Optional.empty();
        }
        if (!line.isSuspended()) {
            boolean isDue = nanos - silence.since >= SUSPEND_AFTER.toNanos() && boundsAllThatWasTaken(state);
            return isDue
                    ? Optional.of(new Command.Suspend(shard, generation, unusedTicks(state, schedule)))
                    : Optional.empty();
        }
        if (nanos - silence.stuckSince < RENEW_AFTER.toNanos() || tickIn(HEAD_START) <= line.leaseEnd()) {
            return Optional.empty();
        }
        List<Run> founders = groups.foundersFor(shard);
        // A position must be on two disks.
        if (founders.size() < Math.min(2, state.membership().members().size())) {
            return Optional.empty();
        }
        LOG.warn(
                "{} has had no leader for {} s, so a new generation begins on servers {}",
                Groups.name(group),
                Duration.ofNanos(nanos - silence.since).toSeconds(),
                founders.stream().map(Run::server).toList());
        return Optional.of(new Command.Renew(shard, generation, founders));
    }

    private boolean works(int group) {
        return groups.leader(group).stream().anyMatch(liveness::isUp) && groups.hasQuorum(group);
    }

    /** A standby's copies use the whole lease, so every view that let it copy must lie that far back. */
    static int unusedTicks(ClusterState state, Schedule schedule) {
        return state.fixedThrough() - Lease.TICKS >= state.tenure().firstTick()
                ? Lease.TICKS - TickClock.leasedTicks(schedule)
                : 0;
    }

    /** Null while the group works. */
    private @Nullable Silence observe(int shard, int group, long nanos) {
        if (works(group)) {
            silences.remove(shard);
            return null;
        }
        Silence known = silences.get(shard);
        Silence silence = known == null || known.group != group
                ? new Silence(group, nanos, nanos)
                : groups.isReplaying(group) ? new Silence(group, known.since, nanos) : known;
        silences.put(shard, silence);
        return silence;
    }

    /** Releases without leases saved positions however long the control group stood still, so it must first have caught up. */
    private boolean boundsAllThatWasTaken(ClusterState state) {
        return state.tenure().role() != Tenure.Role.OWNING || state.fixedThrough() + 1 >= tickIn(Duration.ZERO);
    }

    private long tickIn(Duration wait) {
        return schedule.tickAt(liveness.nowMillis() + wait.toMillis());
    }
}
