package io.tailwatch.benchmarks.baselines;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * The paths sorted by the cell of their mean position. Rebuilt each tick, since every mean moves.
 *
 * <p>Over any ticks, the gap between two paths' sums on an axis is at most their summed distance. So the gaps of the
 * window's two halves add up to a lower bound, which also tells oncoming traffic from a follower.
 */
final class MeanGrid {
    private static final int PATHS_PER_CELL = 4;
    private static final int ENTRY = Trips.SUMS + 1;

    private final Trips trips;
    private final int side;
    private final int columns;
    private final int shift;
    /** Where each cell starts, row by row. */
    private final int[] starts;

    private final int[] cells;
    /** The sums and the slot of each path. */
    private final long[] entries;

    MeanGrid(Trips trips, int side) {
        this.trips = trips;
        this.side = side;
        columns =
                Math.clamp(Integer.highestOneBit((int) Math.sqrt(trips.capacity() / (double) PATHS_PER_CELL)), 1, side);
        shift = Integer.numberOfTrailingZeros(side / columns);
        starts = new int[columns * columns + 1];
        cells = new int[trips.capacity()];
        entries = new long[ENTRY * trips.capacity()];
    }

    void rebuild() {
        long[] sums = trips.sums();
        Arrays.fill(starts, 0);
        for (int slot = 0; slot < trips.slotCount(); slot++) {
            if (trips.holds(slot)) {
                int at = Trips.SUMS * slot;
                cells[slot] = column(sums[at + 1] + sums[at + 3]) * columns + column(sums[at] + sums[at + 2]);
                starts[cells[slot]]++;
            }
        }
        for (int cell = 1; cell < starts.length; cell++) {
            starts[cell] += starts[cell - 1];
        }
        for (int slot = 0; slot < trips.slotCount(); slot++) {
            if (trips.holds(slot)) {
                int at = ENTRY * --starts[cells[slot]];
                for (int i = 0; i < Trips.SUMS; i++) {
                    entries[at + i] = sums[Trips.SUMS * slot + i];
                }
                entries[at + Trips.SUMS] = slot;
            }
        }
    }

    /** Visits the slots whose lower bound against a path with these sums is at most {@code reach}. */
    void within(long[] sums, long reach, IntConsumer visitor) {
        long x = sums[0] + sums[2];
        long y = sums[1] + sums[3];
        for (int row = column(y - reach); row <= column(y + reach); row++) {
            int end = ENTRY * starts[row * columns + column(x + reach) + 1];
            for (int at = ENTRY * starts[row * columns + column(x - reach)]; at < end; at += ENTRY) {
                if (gap(sums, at, 0) + gap(sums, at, 2) <= reach) {
                    visitor.accept((int) entries[at + Trips.SUMS]);
                }
            }
        }
    }

    private long gap(long[] sums, int at, int half) {
        return Math.max(Math.abs(entries[at + half] - sums[half]), Math.abs(entries[at + half + 1] - sums[half + 1]));
    }

    private int column(long windowSum) {
        return Math.clamp(windowSum / trips.window(), 0, side - 1) >> shift;
    }
}
