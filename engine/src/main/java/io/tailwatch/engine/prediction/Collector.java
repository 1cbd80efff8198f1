package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the paths whose floor is under a watch's guard, and makes them its sleepers. */
final class Collector {
    /** A collection keeps at least this many sleepers before it lowers the guard. */
    private static final int LEAST_ROOM = 512;

    private static final int USUAL_PAIRS = 96;
    private static final int BATCH = 256;

    /** A tick's few newcomers do not repay a table of the pairs. */
    private static final int ASKED_WITHOUT_TABLE = 5;

    private final PathStore paths;
    private final Sketches sketches;
    private final LongArrayList found = new LongArrayList();
    private final IntOpenHashSet paired = new IntOpenHashSet();
    private final Prefetch prefetch = new Prefetch();

    // The paths whose sketches are about to be compared.
    private final int[] slots = new int[BATCH];
    private final long[] floors = new long[BATCH];
    private int size;

    private long guard;
    private int room;
    private int asked;
    private boolean droppedTies;

    Collector(Indexes indexes) {
        paths = indexes.paths;
        sketches = indexes.sketches;
    }

    /** Replaces the sleepers. The guard ends up lower than asked if too many paths are under it. */
    void collect(Forecast forecast, long wantedGuard, int moreRoom) {
        forecast.sleepers.clear();
        forecast.examined = 0;
        forecast.gridsSeen = 0;
        forecast.guard = wantedGuard;
        admit(forecast, moreRoom);
    }

    /** Adds the paths of the grids that the watch has not yet seen. */
    void admit(Forecast forecast) {
        admit(forecast, 0);
    }

    private void admit(Forecast forecast, int moreRoom) {
        guard = forecast.guard;
        room = LEAST_ROOM + moreRoom + 4 * forecast.pairs.size();
        droppedTies = false;
        found.clear();
        asked = 0;
        for (List<Grid> grids = forecast.index.grids(); forecast.gridsSeen < grids.size(); forecast.gridsSeen++) {
            scan(grids.get(forecast.gridsSeen), forecast);
        }
        examine(forecast);
        if (!found.isEmpty()) {
            forecast.sleepers.addAll(found);
        }
        forecast.guard = guard;
    }

    /** Works outwards from the rider's strip, so that a falling guard spares the far ones. */
    private void scan(Grid grid, Forecast forecast) {
        int y = Grid.y(forecast.sketch.centre());
        int middle = grid.strip(y);
        for (int strip = middle; strip <= grid.strip(y + sketches.reach(guard)); strip++) {
            scanStrip(grid, strip, forecast);
        }
        for (int strip = middle - 1; strip >= grid.strip(y - sketches.reach(guard)); strip--) {
            scanStrip(grid, strip, forecast);
        }
    }

    private void scanStrip(Grid grid, int strip, Forecast forecast) {
        int reach = sketches.reach(guard);
        int x = Grid.x(forecast.sketch.centre());
        int y = Grid.y(forecast.sketch.centre());
        for (int i = grid.seek(strip, x - reach), end = grid.end(strip); i < end; i++) {
            long entry = grid.entry(i);
            int place = Grid.placeOf(entry);
            if (Grid.x(place) > x + reach) {
                return;
            }
            slots[size] = SlotKeys.slot(entry);
            size += (Math.abs(Grid.y(place) - y) - reach - 1) >>> 31;
            if (size == BATCH) {
                examine(forecast);
            }
        }
    }

    private void examine(Forecast forecast) {
        forecast.examined += size;
        prefetch.keep(sketches.touch(slots, size));
        int kept = 0;
        for (int i = 0; i < size; i++) {
            long floor = sketches.floor(forecast.sketch, slots[i]);
            slots[kept] = slots[i];
            floors[kept] = floor;
            kept += (int) ((floor - guard - 1) >>> 63);
        }
        for (int i = 0; i < kept; i++) {
            if (paths.holds(slots[i]) && !isKnown(slots[i], forecast)) {
                found.add(SlotKeys.of(floors[i], slots[i]));
            }
        }
        size = 0;
        if (found.size() > 2 * room) {
            lowerGuard(forecast.mostPairs(guard));
        }
    }

    /** Whether the path is a pair already, or the rider's own and left out. */
    private boolean isKnown(int slot, Forecast forecast) {
        Pairs pairs = forecast.pairs;
        if (slot == forecast.question.rider.slot() && forecast.question.leavesOut(paths.vehicle(slot))) {
            return true;
        }
        if (++asked < ASKED_WITHOUT_TABLE) {
            boolean known = false;
            for (int pair = 0; pair < pairs.size(); pair++) {
                known |= pairs.slot(pair) == slot;
            }
            return known;
        }
        if (asked == ASKED_WITHOUT_TABLE) {
            paired.clear();
            paired.trim(USUAL_PAIRS);
            for (int pair = 0; pair < pairs.size(); pair++) {
                paired.add(pairs.slot(pair));
            }
        }
        return paired.contains(slot);
    }

    /** Keeps the lowest floors, and all that tie with the last of them. If those are too many it keeps none of them. */
    private void lowerGuard(int mostTies) {
        Arrays.sort(found.elements(), 0, found.size());
        guard = SlotKeys.floor(found.getLong(room));
        int first = room;
        while (first > 0 && SlotKeys.floor(found.getLong(first - 1)) == guard) {
            first--;
        }
        int end = room;
        while (end < found.size() && SlotKeys.floor(found.getLong(end)) == guard) {
            end++;
        }
        if (end - first > mostTies) {
            droppedTies = true;
            guard--;
            found.size(first);
        } else {
            room = end;
            found.size(end);
        }
    }

    /** Whether the last collection's guard stops just under a floor that too many paths share. */
    boolean droppedTies() {
        return droppedTies;
    }
}
