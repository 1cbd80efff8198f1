package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

import io.tailwatch.roads.distance.Landmarks;

/**
 * The landmarks' lanes in units that fit 15 bits, as the {@link Forest} keeps them. A <em>trace</em> is a path's lanes in
 * every tick, lane after lane, each a ring in which a tick always has the same place. Its <em>summary</em> is their sums
 * over a few blocks of places, block after block.
 */
final class CoarseLanes {
    private static final int MOST_BLOCKS = 6;
    private static final int BITS = Short.SIZE - 1;

    // A kilometre, and a share of what a vehicle covers in a window.
    private static final int LEAP_DM = 10_000;
    private static final int SWAY_DM = 80;

    final int window;
    final int blocks;

    /** The room that each lane takes in a trace. Places beyond the window stay 0. */
    final int ringSize;

    /** A step that no vehicle makes, in units. It sorts paths and riders, and so decides only how long a search takes. */
    final int leap;

    private final Landmarks landmarks;
    private final int blockTicks;
    private final int shift;
    private final int blockShift;

    CoarseLanes(Landmarks landmarks, int window) {
        this.landmarks = landmarks;
        this.window = window;
        blockTicks = Math.ceilDiv(window, MOST_BLOCKS);
        blocks = Math.ceilDiv(window, blockTicks);
        ringSize = Math.ceilDiv(window, LaneGaps.WIDTH) * LaneGaps.WIDTH;
        shift = Math.max(0, bitsIn(landmarks.greatest()) - BITS);
        // A block's sum fits 15 bits, and all blocks' together 16.
        blockShift = Math.max(bitsIn(blockTicks - 1), bitsIn(window - 1) - 1);
        leap = ((LEAP_DM + SWAY_DM * window) >> shift) + 1;
    }

    private static int bitsIn(int value) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(value);
    }

    int traceSize() {
        return LANES * ringSize;
    }

    int summarySize() {
        return blocks * LANES;
    }

    int placeOf(long tick) {
        return Math.floorMod(tick, window);
    }

    int blockOf(int place) {
        return place / blockTicks;
    }

    void summarise(short[] trace, int at, int block, short[] summary, int summaryAt) {
        int end = Math.min(window, (block + 1) * blockTicks);
        for (int lane = 0; lane < LANES; lane++) {
            int sum = 0;
            for (int place = block * blockTicks; place < end; place++) {
                sum += trace[at + lane * ringSize + place];
            }
            summary[summaryAt + block * LANES + lane] = (short) (sum >> blockShift);
        }
    }

    /** A floor for a score, from its ticks' gaps in units. Rounding two lanes down widens their gap by less than one. */
    long floorOfTicks(long gaps) {
        return (gaps - window) << shift;
    }

    /** The same from the gaps between two summaries. A block's distances sum to at least the gap between its sums. */
    long floorOfBlocks(long gaps) {
        return floorOfTicks((gaps - blocks) << blockShift);
    }

    /** Reads the lanes of many points at a time, so that their cache misses overlap. One thread at a time. */
    final class Reader {
        final long[] points;
        private final int[] values;
        private final Prefetch prefetch = new Prefetch();

        Reader(int mostPoints) {
            points = new long[mostPoints];
            values = new int[mostPoints * LANES];
        }

        void read(int count) {
            long words = 0;
            for (int i = 0; i < count; i++) {
                words += landmarks.touch(points[i]);
            }
            prefetch.keep(words);
            landmarks.sum(points, count, 1, Integer.MAX_VALUE, values);
        }

        /** Writes one point's lanes, this far apart. */
        void write(int point, short[] out, int at, int step) {
            for (int lane = 0; lane < LANES; lane++) {
                out[at + lane * step] = (short) (values[point * LANES + lane] >> shift);
            }
        }

        /** Draws the trace and the summary of the window that ends at this tick, which is in {@link #points}. */
        void draw(long tick, short[] trace, int at, short[] summary, int summaryAt) {
            read(window);
            for (int i = 0, place = placeOf(tick + 1); i < window; i++, place = place + 1 == window ? 0 : place + 1) {
                write(i, trace, at + place, ringSize);
            }
            for (int block = 0; block < blocks; block++) {
                summarise(trace, at, block, summary, summaryAt);
            }
        }
    }
}
