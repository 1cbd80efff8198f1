package io.tailwatch.control.steering;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.consensus.Run;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.log.Layout;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.ShardCount;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, on the control leader, when a cluster that has grown gets more shards, and takes it through the steps of
 * {@link Layouts}. A wrong guess costs only time. See journal/resharding.md. On its loop only.
 */
public final class Resharder {
    /** {@code hasRoom} says whether the heaps could hold the log in so many more shards as well. */
    public record Parts(
            ClusterConfig config,
            Loop loop,
            LongSupplier nanos,
            TickClock clock,
            Liveness liveness,
            HostedGroups groups,
            PositionLog log,
            Supplier<ClusterState> state,
            IntPredicate hasRoom,
            Function<Command, CompletableFuture<Void>> commit) {}

    /** Completes once every shard of the layout has sealed the tick, which until it is settled means that they have all of it. */
    private record Survey(int firstShard, long tick, long sinceNanos, List<CompletableFuture<Long>> answers) {
        boolean hasSucceeded() {
            return answers.stream().allMatch(answer -> answer.state() == Future.State.SUCCESS);
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(Resharder.class);

    /** Servers are added one by one. The wait doubles with each attempt that is abandoned. */
    private static final Duration CALM = Duration.ofSeconds(60);

    private static final int MOST_DOUBLINGS = 12;

    /** A copy that stands still for so long is abandoned. */
    private static final Duration STUCK = Duration.ofSeconds(60);

    /** So is one that is so much longer than it need be. */
    private static final Duration OVERDUE = Duration.ofMinutes(10);

    /** For the last copies. It outlasts an election or a restart, and meanwhile the new shards' open ticks take heap. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private final Parts parts;
    private final Window window;
    private final LongOperations operations;
    private @Nullable Survey survey;
    private boolean isCommitting;
    private List<Integer> members = List.of();
    /** On every server, so that no election begins the wait again. */
    private long membersSinceNanos;

    /** Since when this server has led, and the last copies have been due. */
    private long waitsSinceNanos;

    public Resharder(Parts parts) {
        this.parts = parts;
        window = new Window(parts.config.window());
        operations = new LongOperations(parts.config.shards(), parts.liveness, parts.groups);
        waitsSinceNanos = parts.nanos.getAsLong();
    }

    /** A few times a second. */
    public void review() {
        noteMembers(parts.state.get());
        if (parts.clock.manual() || !parts.groups.leads(Groups.CONTROL) || !parts.liveness.hasMajority()) {
            endSurvey();
            restartWait();
        } else if (!isCommitting) {
            next(parts.state.get()).ifPresent(command -> {
                isCommitting = true;
                parts.loop.when(parts.commit.apply(command), (_, _) -> isCommitting = false);
            });
        }
    }

    private void noteMembers(ClusterState state) {
        List<Integer> staying = state.membership().staying();
        if (!staying.equals(members)) {
            members = staying;
            membersSinceNanos = parts.nanos.getAsLong();
        }
    }

    private Optional<Command> next(ClusterState state) {
        Layouts layouts = state.generations().layouts(parts.config.shards());
        Layout newest = layouts.newest();
        if (!newest.isCopying()) {
            endSurvey();
            restartWait();
            return layouts.kept().size() == 1 ? begin(state, layouts) : Optional.empty();
        }
        if (newest.hasFirstTick()) {
            return settle(state, layouts);
        }
        restartWait();
        return objectionToGoingOn(state, newest)
                .<Command>map(objection -> {
                    LOG.warn(
                            "The cluster keeps its {} shards for now: {}",
                            layouts.oldest().count(),
                            objection);
                    return new Command.AbandonResharding(newest.firstShard());
                })
                .or(() -> cutOver(state, layouts));
    }

    private Optional<Command> begin(ClusterState state, Layouts layouts) {
        List<Integer> up = serversUp();
        int count = ShardCount.forServers(
                Math.max(1, up.size()), parts.liveness.memberList().shardReplicas(parts.config));
        boolean isDue = ShardCount.isMuchMore(up.size(), parts.config.members().size())
                && ShardCount.isMuchMore(count, layouts.newest().count())
                && layouts.hasNumbersFor(count);
        Duration pause = CALM.multipliedBy(1L << Math.min(layouts.abandoned(), MOST_DOUBLINGS));
        if (!isDue
                || !isCalm()
                || state.fixedThrough() - layouts.changedAtTick() < ticksIn(pause)
                || !operations.allowResharding(state, count, parts.hasRoom)) {
            return Optional.empty();
        }
        List<List<Run>> founders = parts.groups.foundersOfNewShards(count);
        if (founders.size() < count || founders.contains(List.<Run>of())) {
            return Optional.empty();
        }
        LOG.info("The cluster has grown to {} servers, so its log is copied into {} shards", up.size(), count);
        return Optional.of(new Command.BeginResharding(parts.config.shards(), layouts.nextShard(), founders));
    }

    private List<Integer> serversUp() {
        return members.stream().filter(parts.liveness::isUp).toList();
    }

    /** A server that has stalled or is starting puts the copy off only while that lasts. One that stays away is not counted. */
    private boolean isCalm() {
        return parts.nanos.getAsLong() - membersSinceNanos >= CALM.toNanos()
                && members.stream()
                        .allMatch(server -> parts.liveness.isUp(server)
                                ? WarmUpStatus.of(parts.liveness, server) == WarmUpStatus.WARM
                                : parts.liveness.awayMillis(server) >= CALM.toMillis());
    }

    private static IntStream groupsOf(ClusterState state, Layouts layouts) {
        return layouts.currentShards().map(state.generations()::newestGroup);
    }

    private boolean hasItsReplicas(int group) {
        return parts.groups.leader(group).isPresent()
                && parts.groups.absentFrom(group).isEmpty();
    }

    private Optional<String> objectionToGoingOn(ClusterState state, Layout layout) {
        Optional<String> objection = operations.objectionToCopying(state);
        if (objection.isPresent()) {
            return objection;
        }
        if (!parts.hasRoom.test(layout.count())) {
            return Optional.of("new vehicles or queries may need the heap that the new ones take");
        }
        boolean isStuck = survey != null
                && survey.firstShard == layout.firstShard()
                && parts.nanos.getAsLong() - survey.sinceNanos > STUCK.toNanos()
                // No tick can be copied before it closes.
                && parts.clock.millisSinceClose(survey.tick) > STUCK.toMillis();
        return isStuck || parts.clock.closed() - layout.copiedFrom() > ticksToCopy() + ticksIn(OVERDUE)
                ? Optional.of("the new ones do not keep up")
                : Optional.empty();
    }

    /** A trail needs three windows, and a region that has fallen behind needs two before the tick that it holds. */
    private long ticksToCopy() {
        return 2L * window.size() + Math.max(window.size(), PathRoster.MOST_STEPS);
    }

    private Optional<Command> cutOver(ClusterState state, Layouts layouts) {
        Layout layout = layouts.newest();
        long closed = parts.clock.closed();
        Survey last = survey(layout, Math.max(closed, layout.copiedFrom()));
        if (!last.hasSucceeded()) {
            return Optional.empty();
        }
        if (last.tick < closed) {
            endSurvey();
        }
        int unusedTicks = Renewals.unusedTicks(state, parts.clock.schedule());
        long lastTick = state.fixedThrough() + Lease.TICKS - unusedTicks;
        // Regions keep their paths only if they have fetched from all old shards or from none. They fetch as an epoch
        // ends.
        boolean fetches = lastTick - window.epochOf(lastTick) > Math.max(0, window.period() - window.fetchTicks() - 2);
        return last.tick >= closed - 1 - ticksIn(Duration.ofSeconds(1))
                        && state.fixedThrough() > closed
                        && lastTick - layout.copiedFrom() >= ticksToCopy()
                        && !fetches
                        && groupsOf(state, layouts).allMatch(this::hasItsReplicas)
                ? Optional.of(new Command.CutOver(layout.firstShard(), unusedTicks))
                : Optional.empty();
    }

    private Optional<Command> settle(ClusterState state, Layouts layouts) {
        Layout layout = layouts.newest();
        long lastTick = layout.firstTick() - 1;
        if (survey != null && survey.tick != lastTick) {
            endSurvey();
        }
        long closed = parts.clock.closed();
        if (closed < lastTick || groupsOf(state, layouts).anyMatch(parts.groups::isReplaying)) {
            restartWait();
        }
        if (closed >= lastTick - ticksIn(Duration.ofSeconds(1))
                && survey(layout, lastTick).hasSucceeded()) {
            LOG.info("The cluster has {} shards from tick {}", layout.count(), layout.firstTick());
            return Optional.of(new Command.SettleCopy(layout.firstShard(), true));
        }
        if (!hasWaited(PATIENCE)) {
            return Optional.empty();
        }
        LOG.warn("The {} new shards go on without the last ticks before {}", layout.count(), layout.firstTick());
        return Optional.of(new Command.SettleCopy(layout.firstShard(), false));
    }

    /** The one that is under way, or else a new one for that tick. */
    private Survey survey(Layout layout, long tick) {
        if (survey == null || survey.firstShard != layout.firstShard()) {
            endSurvey();
            survey = new Survey(
                    layout.firstShard(),
                    tick,
                    parts.nanos.getAsLong(),
                    layout.shards()
                            .mapToObj(shard -> parts.log.firstNotSilent(shard, tick, tick))
                            .toList());
            // The first results of the layout's own wait for the last one.
            if (layout.hasFirstTick()) {
                Futures.ifSucceeds(Futures.all(survey.answers), _ -> parts.loop.execute(this::review));
            }
        }
        return survey;
    }

    private void endSurvey() {
        if (survey != null) {
            survey.answers.forEach(answer -> answer.cancel(false));
            survey = null;
        }
    }

    private void restartWait() {
        waitsSinceNanos = parts.nanos.getAsLong();
    }

    private boolean hasWaited(Duration time) {
        return parts.nanos.getAsLong() - waitsSinceNanos >= time.toNanos();
    }

    private long ticksIn(Duration time) {
        return Math.ceilDiv(time.toMillis(), parts.clock.schedule().tickMillis());
    }
}
