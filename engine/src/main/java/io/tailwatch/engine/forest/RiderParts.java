package io.tailwatch.engine.forest;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A rider's {@link DwellPoints} as a {@link BoxTree} compares them, in parts of at most 64 ticks. One thread at a time. */
final class RiderParts {
    // A part has its readings, each in both halves of an int, and then these.
    static final int LOW_TICKS = LANDMARKS;
    static final int HIGH_TICKS = LANDMARKS + 1;
    static final int SIZE = LANDMARKS + 2;

    /** The field of a row's pair at which the same ticks start. */
    static final int FIELD = LANDMARKS + 3;

    static final int PART = LANDMARKS + 4;

    /** Lower bounds in units are under this: 2^15 for each tick of the longest window. */
    private static final int MOST_UNITS = 1 << 27;

    final int window;
    int[] parts = {};
    int end;

    /** In units, what the rider's dwell points may overstate its gaps by. */
    int slack;

    // See DwellPoints.
    int spare;
    int radius;

    /**
     * The same for gaps from one fixed point. A dwell point's gaps from that sum to at least their number times the gap from their
     * mean, and rounding the mean costs a unit a tick.
     */
    final int slackFromPoint;

    private final int shift;
    private @Nullable RiderParts outline;
    private boolean outlined;

    /** The shift is that of the {@link CoarseReadings}. */
    RiderParts(int window, int shift) {
        this.window = window;
        this.shift = shift;
        slackFromPoint = window;
    }

    void take(DwellPoints rider) {
        end = 0;
        for (int i = 0; i < rider.count * rider.words; i++) {
            if (rider.ticks[i] != 0) {
                add(rider, i);
            }
        }
        slack = rider.slack;
        // Deviations need not cancel in a part of a dwell point.
        spare = rider.words == 1 ? rider.spare : 0;
        radius = rider.radius;
        outlined = false;
    }

    private void add(DwellPoints rider, int word) {
        parts = IntArrays.grow(parts, end + PART);
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            parts[end + landmark] = rider.means[word / rider.words * LANDMARKS + landmark] * 0x1_0001;
        }
        finishPart(word % rider.words, rider.ticks[word]);
    }

    private void finishPart(int word, long ticks) {
        parts[end + LOW_TICKS] = (int) ticks;
        parts[end + HIGH_TICKS] = (int) (ticks >>> Integer.SIZE);
        parts[end + SIZE] = Long.bitCount(ticks);
        parts[end + FIELD] = PathRows.TICKS + 4 * word;
        end += PART;
    }

    /** The rider's mean readings over each of two sets of ticks, which must be the same until it {@link #take takes} another. */
    RiderParts outline(long[][] halves) {
        outline = outline == null ? new RiderParts(window, shift) : outline;
        if (!outlined) {
            outline.takeOutline(this, halves);
            outlined = true;
        }
        return outline;
    }

    private void takeOutline(RiderParts rider, long[][] halves) {
        parts = IntArrays.grow(parts, 2 * halves[0].length * PART);
        end = 0;
        for (long[] half : halves) {
            int first = end;
            int size = 0;
            Arrays.fill(parts, first, first + LANDMARKS, 0);
            for (int part = 0; part < rider.end; part += PART) {
                long ticks = half[(rider.parts[part + FIELD] - PathRows.TICKS) / 4];
                int shared = Integer.bitCount(rider.parts[part + LOW_TICKS] & (int) ticks)
                        + Integer.bitCount(rider.parts[part + HIGH_TICKS] & (int) (ticks >>> Integer.SIZE));
                size += shared;
                for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                    parts[first + landmark] += shared * (char) rider.parts[part + landmark];
                }
            }
            for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                parts[first + landmark] = parts[first + landmark] / Math.max(1, size) * 0x1_0001;
            }
            for (int word = 0; word < half.length; word++) {
                System.arraycopy(parts, first, parts, end, LANDMARKS);
                finishPart(word, half[word]);
            }
        }
    }

    /** The greatest lower bound in units that can belong to a score of at most this. Rounding takes under a unit a term. */
    int units(long score, int ownSlack) {
        return Math.clamp((score >> shift) + window + ownSlack, -MOST_UNITS, DwellGaps.FAR);
    }

    /** The lower bound on a score that a tree's lower bound gives. */
    long decimetres(int lowerBound, int ownSlack) {
        return ((long) lowerBound - ownSlack - window) << shift;
    }
}
