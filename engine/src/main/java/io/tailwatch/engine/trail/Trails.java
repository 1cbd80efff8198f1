package io.tailwatch.engine.trail;

import io.tailwatch.engine.Watch;
import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.ScratchRoom;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * A region's trail searches. It has an index only from the first search until there has been none for a while, so it costs a
 * region without trail queries nothing. Its owner keeps changing and reading apart, as for any {@link io.tailwatch.engine.Engine}.
 */
public final class Trails {
    /** A path's outline takes 56 bytes, and 12 more while they are sorted. The rest is for two older indexes' newcomers. */
    public static final int MOST_BYTES_PER_PATH = 128;

    private static final int IDLE_TICKS = 60;
    private static final int WATCHES_PER_TASK = 32;

    final MemoryBudget budget;
    private final ScratchRoom scratch;
    private final RoadIndex roads;
    private final PathStore paths;
    private final Set<TrailWatch> watches = Collections.synchronizedSet(new LinkedHashSet<>());

    /** Not a ThreadLocal, through which a pool's threads would keep a dropped engine's paths in memory. */
    private final Map<Thread, SearchContext> contexts = new ConcurrentHashMap<>();

    /** Those that serve, the newest last. */
    private final List<TrailIndex> indexes = new ArrayList<>();

    private long searchedTick;
    private long outlineBytes;

    public Trails(RoadIndex roads, PathStore paths, MemoryBudget budget, ScratchRoom scratch) {
        this.scratch = scratch;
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
        updateIndexes(added, workers);
        chargeOutlines();
    }

    private void chargeOutlines() {
        long bytes = indexes.isEmpty() ? 0 : (long) MOST_BYTES_PER_PATH * paths.pathCount();
        budget.take(bytes - outlineBytes);
        outlineBytes = bytes;
    }

    private void updateIndexes(IntArrayList added, Workers workers) {
        if (!indexes.isEmpty() && Math.abs(paths.tick() - searchedTick) > IDLE_TICKS) {
            indexes.forEach(TrailIndex::end);
            indexes.clear();
            dropContexts(_ -> true);
            List.copyOf(watches).forEach(TrailWatch::release);
        }
        if (indexes.isEmpty()) {
            return;
        }
        indexes.forEach(index -> index.loaded(added, workers));
        indexes.removeIf(index -> !index.serves());
        if (indexes.isEmpty()) {
            addIndex(workers);
        }
    }

    private void addIndex(Workers workers) {
        indexes.forEach(TrailIndex::dropFirstLayer);
        indexes.add(new TrailIndex(paths, roads.plane(), workers));
        chargeOutlines();
    }

    /**
     * Takes a new key twice in each key's life, and moves half of the watches to it, so that no result waits for that and no one
     * pause has it all. A second call goes on where the first was hurried.
     */
    public void plan(Workers workers, BooleanSupplier hurry) {
        if (indexes.isEmpty() || hurry.getAsBoolean()) {
            return;
        }
        if (indexes.getLast().key().isHalfOverAt(paths.tick())) {
            dropContexts(thread -> !thread.isAlive());
            addIndex(workers);
        }
        TrailIndex newest = indexes.getLast();
        if (newest.key().lastTick() == paths.tick()) {
            List<TrailWatch> moving = movingTo(newest);
            workers.inBatches(moving.size(), WATCHES_PER_TASK, (from, to) -> {
                for (int i = from; i < to && !hurry.getAsBoolean(); i++) {
                    moving.get(i).moveTo(newest, hurry);
                }
            });
        }
    }

    /** Those whose keys will not last until the next, and then any by which the rest are well over half of all. */
    private List<TrailWatch> movingTo(TrailIndex newest) {
        List<TrailWatch> moving = new ArrayList<>();
        List<TrailWatch> staying = new ArrayList<>();
        List<TrailWatch> all = List.copyOf(watches);
        for (TrailWatch watch : all) {
            Key key = watch.key();
            if (key != null && key.lastTick() != paths.tick()) {
                (key.servesAt(paths.tick() + newest.key().halfLife()) ? staying : moving).add(watch);
            }
        }
        if (staying.size() > all.size() * 2L / 3) {
            moving.addAll(staying.subList(all.size() / 2, staying.size()));
        }
        return moving;
    }

    /** Adds its searches' CPU nanoseconds a tick to the slots' costs. */
    public void charge(float[] costs) {
        List.copyOf(watches).forEach(watch -> watch.charge(costs));
    }

    /** The newest, for a search. */
    synchronized TrailIndex index() {
        searchedTick = paths.tick();
        if (indexes.isEmpty()) {
            addIndex(Workers.INLINE);
        }
        return indexes.getLast();
    }

    SearchContext ownContext() {
        return contexts.computeIfAbsent(Thread.currentThread(), _ -> {
            budget.take(SearchContext.bytesFor(paths.window()));
            return new SearchContext(roads, paths, new Allowance(scratch));
        });
    }

    private void dropContexts(Predicate<Thread> isDone) {
        int before = contexts.size();
        contexts.keySet().removeIf(isDone);
        budget.take((contexts.size() - before) * SearchContext.bytesFor(paths.window()));
    }

    void closed(TrailWatch watch) {
        watches.remove(watch);
    }
}
