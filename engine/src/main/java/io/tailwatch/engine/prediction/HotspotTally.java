package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import java.util.Arrays;

/**
 * One rider's running sums of {@link HotspotTerms} for the first members of the {@link Hotspot}, which it <em>covers</em>. A sum is a
 * lower bound for the member's score, and is that score if the two have kept near each other. A tick adds one term to each, and takes
 * one off.
 */
final class HotspotTally {
    /** Few sums are as low as the bar, so they are passed over so many at a time. */
    private static final int SKIPPED = 128;

    private final Hotspot hotspot;
    private final PathStore paths;
    private final Rider rider;
    private final long generation;

    /** The rider's window at that tick. */
    private final long[] points;

    /** See {@link HotspotTerms#measuredDm}. It stays as it was when a tick was first added, and is 0 before. */
    private final int[] measuredDm;

    private long tick;

    /** A term has 16 bits, and no window is long enough to fill the rest. */
    private int[] sums = {};

    HotspotTally(Indexes indexes, Rider rider) {
        this.rider = rider;
        hotspot = indexes.hotspot;
        paths = indexes.paths;
        generation = hotspot.generation();
        measuredDm = new int[paths.window()];
        points = new long[paths.window()];
        readRider();
    }

    private void readRider() {
        rider.copy(0, points.length, points, 0);
        tick = paths.tick();
    }

    /** Moves on to the loaded tick. False if it cannot, and is then of no more use. */
    boolean catchUp(HotspotTerms terms) {
        long passed = paths.tick() - tick;
        if (generation != hotspot.generation()
                || sums.length == 0
                || passed < 0
                || passed > Math.min(points.length, Hotspot.LEFT_TICKS)) {
            return false;
        }
        add(terms, 0, (int) passed, 0, -1);
        System.arraycopy(measuredDm, (int) passed, measuredDm, 0, points.length - (int) passed);
        Arrays.fill(measuredDm, points.length - (int) passed, points.length, 0);
        readRider();
        add(terms, points.length - (int) passed, points.length, 0, 1);
        return true;
    }

    /** For some ticks of the rider's window, and the members from one on. */
    private void add(HotspotTerms terms, int from, int to, int firstMember, int sign) {
        hotspot.read(() -> {
            for (int index = from; index < to; index++) {
                HotspotTick members = hotspot.at(tick + 1 - points.length + index);
                measuredDm[index] = measuredDm[index] == 0 ? HotspotTerms.measuredDm(members) : measuredDm[index];
                terms.add(points[index], members, measuredDm[index], firstMember, sums.length, sign, sums);
            }
            return 0;
        });
    }

    /** Covers the paths of some {@link SlotKeys}, as far as the hotspot has room. */
    void cover(HotspotTerms terms, long[] keys) {
        hotspot.enlist(keys);
        int known = sums.length;
        sums = Arrays.copyOf(sums, hotspot.read(hotspot::size));
        add(terms, 0, sums.length > known ? points.length : 0, known, 1);
    }

    /** Keeps the {@link SlotKeys} of the paths that it does not cover, and returns their number. */
    int dropCovered(long[] keys, int count) {
        return hotspot.read(() -> {
            int kept = 0;
            for (int i = 0; i < count; i++) {
                keys[kept] = keys[i];
                kept += lowerBoundOf(SlotKeys.slot(keys[i])) >>> 31;
            }
            return kept;
        });
    }

    /** The same for slots. */
    int dropCovered(int[] slots, int count) {
        return hotspot.read(() -> {
            int kept = 0;
            for (int i = 0; i < count; i++) {
                slots[kept] = slots[i];
                kept += lowerBoundOf(slots[i]) >>> 31;
            }
            return kept;
        });
    }

    /** Removes the tracked candidates from one on whose lower bounds are above so much. */
    void dropTrackedAbove(long lowerBound, TrackedCandidates tracked, int from) {
        hotspot.read(() -> {
            for (int candidate = tracked.size() - 1; candidate >= from; candidate--) {
                if (lowerBoundOf(tracked.slot(candidate)) > lowerBound) {
                    tracked.remove(candidate);
                }
            }
            return 0;
        });
    }

    /** Negative if the path is not covered. */
    private int lowerBoundOf(int slot) {
        int member = hotspot.memberAt(slot);
        return member == Hotspot.NONE || member >= sums.length ? -1 : sums[member];
    }

    /**
     * Lists, as {@link SlotKeys}, the covered paths that can be in a result and whose lower bounds are at most the bar. It needs room
     * for its {@link #size}, and returns their number.
     */
    int list(long bar, long[] keys) {
        return hotspot.read(() -> {
            int count = 0;
            for (int from = 0; from < sums.length; from += SKIPPED) {
                int to = Math.min(sums.length, from + SKIPPED);
                for (int member = least(from, to) > bar ? to : from; member < to; member++) {
                    int slot = sums[member] > bar ? Hotspot.NONE : hotspot.slotOf(member);
                    if (slot != Hotspot.NONE && !paths.isHidden(slot)) {
                        keys[count++] = SlotKeys.of(sums[member], slot);
                    }
                }
            }
            return count;
        });
    }

    private int least(int from, int to) {
        int least = Integer.MAX_VALUE;
        for (int member = from; member < to; member++) {
            least = Math.min(least, sums[member]);
        }
        return least;
    }

    int size() {
        return sums.length;
    }

    long bytes() {
        return (long) Integer.BYTES * sums.length + (long) Long.BYTES * points.length;
    }
}
