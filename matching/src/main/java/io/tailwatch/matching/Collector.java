package io.tailwatch.matching;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the paths whose floor is under a watch's guard, and makes them its sleepers. */
final class Collector {
    /** A collection keeps at least this many sleepers before it lowers the guard. */
    private static final int LEAST_ROOM = 512;

    private static final int USUAL_PAIRS = 96;

    private final PathStore paths;
    private final PathIndex index;
    private final Sketches sketches;
    private final StrayBounds strayBounds;
    private final RiderEnds riderEnds;
    private final TermReader reader;
    private final Batch batch = new Batch();
    private final LongArrayList found = new LongArrayList();
    private final IntOpenHashSet paired = new IntOpenHashSet();
    private final Prefetch prefetch = new Prefetch();

    private long guard;
    private int room;

    Collector(PathStore paths, PathIndex index, StrayBounds strayBounds, RiderEnds riderEnds, TermReader reader) {
        this.riderEnds = riderEnds;
        this.reader = reader;
        this.strayBounds = strayBounds;
        this.paths = paths;
        this.index = index;
        sketches = index.sketches();
    }

    /** Replaces the sleepers. The guard ends up lower than asked if too many paths are under it. */
    void collect(Forecast forecast, long wantedGuard) {
        forecast.sleepers.clear();
        forecast.gridsSeen = 0;
        forecast.examined = 0;
        forecast.guard = wantedGuard;
        admit(forecast);
    }

    /** Adds the paths of the grids that the watch has not yet seen. */
    void admit(Forecast forecast) {
        guard = forecast.guard;
        room = LEAST_ROOM + 4 * forecast.pairs.size();
        found.clear();
        paired.clear();
        paired.trim(USUAL_PAIRS);
        batch.size = 0;
        if (forecast.distant) {
            riderEnds.take(forecast);
        }
        try {
            for (; forecast.gridsSeen < index.grids().size(); forecast.gridsSeen++) {
                scan(index.grids().get(forecast.gridsSeen), forecast);
            }
            examine(forecast);
        } catch (Budget.Exhausted stopped) {
            forecast.dropSleepers();
            throw stopped;
        }
        if (!found.isEmpty()) {
            Arrays.sort(found.elements(), 0, found.size());
            forecast.sleepers.addAll(found);
        }
        forecast.guard = guard;
    }

    /** Works outwards from the rider's strip, so that a falling guard spares the far ones. */
    private void scan(Grid grid, Forecast forecast) {
        int y = Grid.y(forecast.sketch.centre());
        int middle = grid.strip(y);
        for (int step = 0; ; step++) {
            int reach = sketches.reach(guard);
            boolean above = middle + step <= grid.strip(y + reach);
            boolean below = middle - step - 1 >= grid.strip(y - reach);
            if (!above && !below) {
                return;
            }
            if (above) {
                scanStrip(grid, middle + step, reach, forecast);
            }
            if (below) {
                scanStrip(grid, middle - step - 1, reach, forecast);
            }
        }
    }

    private void scanStrip(Grid grid, int strip, int reach, Forecast forecast) {
        int x = Grid.x(forecast.sketch.centre());
        int from = grid.seek(strip, x - reach);
        if (forecast.distant) {
            scanBundles(grid, grid.bundles(sketches), from, grid.seek(strip, x + reach + 1), 0, reach, forecast);
        } else {
            scanEntries(grid, from, grid.end(strip), 0, reach, forecast);
        }
    }

    /** Takes a floor for the ends of all these entries. */
    private void scanBundles(
            Grid grid, @Nullable Bundles bundles, int from, int to, long ends, int reach, Forecast forecast) {
        if (bundles == null) {
            scanEntries(grid, from, to, ends, reach, forecast);
        } else if (to - from < bundles.size() / 4) {
            scanBundles(grid, bundles.parts(), from, to, ends, reach, forecast);
        } else {
            Budget budget = reader.budget();
            for (int size = bundles.size(), bundle = from / size; bundle * size < to; bundle++) {
                budget.spend(1);
                forecast.examined++;
                long key = bundles.keyFloor(bundle, forecast.sketch, budget);
                long own = key + ends > guard ? ends : bundles.endsFloor(bundle, riderEnds, budget);
                if (key + own <= guard) {
                    int first = Math.max(from, bundle * size);
                    scanBundles(grid, bundles.parts(), first, Math.min(to, (bundle + 1) * size), own, reach, forecast);
                }
            }
        }
    }

    private void scanEntries(Grid grid, int from, int to, long ends, int reach, Forecast forecast) {
        int x = Grid.x(forecast.sketch.centre());
        int y = Grid.y(forecast.sketch.centre());
        for (int i = from; i < to; i++) {
            long entry = grid.entry(i);
            int place = Grid.placeOf(entry);
            if (Grid.x(place) > x + reach) {
                return;
            }
            batch.slots[batch.size] = Grid.slotOf(entry);
            batch.floors[batch.size] = ends;
            batch.size += (Math.abs(Grid.y(place) - y) - reach - 1) >>> 31;
            if (batch.size == Batch.SIZE) {
                examine(forecast);
            }
        }
    }

    private void examine(Forecast forecast) {
        reader.budget().spend(batch.size);
        forecast.examined += batch.size;
        keepSketchesUnderGuard(forecast);
        if ((forecast.strays != null || forecast.distant) && batch.size > 0) {
            strayBounds.raise(forecast, batch, guard);
        }
        for (int i = 0; i < batch.size; i++) {
            if (batch.floors[i] <= guard && paths.holds(batch.slots[i]) && !isKnown(batch.slots[i], forecast)) {
                found.add(Sleepers.key(batch.floors[i], batch.slots[i]));
            }
        }
        batch.size = 0;
        if (found.size() > 2 * room) {
            lowerGuard();
        }
    }

    /** Replaces each path's floor for its ends, from its bundle, with the one for its key. */
    private void keepSketchesUnderGuard(Forecast forecast) {
        long words = 0;
        for (int i = 0; i < batch.size; i++) {
            words += sketches.touch(batch.slots[i]);
        }
        prefetch.keep(words);
        int kept = 0;
        for (int i = 0; i < batch.size; i++) {
            long ends = batch.floors[i];
            batch.floors[i] = sketches.floor(forecast.sketch, batch.slots[i]);
            batch.move(i, kept);
            kept += (int) ((batch.floors[i] + ends - guard - 1) >>> 63);
        }
        batch.size = kept;
    }

    /** Whether the path is a pair already, or the rider's own and left out. */
    private boolean isKnown(int slot, Forecast forecast) {
        Pairs pairs = forecast.pairs;
        if (slot == forecast.rider.slot() && forecast.leavesOut(paths.vehicle(slot))) {
            return true;
        }
        if (paired.isEmpty()) {
            for (int pair = 0; pair < pairs.size(); pair++) {
                paired.add(pairs.slot(pair));
            }
        }
        return paired.contains(slot);
    }

    /** Keeps the lowest floors, and all that tie with the last of them. */
    private void lowerGuard() {
        Arrays.sort(found.elements(), 0, found.size());
        guard = Sleepers.floorOf(found.getLong(room));
        while (room < found.size() && Sleepers.floorOf(found.getLong(room)) == guard) {
            room++;
        }
        found.size(room);
    }
}
