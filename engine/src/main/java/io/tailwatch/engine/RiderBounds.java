package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;
import static io.tailwatch.roads.distance.Landmarks.SUMMARY;

import io.tailwatch.roads.distance.Landmarks;
import java.util.Arrays;

/**
 * A rider's whole window, in the form in which it is compared with sketches and their boxes. One thread at a time.
 *
 * <p>Over any n ticks, the distances sum to at least n times the gap between the two paths' mean lanes. A block in
 * which the rider leaps has its mean halfway, where the rider never was, so it is also taken in <em>pieces</em>. A
 * path's mean over a piece's ticks is within the path's span of its mean over the block.
 */
final class RiderBounds {
    private static final int MOST_PIECES = 3;

    final Part key;

    /** The head, and then the tail. */
    final Part ends;

    private final Landmarks landmarks;
    private final PathIndex index;
    private final Horizon horizon;
    private final Scale scale;
    private final double unitDm;

    private final long[] window;
    private final int[] summary = new int[SUMMARY];
    private final int[] sums = new int[(1 + MOST_PIECES) * LANES];
    private final int[] firstTicks = new int[1 + MOST_PIECES];

    RiderBounds(Landmarks landmarks, PathIndex index, Horizon horizon) {
        this.landmarks = landmarks;
        this.index = index;
        this.horizon = horizon;
        scale = index.sketches().scale();
        // Rounded down, so that a product with it is at most the true one rounded up, which no score is below.
        unitDm = Math.nextDown((double) (1L << scale.laneShift()) / scale.period());
        window = new long[horizon.window()];
        key = new Part(horizon.blocks(), horizon.keyTicks());
        ends = new Part(2, horizon.endTicks());
    }

    void take(Rider rider) {
        key.take(rider, index.tail());
        ends.take(rider, (horizon.window() - index.head()) % horizon.window());
        for (int block = 0; block < horizon.blocks(); block++) {
            key.draw(horizon.ringPlace(index.epoch(), block), block * horizon.period(), horizon.period());
        }
        ends.draw(Forest.HEAD, 0, index.head());
        ends.draw(Forest.TAIL, index.head(), index.tail());
    }

    /** Whether this rider leaps from any tick to the next. */
    boolean leaps(Rider rider) {
        rider.copy(0, window.length, window, 0);
        for (int tick = 1; tick < window.length; tick++) {
            landmarks.summarise(window, tick - 1, 1, 2, scale.cap(), summary);
            if (summaryLeaps()) {
                return true;
            }
        }
        return false;
    }

    private boolean summaryLeaps() {
        int widest = 0;
        for (int lane = LANES; lane < 2 * LANES; lane++) {
            widest = Math.max(widest, summary[lane + LANES] - summary[lane]);
        }
        return widest > scale.leapDm();
    }

    private boolean apart(int[] lanes, int at, int otherAt) {
        int widest = 0;
        for (int lane = 0; lane < LANES; lane++) {
            widest = Math.max(widest, Math.abs(lanes[at * SUMMARY + lane] - lanes[otherAt * SUMMARY + lane]));
        }
        return widest > scale.leapDm();
    }

    /** The key or the ends. Layer 0 has whole blocks, and each later layer one piece of every block that is split. */
    final class Part {
        final long[] points;

        /** A summary for each point. */
        private final int[] lanes;

        private final int blocks;
        private final int size;
        private final short[] layers;
        private final int[] ticks;
        private final int[] pieces;
        private final short[] gaps;
        private final long[] gains;
        private int mostPieces;
        private int first;
        private boolean lanesRead;

        private Part(int blocks, int length) {
            points = new long[length];
            lanes = new int[length * SUMMARY];
            this.blocks = blocks;
            size = Sketches.size(blocks);
            layers = new short[(1 + MOST_PIECES) * size + LaneGaps.PADDING];
            ticks = new int[(1 + MOST_PIECES) * blocks];
            pieces = new int[blocks];
            gaps = new short[blocks + LaneGaps.PADDING];
            gains = new long[blocks];
        }

        private void take(Rider rider, int from) {
            first = from;
            rider.copy(from, points.length, points, 0);
            lanesRead = false;
        }

        private int[] lanes() {
            if (!lanesRead) {
                landmarks.summarise(points, 0, points.length, 1, scale.cap(), lanes);
                lanesRead = true;
            }
            return lanes;
        }

        /** Where one of its points is in the window. */
        int index(int place) {
            return first + place - (first + place < horizon.window() ? 0 : horizon.window());
        }

        /** Sets a floor for each of a path's terms in that range. */
        void floors(long[] path, int from, int to, int[] floors) {
            landmarks.gaps(path, from, to, scale.cap(), lanes(), floors);
        }

        private void draw(int block, int from, int count) {
            for (int layer = 0; layer <= MOST_PIECES; layer++) {
                ticks[layer * blocks + block] = layer == 0 ? count : 0;
            }
            landmarks.summarise(points, from, 1, count, scale.cap(), summary);
            System.arraycopy(summary, 0, sums, 0, LANES);
            int found = count > 1 && summaryLeaps() ? split(block, from, count) : 0;
            for (int layer = 0; layer <= found && count > 0; layer++) {
                for (int lane = 0; lane < LANES; lane++) {
                    int mean = scale.mean(sums[layer * LANES + lane], ticks[layer * blocks + block]);
                    layers[layer * size + lane * blocks + block] = Scale.pack(mean);
                }
            }
            pieces[block] = found;
            mostPieces = 0;
            for (int each : pieces) {
                mostPieces = Math.max(mostPieces, each);
            }
        }

        /** Sums the block's pieces, and returns their number. The last takes whatever fits no other. */
        private int split(int block, int from, int count) {
            Arrays.fill(sums, LANES, sums.length, 0);
            int[] own = lanes();
            int found = 0;
            for (int tick = from; tick < from + count; tick++) {
                int piece = 1;
                while (piece <= found && piece < MOST_PIECES && apart(own, firstTicks[piece], tick)) {
                    piece++;
                }
                if (piece > found) {
                    firstTicks[++found] = tick;
                }
                ticks[piece * blocks + block]++;
                for (int lane = 0; lane < LANES; lane++) {
                    sums[piece * LANES + lane] += own[tick * SUMMARY + lane];
                }
            }
            return found;
        }

        /**
         * A floor for this part's terms against any path whose sketch lies between two others. It may stop at any
         * floor above the bar.
         */
        long floor(short[] box, int lows, int highs, long bar) {
            LaneGaps.BEST.outside(layers, 0, box, lows, highs, blocks, gaps);
            long units = 0;
            for (int block = 0; block < blocks; block++) {
                long whole = (long) ticks[block] * Math.max(0, Scale.unpack(gaps[block]) - 1);
                gains[block] = -whole;
                units += whole;
            }
            if (mostPieces > 0 && (long) (units * unitDm) <= bar) {
                units += gainFromPieces(box, lows, highs);
            }
            return (long) (units * unitDm);
        }

        private long gainFromPieces(short[] box, int lows, int highs) {
            for (int layer = 1; layer <= mostPieces; layer++) {
                LaneGaps.BEST.outside(layers, layer * size, box, lows, highs, blocks, gaps);
                for (int block = 0; block < blocks; block++) {
                    int span = Scale.unpack(box[highs + LANES * blocks + block]);
                    gains[block] +=
                            (long) ticks[layer * blocks + block] * Math.max(0, Scale.unpack(gaps[block]) - span - 1);
                }
            }
            long gain = 0;
            for (long each : gains) {
                gain += Math.max(0, each);
            }
            return gain;
        }
    }
}
