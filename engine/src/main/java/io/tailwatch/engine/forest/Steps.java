package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Pool;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.ChainBounds;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/** Finds the paths that may have gone further than {@link #MOST_DM} in a tick. Every step is measured, so no speed is assumed. */
final class Steps {
    /** Only how long a search takes depends on it: a lower one makes more movers, and a higher one weaker floors. */
    static final int MOST_DM = 8000;

    private static final int SLOTS_PER_TASK = 16_384;
    private static final int RUN = 2048;

    private final RoadIndex roads;
    private final PathStore paths;
    private final Pool<Meter> meters = new Pool<>(Meter::new);
    private final BitSet returned = new BitSet();

    /** By slot, the point from which the next step is measured. */
    private long[] before = {};

    private int slotCount;

    Steps(RoadIndex roads, PathStore paths) {
        this.roads = roads;
        this.paths = paths;
    }

    /** The next steps start from the loaded tick's points. */
    void start() {
        slotCount = paths.slotCount();
        if (before.length < slotCount) {
            before = new long[slotCount + slotCount / 8];
        }
        paths.copyLatest(before);
    }

    /** Of the members that went far, returns those that did not just go back to one of the stays of their loose row. */
    IntArrayList measure(BitSet members, LoosePaths loose, Workers workers) {
        int tasks = Math.ceilDiv(slotCount, SLOTS_PER_TASK);
        IntArrayList[] far = new IntArrayList[tasks];
        IntArrayList[] back = new IntArrayList[tasks];
        workers.run(
                tasks,
                task -> meters.lend(meter -> {
                    far[task] = new IntArrayList();
                    int end = Math.min(slotCount, (task + 1) * SLOTS_PER_TASK);
                    for (int from = task * SLOTS_PER_TASK; from < end; from += RUN) {
                        meter.listFar(from, Math.min(end, from + RUN), far[task]);
                    }
                    far[task].removeIf(slot -> !members.get(slot));
                    back[task] = loose.takeReturned(far[task], meter.readings);
                }));
        IntArrayList movers = new IntArrayList();
        returned.clear();
        for (int task = 0; task < tasks; task++) {
            movers.addAll(far[task]);
            back[task].forEach(returned::set);
        }
        return movers;
    }

    /** Whether the path went far, and is no mover because the floors of its loose row still hold. */
    boolean hasReturned(int slot) {
        return returned.get(slot);
    }

    /** Each stage is dearer than the one before, and takes only the steps that it left open. */
    private final class Meter {
        final CoarseReadings readings = new CoarseReadings(roads.landmarks(), 256);
        private final ChainBounds chains = roads.chains();
        private final Distances distances = roads.newDistances();
        private final Prefetch prefetch = new Prefetch();
        private final int[] slots = new int[RUN];
        private final long[] starts = new long[RUN];
        private final long[] ends = new long[RUN];
        private final long[] ways = new long[RUN];

        void listFar(int from, int to, IntArrayList far) {
            int count = 0;
            for (int slot = from; slot < to; slot++) {
                long point = paths.latest(slot);
                slots[count] = slot;
                // Points on two edges differ by more than any step, and a free slot's point is negative.
                count += (int) (((MOST_DM - Math.abs(point - before[slot])) & ~(point | before[slot])) >>> 63);
            }
            long words = 0;
            for (int i = 0; i < count; i++) {
                starts[i] = before[slots[i]];
                ends[i] = paths.latest(slots[i]);
                words += chains.chainOf(starts[i]) + chains.chainOf(ends[i]);
            }
            prefetch.keep(words);
            int open = 0;
            for (int i = 0; i < count; i++) {
                long most = chains.atMost(starts[i], ends[i]);
                slots[open] = slots[i];
                starts[open] = starts[i];
                ends[open] = ends[i];
                open += (int) ((MOST_DM - most) >>> 63);
            }
            distances.nearWays(starts, ends, open, ways);
            for (int i = 0; i < open; i++) {
                if (ways[i] > MOST_DM) {
                    far.add(slots[i]);
                }
            }
        }
    }
}
