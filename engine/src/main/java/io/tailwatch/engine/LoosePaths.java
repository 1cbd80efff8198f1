package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/**
 * The paths that are in no {@link Bunches bunch}, because they leap or have only just come. Each has a row with four {@link
 * Stays}, however it leaps, and each load sorts the rows into their tree again.
 */
final class LoosePaths {
    private static final int ROWS_PER_TASK = 512;

    final BoxTree tree;
    private final Landmarks landmarks;
    private final PathStore paths;
    private final int window;
    private final Rows rows;
    private int size;

    LoosePaths(Landmarks landmarks, PathStore paths, int window) {
        this.landmarks = landmarks;
        this.paths = paths;
        this.window = window;
        rows = new Rows(window, 2);
        tree = new BoxTree(rows);
    }

    void clear() {
        size = 0;
    }

    /** Takes in the newest points. Call it once for each tick, and then {@link #add}. */
    void advance(Workers workers) {
        int bit = Math.floorMod(paths.tick(), window);
        int leap = new Stays(landmarks, window).leap;
        workers.inBatches(size, ROWS_PER_TASK, (from, to) -> {
            CoarseLanes lanes = new CoarseLanes(landmarks, to - from);
            for (int row = from; row < to; row++) {
                lanes.points[row - from] = Math.max(0, paths.latest(rows.number(row)));
            }
            lanes.read(to - from);
            for (int row = from; row < to; row++) {
                rows.replace(row, bit, lanes.values, row - from, leap);
            }
        });
    }

    void add(IntArrayList loose, Workers workers) {
        int first = size;
        size += loose.size();
        rows.reserve(size);
        workers.inBatches(loose.size(), ROWS_PER_TASK, (from, to) -> {
            Stays stays = new Stays(landmarks, window);
            for (int row = first + from; row < first + to; row++) {
                int slot = loose.getInt(row - first);
                paths.copy(slot, 0, window, stays.lanes.points, 0);
                stays.draw(paths.tick());
                rows.write(row, slot, stays);
            }
        });
        tree.plant(
                IntStream.range(0, size)
                        .filter(row -> paths.holds(rows.number(row)))
                        .toArray(),
                workers);
    }
}
