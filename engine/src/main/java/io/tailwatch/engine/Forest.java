package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Every path of the index in one of three trees, whose bounds hold for the whole window at the loaded tick. Most paths
 * are in {@link Bunches}, and the rest are {@link LoosePaths}. They are planted whenever the index is rebuilt.
 *
 * <p>The forest is kept up only from when a search asks for it until none has for a whole window.
 */
final class Forest {
    record Trees(Bunches bunches, LoosePaths loose) {}

    private static final int MOST_PATHS_PER_LATE = 8;

    final CoarseLanes lanes;

    private final RoadIndex roads;
    private final PathStore paths;
    private final PathIndex index;
    private final IntArrayList strays = new IntArrayList();
    private Volunteers wakers = new Volunteers();
    private long generation;
    private long tick;
    private int gridsSeen;
    private volatile @Nullable Trees trees;
    private volatile long wantedTick;

    Forest(RoadIndex roads, PathStore paths, PathIndex index) {
        this.roads = roads;
        this.paths = paths;
        this.index = index;
        lanes = new CoarseLanes(roads.landmarks(), index.horizon().window());
    }

    /** Thread-safe. */
    Trees wake() {
        if (wantedTick != paths.tick()) {
            wantedTick = paths.tick();
        }
        if (trees == null) {
            wakers.join(workers -> {
                Trees awake =
                        new Trees(new Bunches(roads, paths, lanes, index.horizon()), new LoosePaths(paths, lanes));
                plant(awake, workers);
                trees = awake;
            });
        }
        return Objects.requireNonNull(trees);
    }

    /** Call after every change to the index. */
    void follow(Workers workers) {
        Trees awake = trees;
        if (awake == null || Math.abs(paths.tick() - wantedTick) > Math.max(lanes.window, Horizon.USUAL_WINDOW)) {
            trees = null;
            wakers = new Volunteers();
        } else if (generation != index.generation() || (tick != paths.tick() && tick != paths.tick() - 1)) {
            plant(awake, workers);
        } else {
            if (tick != paths.tick()) {
                awake.bunches.advance(strays, workers);
                awake.loose.advance(workers);
            }
            awake.loose.add(newlyLoose(), workers);
        }
        tick = paths.tick();
    }

    /** Plants it again if many paths have come since, as after the loss of a server: bunches would bound them better. */
    void tidy(Workers workers) {
        Trees awake = trees;
        if (awake != null && awake.loose.late.count(0) > paths.pathCount() / MOST_PATHS_PER_LATE) {
            plant(awake, workers);
        }
    }

    private void plant(Trees awake, Workers workers) {
        generation = index.generation();
        tick = paths.tick();
        gridsSeen = index.grids().size();
        int[] slots = index.grids().stream()
                .flatMapToInt(grid -> Arrays.stream(grid.slots()))
                .filter(paths::holds)
                .toArray();
        awake.bunches.plant(slots, strays, workers);
        awake.loose.plant(newlyLoose(), workers);
    }

    /** The strays and the newcomers, in order of slot, so that no tree depends on which thread ended first. */
    private IntArrayList newlyLoose() {
        for (List<Grid> grids = index.grids(); gridsSeen < grids.size(); gridsSeen++) {
            strays.addElements(strays.size(), grids.get(gridsSeen).slots());
        }
        IntArrayList taken = new IntArrayList(strays);
        strays.clear();
        taken.unstableSort(null);
        return taken;
    }

    boolean isAwake() {
        return trees != null;
    }
}
