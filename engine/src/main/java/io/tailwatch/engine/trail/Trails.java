package io.tailwatch.engine.trail;

import io.tailwatch.engine.Watch;
import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A region's trail searches. It has an index only from the first search until there has been none for a while, so it costs a
 * region without trail queries nothing. Its owner keeps changing and reading apart, as for any {@link io.tailwatch.engine.Engine}.
 */
public final class Trails {
    /** The heap that a path's outline takes. Half of it is needed only while outlines are sorted. */
    public static final int MOST_BYTES_PER_PATH = 128;

    private static final int IDLE_TICKS = 60;
    private static final int WATCHES_PER_TASK = 32;

    final MemoryBudget budget;
    private final RoadIndex roads;
    private final PathStore paths;
    private final Set<TrailWatch> watches = Collections.synchronizedSet(new LinkedHashSet<>());

    /** Not a ThreadLocal, through which a pool's threads would keep a dropped engine's paths in memory. */
    private final Map<Thread, Desk> desks = new ConcurrentHashMap<>();

    private @Nullable TrailIndex index;
    private long searchedTick;

    public Trails(RoadIndex roads, PathStore paths, MemoryBudget budget) {
        this.roads = roads;
        this.paths = paths;
        this.budget = budget;
    }

    /** See {@link io.tailwatch.engine.Engine#watchTrail}. */
    public Watch watch(int k, long[] leftOut) {
        TrailWatch watch = new TrailWatch(this, paths, k, leftOut);
        watches.add(watch);
        return watch;
    }

    /** Call it at the end of every load, with the slots that it added. */
    public void loaded(IntArrayList added, Workers workers) {
        if (index != null && Math.abs(paths.tick() - searchedTick) > IDLE_TICKS) {
            index = null;
            dropDesks(_ -> true);
            List.copyOf(watches).forEach(TrailWatch::release);
        }
        if (index != null) {
            index.loaded(added, workers);
        }
    }

    /** If the key ends with this tick, it takes the next one now, so that no result waits for that. A second call goes on. */
    public void plan(Workers workers, BooleanSupplier hurry) {
        TrailIndex current = index;
        if (current == null || hurry.getAsBoolean()) {
            return;
        }
        if (!current.key().servesAt(paths.tick() + 1) && current.key().lastTick() != paths.tick()) {
            dropDesks(thread -> !thread.isAlive());
            current.renew(workers);
        }
        if (current.key().lastTick() == paths.tick()) {
            List<TrailWatch> all = List.copyOf(watches);
            workers.inBatches(all.size(), WATCHES_PER_TASK, (from, to) -> {
                for (int i = from; i < to && !hurry.getAsBoolean(); i++) {
                    all.get(i).plan(current);
                }
            });
        }
    }

    /** Adds its searches' CPU nanoseconds a tick to the slots' costs. */
    public void charge(float[] costs) {
        List.copyOf(watches).forEach(watch -> watch.charge(costs));
    }

    /** For a search. */
    synchronized TrailIndex index() {
        searchedTick = paths.tick();
        if (index == null) {
            index = new TrailIndex(paths, roads.plane(), Workers.INLINE);
        }
        return index;
    }

    Desk ownDesk() {
        return desks.computeIfAbsent(Thread.currentThread(), _ -> {
            budget.take(Desk.bytesFor(paths.window()));
            return new Desk(roads, paths);
        });
    }

    private void dropDesks(Predicate<Thread> isDone) {
        int before = desks.size();
        desks.keySet().removeIf(isDone);
        budget.take((desks.size() - before) * Desk.bytesFor(paths.window()));
    }

    void closed(TrailWatch watch) {
        watches.remove(watch);
    }
}
