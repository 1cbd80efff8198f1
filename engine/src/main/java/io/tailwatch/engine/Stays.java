package io.tailwatch.engine;

import static io.tailwatch.roads.distance.Landmarks.LANES;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;

/**
 * The few places between which each of some paths leaps. A <em>stay</em> is a set of ticks, as places in a {@link CoarseLanes
 * trace}, and a box round their lanes. The last of a path's stays takes whatever fits no other.
 */
final class Stays {
    private static final int BOX = 2 * LANES;

    final int each;

    private final CoarseLanes lanes;
    private final int words;
    private long[] ticks = {};
    private short[] boxes = {};

    Stays(CoarseLanes lanes, int each) {
        this.lanes = lanes;
        this.each = each;
        words = Math.ceilDiv(lanes.window, Long.SIZE);
    }

    void reserve(int rows) {
        ticks = LongArrays.grow(ticks, rows * each * words);
        boxes = ShortArrays.grow(boxes, rows * each * BOX);
    }

    void draw(int row, short[] trace, int at) {
        Arrays.fill(ticks, row * each * words, (row + 1) * each * words, 0);
        int stay = add(row, 0, trace, at);
        for (int place = 1; place < lanes.window; place++) {
            // Most ticks are at the place of the one before.
            if (isNear(stay, trace, at + place)) {
                join(stay, false, place, trace, at);
            } else {
                stay = add(row, place, trace, at);
            }
        }
    }

    /** Takes the tick that has overwritten this place of the trace. */
    void replace(int row, int place, short[] trace, int at) {
        for (int stay = row * each; stay < (row + 1) * each; stay++) {
            ticks[stay * words + place / Long.SIZE] &= ~(1L << place);
        }
        add(row, place, trace, at);
    }

    /** Returns the stay that it chose. */
    private int add(int row, int place, short[] trace, int at) {
        int chosen = (row + 1) * each - 1;
        boolean empty = false;
        for (int stay = row * each; stay < (row + 1) * each; stay++) {
            if (count(stay) == 0) {
                chosen = empty ? chosen : stay;
                empty = true;
            } else if (isNear(stay, trace, at + place)) {
                chosen = stay;
                empty = false;
                break;
            }
        }
        join(chosen, empty, place, trace, at);
        return chosen;
    }

    private void join(int stay, boolean empty, int place, short[] trace, int at) {
        ticks[stay * words + place / Long.SIZE] |= 1L << place;
        for (int lane = 0, low = stay * BOX; lane < LANES; lane++, low++) {
            short value = trace[at + place + lane * lanes.ringSize];
            boxes[low] = empty ? value : (short) Math.min(boxes[low], value);
            boxes[low + LANES] = empty ? value : (short) Math.max(boxes[low + LANES], value);
        }
    }

    private boolean isNear(int stay, short[] trace, int at) {
        int widest = 0;
        for (int lane = 0, low = stay * BOX; lane < LANES; lane++, low++) {
            short value = trace[at + lane * lanes.ringSize];
            widest = Math.max(widest, Math.max(value - boxes[low], boxes[low + LANES] - value));
        }
        return widest <= lanes.leap;
    }

    int count(int stay) {
        return shared(stay, this, stay);
    }

    private int shared(int stay, Stays others, int other) {
        int count = 0;
        for (int word = 0; word < words; word++) {
            count += Long.bitCount(ticks[stay * words + word] & others.ticks[other * words + word]);
        }
        return count;
    }

    boolean has(int stay, int place) {
        return (ticks[stay * words + place / Long.SIZE] >>> place & 1) != 0;
    }

    /** A floor for the score between a row and the rider's first so many stays: each tick has at least its boxes' gap. */
    long floor(int row, Stays rider, int riderStays) {
        long gaps = 0;
        for (int stay = row * each; stay < (row + 1) * each; stay++) {
            for (int own = 0; own < riderStays; own++) {
                int shared = shared(stay, rider, own);
                gaps += shared == 0 ? 0 : shared * LaneGaps.BEST.apart(boxes, stay * BOX, rider.boxes, own * BOX);
            }
        }
        return lanes.floorOfTicks(gaps);
    }

    /** See {@link Prefetch}. */
    long touch(int row) {
        return ticks[row * each * words]
                + boxes[row * each * BOX]
                + boxes[row * each * BOX + each * LANES]
                + boxes[(row + 1) * each * BOX - 1];
    }
}
