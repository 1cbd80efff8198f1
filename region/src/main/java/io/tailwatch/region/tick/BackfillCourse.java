package io.tailwatch.region.tick;

import io.tailwatch.control.Backfill;
import io.tailwatch.control.steering.Progress;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.Window;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A range of past ticks under one map. A resumed stream is promised real results, so no query is given up. */
final class BackfillCourse implements Course {
    private static final Logger LOG = LoggerFactory.getLogger(BackfillCourse.class);

    private final Backfill order;
    private final Window window;
    private long tick;
    private boolean ended;

    BackfillCourse(Backfill order, Window window) {
        this.order = order;
        this.window = window;
    }

    boolean ended() {
        return ended;
    }

    Progress.Backfilled progress() {
        return new Progress.Backfilled(order.id(), ended ? order.toTick() : tick - 1);
    }

    @Override
    public @Nullable Task after(@Nullable Task held) {
        tick = held == null ? order.fromTick() : held.tick() + 1;
        ended |= tick > order.toTick();
        return ended ? null : new Task(new RegionView(tick, window.epochOf(tick), order.map()), false);
    }

    @Override
    public boolean wants(Task task) {
        return true;
    }

    @Override
    public RegionMap nextMap(Task task) {
        return order.map();
    }

    @Override
    public void failed(Throwable cause) {
        LOG.warn("Could not compute ticks {} to {} again: {}", order.fromTick(), order.toTick(), cause.toString());
        ended = true;
    }
}
