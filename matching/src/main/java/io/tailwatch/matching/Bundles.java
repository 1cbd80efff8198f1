package io.tailwatch.matching;

import io.tailwatch.roads.distance.Landmarks;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Lets a search from afar pass over a grid's entries many at a time. A bundle is some consecutive entries, and has two
 * bounds, made when a search first needs them. Threads that race to make one write the same values.
 *
 * <p>Its <em>spread</em> is how far any of its sketches lies from the middle one's. Gaps obey the triangle inequality,
 * so the middle entry's floor less the spread is a floor for every key. Its <em>box</em> is the range of each lane
 * over the points of its heads and tails, which {@link RiderEnds} turns into a floor for those.
 */
final class Bundles {
    static final int SMALL = 32;
    static final int LARGE = 16 * SMALL;

    /** Each lane's lowest value, then each one's highest. */
    static final int BOX = 2 * Landmarks.LANES;

    private final Grid grid;
    private final Sketches sketches;
    private final int size;

    /** The bundles that these are made of. */
    private final @Nullable Bundles parts;

    /** One more than the spread, or 0 until the middle sketch has been copied. */
    private final AtomicIntegerArray spreads;

    /** The middle entries' sketches. Side by side they cost a scan no cache miss each. */
    private final short[] middles;

    private final Prefetch prefetch = new Prefetch();
    private final int[] boxes;

    /** The load that each box has taken in, and under it how long the head was then; or 0. */
    private final AtomicLongArray boxStamps;

    Bundles(Grid grid, Sketches sketches) {
        this(grid, sketches, LARGE, new Bundles(grid, sketches, SMALL, null));
    }

    private Bundles(Grid grid, Sketches sketches, int size, @Nullable Bundles parts) {
        this.grid = grid;
        this.sketches = sketches;
        this.size = size;
        this.parts = parts;
        int count = Math.ceilDiv(grid.size(), size);
        spreads = new AtomicIntegerArray(count);
        middles = sketches.newShelf(count);
        boxes = new int[count * BOX];
        boxStamps = new AtomicLongArray(count);
    }

    int size() {
        return size;
    }

    @Nullable
    Bundles parts() {
        return parts;
    }

    long keyFloor(int bundle, Sketches.Sketch rider, Budget budget) {
        int known = spreads.getAcquire(bundle);
        if (known == 0) {
            budget.note(size);
            known = 1 + measureSpread(bundle);
            spreads.setRelease(bundle, known);
        }
        return sketches.floor(rider, middles, bundle, known - 1);
    }

    private int measureSpread(int bundle) {
        prefetch.keep(sketches.touch(grid, bundle * size, end(bundle)));
        int middle = Grid.slotOf(grid.entry((bundle * size + end(bundle)) >>> 1));
        sketches.shelve(middle, middles, bundle);
        int spread = 0;
        for (int i = bundle * size; i < end(bundle); i++) {
            spread = Math.max(spread, sketches.apart(middle, Grid.slotOf(grid.entry(i))));
        }
        return spread;
    }

    long endsFloor(int bundle, RiderEnds ends, Budget budget) {
        updateBox(bundle, ends, budget);
        return ends.floor(boxes, bundle * BOX);
    }

    /** A box only grows: it keeps the points that have left the tail or been amended, and is still a bound. */
    private void updateBox(int bundle, RiderEnds ends, Budget budget) {
        long stamp = boxStamps.getAcquire(bundle);
        if (stamp == ends.stamp()) {
            return;
        }
        int[] box = Arrays.copyOfRange(boxes, bundle * BOX, (bundle + 1) * BOX);
        if (stamp == 0) {
            Arrays.fill(box, 0, Landmarks.LANES, Integer.MAX_VALUE);
        }
        if (parts == null) {
            budget.note(size);
            ends.enclose(grid, bundle * size, end(bundle), stamp, box);
        } else {
            for (int part = bundle * size / parts.size; part * parts.size < end(bundle); part++) {
                parts.updateBox(part, ends, budget);
                RiderEnds.widen(box, parts.boxes, part * BOX, part * BOX + Landmarks.LANES);
            }
        }
        System.arraycopy(box, 0, boxes, bundle * BOX, BOX);
        boxStamps.setRelease(bundle, ends.stamp());
    }

    private int end(int bundle) {
        return Math.min(grid.size(), (bundle + 1) * size);
    }
}
