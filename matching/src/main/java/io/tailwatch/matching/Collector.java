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

    /**
     * Replaces the sleepers. The guard ends up lower than asked if too many paths are under it, or if the forecast's
     * frontier does for the guess.
     */
    void collect(Forecast forecast, long guess, long wantedGuard) {
        forecast.sleepers.clear();
        forecast.examined = 0;
        Frontier frontier = forecast.distant ? forecast.frontier : null;
        begin(forecast);
        guard = frontier == null
                ? Forecast.UNKNOWN
                : Math.min(wantedGuard, frontier.guardNow(riderEnds, reader.budget()));
        if (frontier != null && guard >= guess) {
            finish(forecast, frontier);
        } else {
            guard = wantedGuard;
            forecast.gridsSeen = 0;
            forecast.frontier = forecast.distant ? new Frontier() : null;
            finish(forecast, null);
        }
    }

    /** Adds the paths of the grids that the watch has not yet seen. */
    void admit(Forecast forecast) {
        begin(forecast);
        guard = forecast.guard;
        finish(forecast, null);
    }

    private void begin(Forecast forecast) {
        room = LEAST_ROOM + 4 * forecast.pairs.size();
        found.clear();
        paired.clear();
        paired.trim(USUAL_PAIRS);
        batch.size = 0;
        if (forecast.distant) {
            riderEnds.take(forecast);
        }
    }

    private void finish(Forecast forecast, @Nullable Frontier revisited) {
        try {
            if (revisited != null) {
                spend(revisited.size(), forecast);
                revisited.paths().forEach(path -> enlist(Sleepers.slotOf(path), Sleepers.floorOf(path), forecast));
            }
            for (; forecast.gridsSeen < index.grids().size(); forecast.gridsSeen++) {
                scan(index.grids().get(forecast.gridsSeen), forecast);
            }
            examine(forecast);
        } catch (Budget.Exhausted stopped) {
            forecast.dropSleepers();
            forecast.frontier = null;
            throw stopped;
        }
        Frontier frontier = forecast.frontier;
        if (frontier != null) {
            frontier.guard = guard;
            forecast.frontier = frontier.complete() ? frontier : null;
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
            scanBundles(grid, grid.bundles(sketches), from, grid.seek(strip, x + reach + 1), 0, forecast);
        } else {
            scanEntries(grid, from, grid.end(strip), reach, forecast);
        }
    }

    /** Takes a floor for the ends of all these entries, and returns the lowest key floor that it ruled out with that. */
    private long scanBundles(Grid grid, @Nullable Bundles bundles, int from, int to, long ends, Forecast forecast) {
        if (bundles == null) {
            return scanFromAfar(grid, from, to, ends, forecast);
        }
        int size = bundles.size();
        if (to - from < size / 4) {
            return scanBundles(grid, bundles.parts(), from, to, ends, forecast);
        }
        long lowest = Pairs.NEVER;
        for (int bundle = from / size; bundle * size < to; bundle++) {
            spend(1, forecast);
            long key = bundles.keyFloor(bundle, forecast.sketch, reader.budget());
            if (key + ends > guard) {
                lowest = Math.min(lowest, key);
                continue;
            }
            long own = bundles.endsFloor(bundle, riderEnds, reader.budget());
            if (key + own <= guard) {
                int first = Math.max(from, bundle * size);
                key = scanBundles(grid, bundles.parts(), first, Math.min(to, (bundle + 1) * size), own, forecast);
            }
            if (key <= guard && forecast.frontier != null) {
                forecast.frontier.addBundle(bundles, bundle, key);
            }
        }
        return lowest;
    }

    private long scanFromAfar(Grid grid, int from, int to, long ends, Forecast forecast) {
        spend(to - from, forecast);
        prefetch.keep(sketches.touch(grid, from, to));
        long lowest = Pairs.NEVER;
        for (int i = from; i < to; i++) {
            int slot = Grid.slotOf(grid.entry(i));
            long key = sketches.floor(forecast.sketch, slot);
            if (key + ends > guard) {
                lowest = Math.min(lowest, key);
                continue;
            }
            if (forecast.frontier != null) {
                forecast.frontier.addPath(slot, key);
            }
            enlist(slot, key, forecast);
        }
        return lowest;
    }

    private void enlist(int slot, long keyFloor, Forecast forecast) {
        batch.slots[batch.size] = slot;
        batch.floors[batch.size++] = keyFloor;
        if (batch.size == Batch.SIZE) {
            examine(forecast);
        }
    }

    private void spend(int floors, Forecast forecast) {
        reader.budget().spend(floors);
        forecast.examined += floors;
    }

    private void scanEntries(Grid grid, int from, int to, int reach, Forecast forecast) {
        int x = Grid.x(forecast.sketch.centre());
        int y = Grid.y(forecast.sketch.centre());
        for (int i = from; i < to; i++) {
            long entry = grid.entry(i);
            int place = Grid.placeOf(entry);
            if (Grid.x(place) > x + reach) {
                return;
            }
            batch.slots[batch.size] = Grid.slotOf(entry);
            batch.size += (Math.abs(Grid.y(place) - y) - reach - 1) >>> 31;
            if (batch.size == Batch.SIZE) {
                examine(forecast);
            }
        }
    }

    private void examine(Forecast forecast) {
        if (!forecast.distant) {
            keepSketchesUnderGuard(forecast);
        }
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

    private void keepSketchesUnderGuard(Forecast forecast) {
        spend(batch.size, forecast);
        long words = 0;
        for (int i = 0; i < batch.size; i++) {
            words += sketches.touch(batch.slots[i]);
        }
        prefetch.keep(words);
        int kept = 0;
        for (int i = 0; i < batch.size; i++) {
            batch.floors[i] = sketches.floor(forecast.sketch, batch.slots[i]);
            batch.move(i, kept);
            kept += (int) ((batch.floors[i] - guard - 1) >>> 63);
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
