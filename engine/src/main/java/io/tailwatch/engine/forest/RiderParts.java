package io.tailwatch.engine.forest;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * A rider's {@link Stays} as a {@link BoxTree} compares them, in parts of at most 64 ticks. One thread at a time.
 *
 * <p>When the window to be scored is a tick ahead of the tree's, the two share all ticks but one. That tick's term is the
 * <em>open term</em>. The path is taken to be in one of its stays and the rider at one of its {@link Guards places}, so the
 * term is at least the least gap between those, less how far the place is from the rider's stay.
 */
final class RiderParts {
    // A part has its readings, each in both halves of an int, and then these.
    static final int LOW_TICKS = LANDMARKS;
    static final int HIGH_TICKS = LANDMARKS + 1;
    static final int SIZE = LANDMARKS + 2;

    /** The field of a row's pair at which the same ticks start. */
    static final int FIELD = LANDMARKS + 3;

    /** What comes off the open term if the rider is in this part. */
    static final int DISCOUNT = LANDMARKS + 4;

    static final int PART = LANDMARKS + 5;

    /** Floors in units are under this: 2^15 for each tick of the longest window. */
    private static final int MOST_UNITS = 1 << 27;

    final int window;
    int[] parts = {};
    int end;

    /** All ones if there is an open term, and else 0. */
    int openMask;

    /** In units, what the rider's stays may overstate its gaps by. */
    int slack;

    /** The same for gaps from one fixed point. */
    int slackFromPoint;

    /** What comes off a floor for a step that the tree has not seen. */
    int stepDm;

    /** By place, where its part starts. */
    private final int[] partOfPlace = new int[Guards.MOST_PLACES];

    private final int shift;

    /** The shift is that of the {@link CoarseReadings}. */
    RiderParts(int window, int shift) {
        this.window = window;
        this.shift = shift;
    }

    /** For a tree that holds the same window as the stays. */
    void takeAll(Stays rider) {
        end = 0;
        for (int i = 0; i < rider.count * rider.words; i++) {
            if (rider.ticks[i] != 0) {
                add(rider, i, rider.ticks[i], 0);
            }
        }
        openMask = 0;
        stepDm = 0;
        slack = rider.slack;
        // From one point, a stay's gaps sum to at least their number times the gap from their mean. Rounding the
        // mean costs a unit a tick.
        slackFromPoint = window;
    }

    /**
     * For a tree that is a tick behind the window to be scored.
     *
     * @param tick the newest of the stays' window
     * @param unshared the index in that window of the tick which only one of the two has
     */
    void takeShared(Stays rider, long tick, int unshared, Guards places, int step) {
        int bit = Math.floorMod(tick + 1 + unshared, window);
        end = 0;
        for (int i = 0; i < rider.count * rider.words; i++) {
            if (i % rider.words == bit / Long.SIZE) {
                add(rider, i, rider.ticks[i] & ~(1L << bit), discount(rider, i / rider.words, places));
            } else if (rider.ticks[i] != 0) {
                add(rider, i, rider.ticks[i], -StayGaps.FAR);
            }
        }
        openMask = -1;
        stepDm = step;
        slack = rider.slack;
        slackFromPoint = window + rider.fromStay(unshared);
    }

    /** For the part that is about to be added. A place's offset comes off too, rounded up. */
    private int discount(Stays rider, int stay, Guards places) {
        for (int place = 0; place < places.count; place++) {
            if (rider.stayOfPoint[places.ticks[place]] == stay) {
                partOfPlace[place] = end;
                return rider.fromStay(places.ticks[place]) - (int) (-places.offsets[place] >> shift);
            }
        }
        return -StayGaps.FAR;
    }

    private void add(Stays rider, int word, long ticks, int discount) {
        parts = IntArrays.grow(parts, end + PART);
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            parts[end + landmark] = rider.means[word / rider.words * LANDMARKS + landmark] * 0x1_0001;
        }
        parts[end + LOW_TICKS] = (int) ticks;
        parts[end + HIGH_TICKS] = (int) (ticks >>> Integer.SIZE);
        parts[end + SIZE] = Long.bitCount(ticks);
        parts[end + FIELD] = Rows.TICKS + 4 * (word % rider.words);
        parts[end + DISCOUNT] = discount;
        end += PART;
    }

    int partOf(int place) {
        return partOfPlace[place];
    }

    /** Takes the shared parts that a shortlist kept, and gives the new tick and its readings to one of them. Then no term is open. */
    void complete(Shortlist list, int part, long tick, int[] readings) {
        end = list.partsEnd;
        parts = IntArrays.grow(parts, end);
        System.arraycopy(list.parts, 0, parts, 0, end);
        for (int each = 0; each < end; each += PART) {
            parts[each + DISCOUNT] = 0;
        }
        int bit = Math.floorMod(tick, window) % Long.SIZE;
        parts[part + LOW_TICKS + bit / Integer.SIZE] |= 1 << bit;
        parts[part + SIZE]++;
        int gap = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark++) {
            gap = Math.max(gap, Math.abs((char) parts[part + landmark] - readings[landmark]));
        }
        openMask = 0;
        stepDm = 0;
        slack = list.slack + gap;
    }

    /** The highest floor in units that can belong to a score of at most this. Rounding takes under a unit a term. */
    int units(long score, int ownSlack) {
        return Math.clamp(((score + stepDm) >> shift) + window + ownSlack, -MOST_UNITS, StayGaps.FAR);
    }

    /** The floor under a score that a tree's floor gives. */
    long decimetres(int floor, int ownSlack) {
        return (((long) floor - ownSlack - window) << shift) - stepDm;
    }
}
