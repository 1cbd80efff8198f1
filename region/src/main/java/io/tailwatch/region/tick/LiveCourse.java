package io.tailwatch.region.tick;

import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.steering.Progress;
import io.tailwatch.log.PositionLog;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;
import io.tailwatch.region.Region;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Every tick as it comes, under whichever map the control group has planned for it. */
final class LiveCourse implements Course {
    static final long RUN = 0;

    private static final Logger LOG = LoggerFactory.getLogger(LiveCourse.class);

    /** A tick is searched no longer than until this many later ones have closed. */
    private static final int MOST_TICKS_LATE = 3;

    final CompletableFuture<Void> busy = new CompletableFuture<>();

    private final TickParts parts;
    private final TickSource source;
    private final TickMeter meter;
    private long tick;
    private long map;
    private long loadedMs;
    private boolean hasPositions;
    private boolean overloaded;

    /** An empty tick does not show that a region keeps up. */
    private boolean hadPositions;

    private int punctualRehearsals;
    private long rehearsedMap;

    LiveCourse(TickParts parts, TickSource source, TickMeter meter) {
        this.parts = parts;
        this.source = source;
        this.meter = meter;
    }

    Progress progress(Progress.Backfilled backfilled) {
        return new Progress(tick, map, overloaded, backfilled, rehearsedMap);
    }

    @Override
    public @Nullable Task after(@Nullable Task held) {
        ClusterState layout = parts.control().layout();
        if (layout.plans().isEmpty() || (held == null && !parts.liveness().hasMajority())) {
            return null;
        }
        tick = source.skipFrom(held == null ? source.first() : held.tick() + (isReplanned(held, layout) ? 0 : 1));
        map = layout.planFor(tick).orElseThrow().map().number();
        Task task = taskAt(tick, layout);
        overloaded &= task != null && !task.rehearsal();
        return task;
    }

    /** Whether the held tick was given a new map, as after a server's loss, and so has to be searched again. */
    private static boolean isReplanned(Task held, ClusterState layout) {
        MapPlan plan = layout.planFor(held.tick()).orElseThrow();
        return plan.fromTick() <= held.tick()
                && plan.map().number() > held.map().number();
    }

    /**
     * A map's first tick is searched under the next tick's epoch, whose key ticks its window also holds. After a loss,
     * regions may have moved on to that epoch already, and would otherwise hand paths back only to take them again.
     */
    private @Nullable Task taskAt(long at, ClusterState layout) {
        MapPlan plan = layout.planFor(at).orElseThrow();
        MapPlan latest = layout.latestPlan().orElseThrow();
        int self = parts.peers().self();
        if (plan.includes(self)) {
            long epoch = parts.window().epochOf(plan.fromTick() == at ? at + 1 : at);
            return new Task(new RegionView(at, epoch, plan.map()), false);
        }
        return latest.includes(self)
                ? new Task(new RegionView(at, parts.window().epochOf(at), latest.map()), true)
                : null;
    }

    @Override
    public boolean wants(Task task) {
        Task now = taskAt(task.tick(), parts.control().layout());
        return now != null
                && now.map().number() == task.map().number()
                && now.rehearsal() == task.rehearsal()
                && (tick > task.tick() || source.skipFrom(task.tick()) == task.tick());
    }

    @Override
    public RegionMap nextMap(Task task) {
        Task next = taskAt(task.tick() + 1, parts.control().layout());
        return next == null ? task.map() : next.map();
    }

    /**
     * If a region that keeps up gets a tick late, the cause is a fault, and subscribers that move will want the results.
     * So it has its usual time from then. An overloaded one keeps to the schedule, or it would make the next tick late.
     */
    @Override
    public long stopMillis(Task task, long sealedMillis) {
        long close = source.closeMillis(task.tick());
        if (close == NEVER) {
            return NEVER;
        }
        long start = hadPositions && !overloaded ? Math.max(close, sealedMillis) : close;
        return Math.min(start + parts.timing().searchMillis(), source.closeMillis(task.tick() + MOST_TICKS_LATE));
    }

    @Override
    public long lastSliceMillis(Task task) {
        return overloaded ? source.closeMillis(task.tick()) + parts.timing().lastSliceMillis() : NEVER;
    }

    @Override
    public long handoverMillis(Task task) {
        boolean hurried = overloaded || source.closeMillis(task.tick()) == NEVER;
        return hurried
                ? 0
                : Math.min(parts.liveness().nowMillis() + parts.timing().deliveryMillis(), yieldMillis(task));
    }

    @Override
    public long yieldMillis(Task task) {
        return source.closeMillis(task.tick() + 1);
    }

    @Override
    public void loaded(Task task, int paths) {
        hasPositions = paths > 0;
        if (hasPositions) {
            busy.complete(null);
        }
        loadedMs = sinceClose(task);
    }

    @Override
    public void finished(Task task) {
        meter.searched(new TickMeter.Timeline(loadedMs, sinceClose(task), overloaded));
        tick = task.tick() + 1;
        boolean punctual = task.rehearsal() && parts.liveness().nowMillis() < yieldMillis(task);
        punctualRehearsals = punctual ? punctualRehearsals + 1 : 0;
        // More than an epoch, so that the planning at its end has been rehearsed too.
        if (punctualRehearsals > parts.window().period()) {
            rehearsedMap = task.map().number();
        }
    }

    @Override
    public void searched(Task task, boolean overloaded) {
        hadPositions = hasPositions;
        this.overloaded = overloaded;
    }

    @Override
    public void measure(Task task, Region region) {
        if (!task.rehearsal()) {
            meter.measure(region);
        }
    }

    /** A restarted server may set out from a tick that has expired, while the control log is still being replayed. */
    @Override
    public void failed(Throwable cause) {
        LOG.atLevel(cause instanceof PositionLog.ExpiredException ? Level.DEBUG : Level.WARN)
                .setCause(cause)
                .log("Rebuilding this server's region");
    }

    private long sinceClose(Task task) {
        long close = source.closeMillis(task.tick());
        return close == NEVER ? 0 : parts.liveness().nowMillis() - close;
    }
}
