package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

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

    // The axes along which rows are sorted: two stays' lanes, when the second one is used, and how loose the floors
    // are.
    private static final int THIRDS = 2 * LANES;
    private static final int AWAY = THIRDS + 3;
    private static final int BLUR = AWAY + 1;
    private static final int SPAN = BLUR + 1;
    private static final int AXES = SPAN + 1;

    /** The share of the window that fills an axis. */
    private static final int WHOLE = 1 << 10;

    final BoxTree tree;
    private final Landmarks landmarks;
    private final PathStore paths;
    private final int window;
    private final Rows rows;
    private int size;
    private short[] axes = {};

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
        Batches.run(size, ROWS_PER_TASK, workers, (from, to) -> {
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
        Batches.run(loose.size(), ROWS_PER_TASK, workers, (from, to) -> {
            Stays stays = new Stays(landmarks, window);
            for (int row = first + from; row < first + to; row++) {
                int slot = loose.getInt(row - first);
                paths.copy(slot, 0, window, stays.lanes.points, 0);
                stays.draw(paths.tick());
                rows.write(row, slot, stays);
            }
        });
        if (axes.length < size * AXES) {
            axes = new short[rows.cells.length / rows.rowSize * AXES];
        }
        int[] thirds = thirds();
        Batches.run(size, ROWS_PER_TASK, workers, (from, to) -> {
            for (int row = from; row < to; row++) {
                describe(row, thirds);
            }
        });
        int[] held = IntStream.range(0, size)
                .filter(row -> paths.holds(rows.number(row)))
                .toArray();
        tree.plant(CompactOrder.of(held, axes, AXES, LoosePaths::weigh, workers), workers);
    }

    /** By word, the ticks in each third of the window. */
    private int[] thirds() {
        int[] thirds = new int[3 * Math.ceilDiv(window, Integer.SIZE)];
        for (int age = 0; age < window; age++) {
            int bit = Math.floorMod(paths.tick() - age, window);
            thirds[bit / Integer.SIZE * 3 + 3 * age / window] |= 1 << bit;
        }
        return thirds;
    }

    private void describe(int row, int[] thirds) {
        int at = row * AXES;
        for (int lane = 0; lane < LANES; lane++) {
            axes[at + lane] = (short) rows.get(row, 0, lane);
            axes[at + LANES + lane] = (short) rows.get(row, 1, lane);
        }
        for (int third = 0; third < 3; third++) {
            int away = 0;
            for (int word = 0; word < thirds.length / 3; word++) {
                away += Integer.bitCount(thirds[3 * word + third] & ~rows.cells[rows.tickCell(row, 0, word)]);
            }
            axes[at + THIRDS + third] = (short) (away * WHOLE / window);
        }
        int away = window - rows.get(row, 0, Rows.SIZES);
        int spread = rows.cells[row * rows.rowSize + Rows.TAG] % 2 == 0
                ? 0
                : Math.max(rows.span(row, 1, 2), rows.span(row, 1, 3));
        axes[at + AWAY] = (short) (away * WHOLE / window);
        axes[at + BLUR] = (short)
                Math.min(Short.MAX_VALUE, (rows.cells[row * rows.rowSize + Rows.SLACK] + away * spread) / window);
        axes[at + SPAN] = (short) rows.span(row, 0, 1);
    }

    /** About how much a step along an axis lowers the floor of a group with these means. */
    private static float weigh(int axis, float[] means) {
        if (axis < THIRDS) {
            return axis < LANES ? WHOLE - means[AWAY] : 0.7f * means[AWAY];
        }
        return axis < AWAY ? means[SPAN] : axis == AWAY ? 3 * means[SPAN] : axis == BLUR ? WHOLE : 0;
    }
}
