package io.tailwatch.engine;

import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;

/**
 * The paths by place, for one epoch. The first grid is built once, and each later load adds a small one of its
 * newcomers. Every path that can be in a result is in exactly one grid; removed paths linger until the next rebuild.
 */
final class PathIndex {
    private static final int SLOTS_PER_TASK = 2048;
    private static final int SLOTS_PER_PASS = 128;
    private static final int MAX_GRIDS = 64;

    final RoadIndex roads;
    final PathStore paths;
    final Horizon horizon;
    final Sketches sketches;

    /** The distances that searches have read. */
    final LongAdder lookups = new LongAdder();

    private final ParkedCrowds crowds;
    private final List<Grid> grids = new ArrayList<>();
    private long epoch;
    private long generation;

    PathIndex(RoadIndex roads, Horizon horizon, PathStore paths) {
        this.roads = roads;
        this.paths = paths;
        this.horizon = horizon;
        sketches = new Sketches(roads, horizon);
        crowds = new ParkedCrowds(paths, horizon.window());
    }

    /** Takes in a load. */
    void update(Workers workers) {
        IntArrayList newcomers = paths.endLoad();
        sketches.reserve(paths.slotCount());
        boolean expired = grids.isEmpty() || head() < 0 || head() > horizon.lastHead();
        if (expired) {
            epoch = horizon.epochFor(paths.tick());
        }
        workers.inBatches(
                newcomers.size(),
                SLOTS_PER_TASK,
                (from, to) -> draw(i -> newcomers.getInt(from + i), to - from, horizon.blocks()));
        if (expired || grids.size() == MAX_GRIDS || newcomers.size() > paths.pathCount() / 2) {
            rebuild(expired && newcomers.size() < paths.pathCount(), workers);
            return;
        }
        crowds.reveal(newcomers);
        if (!newcomers.isEmpty()) {
            long[] entries = new long[newcomers.size()];
            Arrays.setAll(entries, i -> entry(newcomers.getInt(i)));
            grids.add(crowds.thin(new Grid(entries, newcomers.size() > SLOTS_PER_TASK ? workers : Workers.INLINE)));
        }
    }

    /** Moves on to the next epoch if the loaded tick is the last of this one, and says whether it did. */
    boolean advance(Workers workers) {
        if (grids.isEmpty() || head() != horizon.period()) {
            return false;
        }
        epoch += horizon.period();
        rebuild(true, workers);
        return true;
    }

    private void rebuild(boolean newBlock, Workers workers) {
        long[] entries = new long[paths.slotCount()];
        workers.inBatches(entries.length, SLOTS_PER_TASK, (from, to) -> {
            if (newBlock) {
                draw(i -> from + i, to - from, 1);
            }
            for (int slot = from; slot < to; slot++) {
                entries[slot] = entry(slot);
            }
        });
        crowds.forget();
        grids.clear();
        grids.add(crowds.thin(new Grid(entries, workers)));
        paths.recycle();
        generation++;
    }

    private long entry(int slot) {
        return paths.holds(slot) ? Grid.entry(sketches.centre(slot), slot) : Grid.NO_ENTRY;
    }

    /** Sketches the newest {@code blocks} blocks of the key, for slot number 0 to {@code count - 1}. */
    private void draw(IntUnaryOperator slots, int count, int blocks) {
        int ticks = blocks * horizon.period();
        int from = tail() + horizon.keyTicks() - ticks;
        int[] ringPlaces = Arrays.copyOfRange(horizon.ringPlaces(epoch), horizon.blocks() - blocks, horizon.blocks());
        Sketcher sketcher = new Sketcher(roads, sketches.scale, SLOTS_PER_PASS * blocks);
        Prefetch prefetch = new Prefetch();
        int[] pass = new int[SLOTS_PER_PASS];
        for (int done = 0; done < count; done += SLOTS_PER_PASS) {
            int size = Math.min(SLOTS_PER_PASS, count - done);
            for (int i = 0; i < size; i++) {
                pass[i] = slots.applyAsInt(done + i);
            }
            prefetch.keep(paths.touch(pass, size, from, from + ticks - 1));
            for (int i = 0; i < size; i++) {
                paths.copy(pass[i], from, ticks, sketcher.points(), i * ticks);
            }
            sketcher.read(size * blocks);
            for (int i = 0; i < size; i++) {
                for (int block = 0; block < blocks; block++) {
                    sketches.draw(pass[i], ringPlaces[block], sketcher, i * blocks + block);
                }
            }
        }
    }

    /** How many ticks of the window come after the key. */
    int head() {
        return Math.clamp(paths.tick() + 1 - epoch, -1, Integer.MAX_VALUE);
    }

    /** How many ticks of the window come before the key. */
    int tail() {
        return horizon.window() - horizon.keyTicks() - head();
    }

    long epoch() {
        return epoch;
    }

    /** Counts the rebuilds. */
    long generation() {
        return generation;
    }

    List<Grid> grids() {
        return grids;
    }
}
