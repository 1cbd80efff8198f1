package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The paths that are in no {@link Bunches bunch}, because they leap or have only just come. Each has a row with four {@link
 * Stays}, however it leaps, and the rows are sorted into their tree again in every tick.
 */
final class LoosePaths {
    private static final int ROWS_PER_TASK = 512;

    /** So many paths are fetched together. */
    private static final int FETCHED = 8;

    final BoxTree tree;
    private final Landmarks landmarks;
    private final PathStore paths;
    private final int window;
    private final int leap;
    private final Rows rows;
    private final BitSet held = new BitSet();
    private int size;

    /** By slot, if it is held. */
    private int[] rowOf = {};

    LoosePaths(Landmarks landmarks, PathStore paths) {
        this.landmarks = landmarks;
        this.paths = paths;
        window = paths.window();
        leap = new Stays(landmarks, window).leap;
        rows = new Rows(window, 2);
        tree = new BoxTree(rows);
    }

    void clear() {
        size = 0;
        held.clear();
        tree.clear();
    }

    boolean holds(int slot) {
        return held.get(slot);
    }

    /** Drops the rows of all other paths, whose slots may be in use again. */
    void retain(BitSet slots) {
        held.and(slots);
        for (int row = size - 1; row >= 0; row--) {
            if (!held.get(rows.number(row)) && row < --size) {
                rows.move(size, row);
                rowOf[rows.number(row)] = row;
            }
        }
    }

    /** Takes out of the list, and returns, the paths whose newest point is within a step of one of their row's stays. Thread-safe. */
    IntArrayList takeReturned(IntArrayList slots, CoarseReadings scratch) {
        IntArrayList returned = IntArrayList.toList(slots.intStream().filter(held::get));
        slots.removeIf(held::get);
        Prefetch prefetch = new Prefetch();
        int kept = 0;
        for (int done = 0, count; done < returned.size(); done += count) {
            count = Math.min(scratch.points.length, returned.size() - done);
            long words = 0;
            for (int i = 0; i < count; i++) {
                scratch.points[i] = paths.latest(returned.getInt(done + i));
                words += rows.touch(rowOf[returned.getInt(done + i)]);
            }
            prefetch.keep(words);
            scratch.read(count);
            for (int i = 0; i < count; i++) {
                int slot = returned.getInt(done + i);
                if (rows.expects(rowOf[slot], scratch.values, i, Steps.MOST_DM >> scratch.shift)) {
                    returned.set(kept++, slot);
                } else {
                    slots.add(slot);
                }
            }
        }
        returned.size(kept);
        return returned;
    }

    /** Takes out of the set the paths whose rows have two stays too far apart for any bunch. */
    void clearLeaping(BitSet slots) {
        for (int row = 0; row < size; row++) {
            if (rows.spread(row) > 2 * leap) {
                slots.clear(rows.number(row));
            }
        }
    }

    /**
     * Takes in the newest points. Call it once for each tick, and then {@link #add}. A row's slack only grows, so each is drawn afresh
     * once in {@code life} ticks.
     */
    void advance(int life, Workers workers) {
        int bit = Math.floorMod(paths.tick(), window);
        workers.inBatches(size, ROWS_PER_TASK, (from, to) -> {
            CoarseReadings readings = new CoarseReadings(landmarks, to - from);
            for (int row = from; row < to; row++) {
                readings.points[row - from] = Math.max(0, paths.latest(rows.number(row)));
            }
            readings.read(to - from);
            IntArrayList stale = new IntArrayList();
            for (int row = from; row < to; row++) {
                if ((rows.number(row) + paths.tick()) % life == 0) {
                    stale.add(rows.number(row));
                } else {
                    rows.replace(row, bit, readings.values, row - from, leap);
                }
            }
            draw(stale, 0, stale.size());
        });
    }

    /** Writes the rows of some of these slots. */
    private void draw(IntArrayList slots, int from, int to) {
        Stays stays = new Stays(landmarks, window);
        Prefetch prefetch = new Prefetch();
        int[] next = new int[FETCHED];
        for (int done = from; done < to; done += FETCHED) {
            int count = Math.min(FETCHED, to - done);
            slots.getElements(done, next, 0, count);
            prefetch.keep(paths.touchWhole(next, count));
            for (int i = 0; i < count; i++) {
                paths.copy(next[i], 0, window, stays.readings.points, 0);
                stays.draw(paths.tick());
                rows.write(rowOf[next[i]], next[i], stays);
            }
        }
    }

    private boolean claim(int slot) {
        boolean free = !held.get(slot);
        held.set(slot);
        return free;
    }

    /** Adds rows for those that have none, and sorts all rows into the tree. */
    void add(IntArrayList loose, Workers workers) {
        loose.removeIf(slot -> !paths.holds(slot) || !claim(slot));
        int first = size;
        size += loose.size();
        rows.reserve(size);
        rowOf = IntArrays.grow(rowOf, paths.slotCount());

        for (int i = 0; i < loose.size(); i++) {
            rowOf[loose.getInt(i)] = first + i;
        }
        workers.inBatches(loose.size(), ROWS_PER_TASK, (from, to) -> draw(loose, from, to));
        tree.plant(IntStream.range(0, size).toArray(), workers);
    }
}
