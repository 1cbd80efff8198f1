package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The paths that are in no {@link Bunches bunch}, because they leap or have only just come. Each has a row with its
 * {@link CoarseLanes trace and summary}. Those that were loose at the planting are in one tree, and the later ones in
 * another, which each load plants again. A removed path keeps its row until the next planting.
 */
final class LoosePaths {
    private static final int ROWS_PER_CHUNK = 256;

    private static final int STAYS = 3;

    final Stays stays;
    final BoxTree early;
    final BoxTree late;

    private final PathStore paths;
    private final CoarseLanes lanes;
    private final int summarySize;
    private final IntArrayList slots = new IntArrayList();
    private final List<short[]> traces = new ArrayList<>();
    private short[] summaries = {};
    private int earlyRows;

    LoosePaths(PathStore paths, CoarseLanes lanes) {
        this.paths = paths;
        this.lanes = lanes;
        summarySize = lanes.summarySize();
        stays = new Stays(lanes, STAYS);
        early = new BoxTree(lanes.blocks);
        late = new BoxTree(lanes.blocks);
    }

    /** Draws the rows twice: once to find their order in the tree, and then in that order, in which they are read. */
    void plant(IntArrayList loose, Workers workers) {
        earlyRows = loose.size();
        traces.subList(Math.min(traces.size(), 2 * earlyRows / ROWS_PER_CHUNK + 1), traces.size())
                .clear();
        slots.clear();
        draw(loose, false, workers);
        int[] order = CompactOrder.of(0, earlyRows, summaries, summarySize, workers);
        slots.clear();
        draw(IntArrayList.toList(Arrays.stream(order).map(loose::getInt)), true, workers);
        early.plant(IntStream.range(0, earlyRows).toArray(), summaries, workers);
        late.plant(new int[0], summaries, workers);
    }

    /** Takes in the newest points. Call it once for each tick, and then {@link #add}. */
    void advance(Workers workers) {
        int place = lanes.placeOf(paths.tick());
        int block = lanes.blockOf(place);
        Batches.run(slots.size(), ROWS_PER_CHUNK, workers, (from, to) -> {
            CoarseLanes.Reader reader = lanes.new Reader(ROWS_PER_CHUNK);
            for (int row = from; row < to; row++) {
                int slot = slots.getInt(row);
                reader.points[row - from] = paths.holds(slot) ? paths.latest(slot) : paths.point(slot, 0);
            }
            reader.read(to - from);
            for (int row = from; row < to; row++) {
                reader.write(row - from, chunk(row), start(row) + place, lanes.ringSize);
            }
            for (int row = from; row < to; row++) {
                lanes.summarise(chunk(row), start(row), block, summaries, row * summarySize);
                stays.replace(row, place, chunk(row), start(row));
            }
        });
        early.fit(block, block + 1, summaries, workers);
    }

    void add(IntArrayList loose, Workers workers) {
        draw(loose, true, workers);
        late.plant(CompactOrder.of(earlyRows, slots.size(), summaries, summarySize, workers), summaries, workers);
    }

    private void draw(IntArrayList loose, boolean withStays, Workers workers) {
        int first = slots.size();
        slots.addAll(loose);
        summaries = ShortArrays.grow(summaries, slots.size() * summarySize);
        stays.reserve(slots.size());
        while (traces.size() * ROWS_PER_CHUNK < slots.size()) {
            traces.add(new short[ROWS_PER_CHUNK * lanes.traceSize()]);
        }
        Batches.run(loose.size(), ROWS_PER_CHUNK, workers, (from, to) -> {
            CoarseLanes.Reader reader = lanes.new Reader(lanes.window);
            for (int row = first + from; row < first + to; row++) {
                paths.copy(slots.getInt(row), 0, lanes.window, reader.points, 0);
                reader.draw(paths.tick(), chunk(row), start(row), summaries, row * summarySize);
                if (withStays) {
                    stays.draw(row, chunk(row), start(row));
                }
            }
        });
    }

    int slot(int row) {
        return slots.getInt(row);
    }

    /** The array that has the row's trace. */
    short[] chunk(int row) {
        return traces.get(row / ROWS_PER_CHUNK);
    }

    int start(int row) {
        return row % ROWS_PER_CHUNK * lanes.traceSize();
    }

    /** See {@link Prefetch}. */
    int touch(int row) {
        short[] chunk = chunk(row);
        int words = slot(row);
        for (int at = start(row), end = at + lanes.traceSize(); at < end; at += Prefetch.SHORTS_PER_LINE) {
            words += chunk[at];
        }
        return words;
    }
}
