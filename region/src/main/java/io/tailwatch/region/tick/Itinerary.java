package io.tailwatch.region.tick;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.paths.RegionView;
import org.jspecify.annotations.Nullable;

/**
 * Which tick a region does next, and under which map. On the wall clock that is the newest tick that has closed, however far
 * behind the region is. On the manual clock it is every tick in turn.
 */
final class Itinerary {
    private final TickParts parts;
    private final Silences silences;

    Itinerary(TickParts parts, Silences silences) {
        this.parts = parts;
        this.silences = silences;
    }

    /** The tick after the task whose tick the region holds, if it holds any. There must be a map. */
    long tickAfter(@Nullable Task held) {
        ClusterState state = parts.control().layout();
        boolean startsOver = held == null
                || (parts.clock().manual() && state.isSuperseded(held.map().number()));
        return skipFrom(held == null || startsOver ? Long.MIN_VALUE : held.tick() + (isReplanned(held, state) ? 0 : 1));
    }

    /**
     * Null if this server has no region then. A map's first tick is searched under the next tick's epoch, whose key ticks its window also holds. After a loss,
     * regions may have moved on to that epoch already, and would otherwise hand paths back only to take them again.
     */
    @Nullable
    Task taskAt(long tick) {
        ClusterState state = parts.control().layout();
        MapPlan plan = state.planFor(tick).orElseThrow();
        MapPlan latest = state.latestPlan().orElseThrow();
        int self = parts.peers().self();
        if (plan.includes(self)) {
            long epoch = parts.window().epochOf(plan.fromTick() == tick ? tick + 1 : tick);
            return new Task(new RegionView(tick, epoch, plan.map()), false);
        }
        return latest.includes(self)
                ? new Task(new RegionView(tick, parts.window().epochOf(tick), latest.map()), true)
                : null;
    }

    /** Whether the map of a task that is under way is still the one for its tick. */
    boolean isPlanned(Task task) {
        Task now = taskAt(task.tick());
        return now != null && now.map().number() == task.map().number() && now.rehearsal() == task.rehearsal();
    }

    /** Whether the manual clock has left an unfinished task's tick behind. On the wall clock its paths are needed all the same. */
    boolean isSkipped(Task task) {
        return parts.clock().manual() && skipFrom(task.tick()) != task.tick();
    }

    /** What to hold for the tick after the task's, before that closes. */
    RegionView handoverAfter(Task task) {
        Task next = taskAt(task.tick() + 1);
        return new RegionView(task.tick(), parts.window().epochOf(task.tick() + 1), (next == null ? task : next).map());
    }

    private long skipFrom(long tick) {
        return parts.clock().manual()
                ? silences.skipFrom(Math.max(tick, parts.control().layout().firstUnfinished()))
                : Math.max(tick, parts.clock().closed());
    }

    /** Whether the held tick was given a new map, as after a server's loss, and so has to be searched again. */
    private static boolean isReplanned(Task held, ClusterState state) {
        MapPlan plan = state.planFor(held.tick()).orElseThrow();
        return plan.fromTick() <= held.tick()
                && plan.map().number() > held.map().number();
    }
}
