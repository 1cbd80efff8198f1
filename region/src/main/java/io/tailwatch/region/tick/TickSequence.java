package io.tailwatch.region.tick;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which tick a region does next, and under which map. On the wall clock that is the newest tick that has closed, however far
 * behind the region is. On the manual clock it is every tick in turn.
 */
final class TickSequence {
    /** A region that is no further behind than this has been at work, and goes on even without a control leader. */
    private static final int AWAY_TICKS = 2;

    private final TickParts parts;
    private final Silences silences;

    TickSequence(TickParts parts, Silences silences) {
        this.parts = parts;
        this.silences = silences;
    }

    /** The tick after the task whose tick the region holds, if it holds any. There must be a map. */
    long tickAfter(@Nullable RegionView held) {
        ClusterState state = parts.control().clusterState();
        boolean startsOver = held == null
                || (parts.clock().manual() && state.isSuperseded(held.map().number()));
        return skipFrom(held == null || startsOver ? Long.MIN_VALUE : held.tick() + (isReplanned(held) ? 0 : 1));
    }

    /**
     * Whether this server has been away and has yet to hear what was decided meanwhile. Its map may give it a region that others now
     * have, and reading that would hold up every shard.
     */
    boolean mayBeOutdated(long tick, @Nullable RegionView held) {
        return !parts.clock().manual()
                && parts.control().clusterState().fixedThrough() < tick - 1
                && (held == null || held.tick() < tick - AWAY_TICKS);
    }

    /** A server that the map leaves out follows the ticks with an empty region, so it joins by an ordinary handover. */
    RegionView taskAt(long tick) {
        MapPlan plan = parts.planAt(tick);
        return new RegionView(tick, parts.window().epochOf(tick), plan.map());
    }

    /** The same as {@link #taskAt}, but under the map that the region holds if it {@link #putsOffInheriting}. */
    RegionView firstTaskAt(long tick, @Nullable RegionView held) {
        return held != null && held.tick() < tick && putsOffInheriting(held.map(), tick)
                ? new RegionView(tick, parts.window().epochOf(tick), held.map())
                : taskAt(tick);
    }

    /**
     * Whether a tick is first searched under a map that a recovery has just replaced, for the loss of other servers than this one. It is
     * unless the tick before can still be searched, since an inheritance that begins any later holds up the region's own results.
     */
    boolean putsOffInheriting(RegionMap map, long tick) {
        ClusterState state = parts.control().clusterState();
        MapPlan plan = parts.planAt(tick);
        long searchMillis = parts.config().schedule().searchMillis();
        return state.isSuperseded(map.number())
                && plan.fromTick() >= tick - 1
                && plan.map().servers().length < map.servers().length
                && plan.includes(parts.peers().self())
                && map.includes(parts.peers().self())
                && parts.liveness().nowMillis() >= parts.clock().afterClose(tick - 1, searchMillis);
    }

    /** Whether the map of a task that is under way is still the one for its tick. */
    boolean isPlanned(RegionView task) {
        return taskAt(task.tick()).map().number() == task.map().number();
    }

    /** Whether the manual clock has left an unfinished task's tick behind. On the wall clock its paths are needed all the same. */
    boolean isSkipped(RegionView task) {
        return parts.clock().manual() && skipFrom(task.tick()) != task.tick();
    }

    /** The first tick after the task's that has another epoch or map, if it is near enough to fetch its paths. */
    Optional<RegionView> handoverAfter(RegionView task) {
        return LongStream.rangeClosed(1, isPlanned(task) ? parts.window().fetchTicks() : 0)
                .mapToObj(ticks -> taskAt(task.tick() + ticks))
                .filter(later -> later.epoch() != task.epoch()
                        || later.map().number() != task.map().number())
                .findFirst();
    }

    private long skipFrom(long tick) {
        return parts.clock().manual()
                ? silences.skipFrom(
                        Math.max(tick, parts.control().clusterState().firstUnfinished()))
                : Math.max(tick, parts.clock().due());
    }

    /** Whether the held tick was given a new map, as after a server's loss, and so has to be searched again. */
    private boolean isReplanned(RegionView held) {
        MapPlan plan = parts.planAt(held.tick());
        return plan.fromTick() <= held.tick()
                && plan.map().number() > held.map().number()
                && !putsOffInheriting(held.map(), held.tick() + 1);
    }
}
