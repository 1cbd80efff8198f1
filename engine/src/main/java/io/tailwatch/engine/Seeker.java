package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

/** A rider's {@link Stays} as a {@link BoxTree} compares them: in parts of at most 64 ticks. One thread at a time. */
final class Seeker {
    // A part has its lanes, each in both halves of an int, and then these.
    static final int LOW_TICKS = LANES;
    static final int HIGH_TICKS = LANES + 1;
    static final int SIZE = LANES + 2;

    /** The field of a pair at which the same ticks start. */
    static final int FIELD = LANES + 3;

    static final int PART = LANES + 4;

    final int window;
    final int[] parts;
    int end;

    Seeker(int window) {
        this.window = window;
        parts = new int[Stays.MOST * Math.ceilDiv(window, Long.SIZE) * PART];
    }

    void take(Stays rider) {
        end = 0;
        for (int i = 0; i < rider.count * rider.words; i++) {
            long ticks = rider.ticks[i];
            for (int lane = 0; lane < LANES; lane++) {
                parts[end + lane] = rider.means[i / rider.words * LANES + lane] * 0x1_0001;
            }
            parts[end + LOW_TICKS] = (int) ticks;
            parts[end + HIGH_TICKS] = (int) (ticks >>> Integer.SIZE);
            parts[end + SIZE] = Long.bitCount(ticks);
            parts[end + FIELD] = Rows.TICKS + 4 * (i % rider.words);
            end += ticks == 0 ? 0 : PART;
        }
    }
}
