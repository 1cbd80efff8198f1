package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.roads.distance.Landmarks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Lower bounds from {@link Sketches} for a rider at any distance. A sketch's sums wrap every few kilometres. But those of a path that
 * keeps near a known point, its <em>anchor</em>, are near the anchor's, and so can be unwrapped. One thread at a time.
 */
public final class AnchoredBounds {
    /** Some paths, each with its anchor and at least the sum of its distances to that. */
    public static final class Batch {
        public static final int ROOM = 256;

        public final int[] slots = new int[ROOM];
        public final long[] lowerBounds = new long[ROOM];
        public int size;

        /** By path, its anchor's number, its slack and its sketch's address. */
        final int[] anchors = new int[ROOM];

        final int[] slacks = new int[ROOM];
        final int[] addresses = new int[ROOM];

        /** By anchor, then landmark. A vector may be read from any. */
        int[] readings = {};

        public void set(int place, int slot, int anchor, int slack) {
            slots[place] = slot;
            anchors[place] = anchor;
            slacks[place] = slack;
        }
    }

    /** Laid out as two sketches, of which the first has the even lanes and the second the odd ones, unwrapped. */
    static final class Lanes {
        final int[] sums = new int[2 * Sketches.SIZE];
        final int[] ticks = new int[sums.length];
    }

    public final Batch batch = new Batch();

    private final Sketches sketches;
    private final Horizon horizon;
    private final PathStore paths;
    private final Landmarks landmarks;
    private final Prefetch prefetch = new Prefetch();
    private final Lanes rider = new Lanes();
    private final int[] readings;

    public AnchoredBounds(Indexes indexes) {
        sketches = indexes.sketches;
        horizon = indexes.horizon;
        paths = indexes.paths;
        landmarks = indexes.roads.landmarks();
        readings = new int[horizon.window() * LANDMARKS];
    }

    /** Takes the rider's window at the loaded tick. */
    public void centreOn(long[] points) {
        int window = horizon.window();
        landmarks.read(points, window, sketches.shift, readings);
        Arrays.fill(rider.sums, 0);
        Arrays.fill(rider.ticks, 0);
        for (int index = 0, count; index < window; index += count) {
            long tick = paths.tick() + 1 - window + index;
            count = Math.min(window - index, horizon.restOfBlock(tick));
            int lane = horizon.lane(tick);
            for (int landmark = 0, at = lane % 2 * Sketches.SIZE + Sketches.pairOf(lane);
                    landmark < LANDMARKS;
                    landmark++, at++) {
                int sum = 0;
                for (int i = 0; i < count; i++) {
                    sum += readings[(index + i) * LANDMARKS + landmark];
                }
                rider.sums[at] += sum;
                rider.ticks[at] += count;
            }
        }
    }

    /** Numbers these points, for the batches until the next call. */
    public void anchorAt(long[] points, int count) {
        batch.readings = IntArrays.grow(batch.readings, (count + 1) * LANDMARKS);
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += landmarks.touch(points[i]);
        }
        prefetch.keep(words);
        landmarks.read(points, count, sketches.shift, batch.readings);
    }

    /** Sets the batch's lower bounds, and spoils its slacks. */
    public void bound() {
        prefetch.keep(sketches.touch(batch.slots, 0, batch.size, batch.addresses));
        for (int i = 0; i < batch.size; i++) {
            // A sum is off its anchor's by at most the slack, and a unit a tick. One that seems nearer than what that
            // leaves of a whole turn has not wrapped.
            batch.slacks[i] = (1 << Short.SIZE) - (batch.slacks[i] >> sketches.shift) - horizon.window() - 1;
        }
        SketchGaps.BEST.sumUnwrapped(rider, sketches, batch);
        for (int i = 0; i < batch.size; i++) {
            batch.lowerBounds[i] = sketches.wholeLowerBound(batch.lowerBounds[i]);
        }
    }
}
