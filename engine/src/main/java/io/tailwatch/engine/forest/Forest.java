package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every shown path of a region, in trees. Most are in {@link Bunches}, and the rest are {@link LoosePaths}.
 *
 * <p>The trees are {@link #settle settled} between ticks. Their floors then hold for that tick's window, and also for
 * the next if every path repeats its newest point. So after the next close they are too high by at most a path's step,
 * and the trees can stay as they are. Only the <em>movers</em>, which have arrived or gone far, need a small tree of their own.
 *
 * <p>The forest is kept up only from when a search asks for it until none has for a whole window.
 */
public final class Forest {
    record Trees(Bunches bunches, LoosePaths loose, LoosePaths movers, Steps steps) {}

    /** It is planted at once when one path in so many has come since the last time, as those are all loose. */
    private static final int PATHS_PER_ARRIVAL = 8;

    /** A forest for a short window is kept as long as one for the usual window. */
    private static final int LEAST_IDLE_TICKS = 60;

    final RoadIndex roads;
    final PathStore paths;
    private final int life;

    /** The paths that have been in a bunch or a loose row since it was last settled. */
    private final BitSet members = new BitSet();

    private long settledTick;
    private long plantedTick;
    private int arrivals;
    private long version;
    private @Nullable Trees trees;
    private @Nullable Planting planting;

    /** The bunches before the present ones, whose arrays the next planting uses. */
    private @Nullable Bunches spare;

    private volatile long wantedTick;

    /** The planting or the finding of movers that the next search must wait for, if any. */
    private volatile @Nullable SharedJob pending = new SharedJob();

    /** A planting is meant to last for {@code life} ticks. */
    public Forest(RoadIndex roads, PathStore paths, int life) {
        this.roads = roads;
        this.paths = paths;
        this.life = life;
    }

    /** The trees for the loaded tick. Thread-safe. */
    Trees trees() {
        if (wantedTick != paths.tick()) {
            wantedTick = paths.tick();
        }
        SharedJob job = pending;
        if (job != null) {
            job.join(workers -> {
                if (trees == null) {
                    wake(workers);
                } else {
                    gatherMovers(trees, workers);
                }
                pending = null;
            });
        }
        return Objects.requireNonNull(trees);
    }

    private void wake(Workers workers) {
        Trees awake = new Trees(
                new Bunches(roads, paths),
                new LoosePaths(roads.landmarks(), paths),
                new LoosePaths(roads.landmarks(), paths),
                new Steps(roads, paths));
        finishPlanting(awake, new Planting(paths, awake.bunches, awake.loose, life, workers), workers);
    }

    private void gatherMovers(Trees awake, Workers workers) {
        IntArrayList movers = listOf(newcomers());
        if (isBehind()) {
            movers.addAll(awake.steps.measure(members, awake.loose, workers));
        }
        awake.movers.clear();
        awake.movers.add(movers, workers);
    }

    /** Call it before a load of another tick. It has work only if the last tick was not settled. */
    public void leaveTick(Workers workers) {
        if (isBehind()) {
            settle(false, workers);
        }
    }

    public void removed(int slot) {
        members.clear(slot);
        if (planting != null) {
            planting.removed(slot);
        }
    }

    /** Call it after every load. */
    public void loaded() {
        boolean idle = Math.abs(paths.tick() - wantedTick) > Math.max(paths.window(), LEAST_IDLE_TICKS);
        if (idle || paths.tick() < settledTick || paths.tick() > settledTick + 1) {
            trees = null;
            planting = null;
            spare = null;
        }
        pending = new SharedJob();
    }

    /**
     * Between ticks, brings the trees up to the loaded one.
     *
     * @param goodTime whether this pause and the next few have time for planting the bunches again
     */
    public void settle(boolean goodTime, Workers workers) {
        Trees awake = trees;
        if (awake == null) {
            return;
        }
        BitSet arrived = newcomers();
        arrivals += arrived.cardinality();
        long age = paths.tick() - plantedTick;
        boolean crowded = arrivals > paths.pathCount() / PATHS_PER_ARRIVAL;
        boolean behind = isBehind();
        if (!behind && arrived.isEmpty()) {
            return;
        }
        awake.loose.retain(members);
        if (behind) {
            awake.loose.advance(life, workers);
        }
        if (crowded) {
            finishPlanting(awake, new Planting(paths, spareBunches(), awake.loose, life, workers), workers);
        } else if (behind && planting != null && planting.goOn(workers)) {
            finishPlanting(awake, planting, workers);
        } else {
            IntArrayList loose = listOf(arrived);
            if (behind) {
                awake.bunches.advance(loose, workers);
            }
            members.or(arrived);
            finishSettling(awake, loose, workers);
            if (planting == null && ((goodTime && age > life / 2) || age > 3L * life)) {
                planting = new Planting(paths, spareBunches(), awake.loose, life + Planting.LATER_PAUSES, workers);
            }
        }
    }

    private Bunches spareBunches() {
        spare = spare == null ? new Bunches(roads, paths) : spare;
        return spare;
    }

    /** The new bunches take the place of the old, and every other path is loose. */
    private void finishPlanting(Trees awake, Planting done, Workers workers) {
        BitSet bunched = done.finish(workers);
        planting = null;
        spare = trees == null ? null : awake.bunches;
        trees = new Trees(done.bunches, awake.loose, awake.movers, awake.steps);
        plantedTick = paths.tick();
        arrivals = 0;
        BitSet loose = paths.shown();
        members.clear();
        members.or(loose);
        loose.andNot(bunched);
        awake.loose.retain(loose);
        finishSettling(awake, listOf(loose), workers);
    }

    private void finishSettling(Trees awake, IntArrayList loose, Workers workers) {
        // In order of slot, so that no tree depends on which thread ended first.
        loose.unstableSort(null);
        awake.loose.add(loose, workers);
        awake.movers.clear();
        awake.steps.start();
        settledTick = paths.tick();
        version++;
        pending = null;
    }

    private BitSet newcomers() {
        BitSet found = paths.shown();
        found.andNot(members);
        return found;
    }

    private static IntArrayList listOf(BitSet slots) {
        return IntArrayList.toList(slots.stream());
    }

    /** Whether the trees are for the tick before the loaded one. */
    boolean isBehind() {
        return settledTick != paths.tick();
    }

    /** Counts the changes to the trees, other than to the movers. */
    long version() {
        return version;
    }

    public boolean isAwake() {
        return trees != null;
    }
}
