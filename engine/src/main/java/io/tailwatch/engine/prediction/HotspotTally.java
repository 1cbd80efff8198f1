package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import java.util.Arrays;

/**
 * One rider's running sums of {@link HotspotTerms} for the first members of the {@link Hotspot}, which it <em>covers</em>. A sum is a
 * lower bound for the member's score, and is that score if the member has kept to the hotspot's roads. A tick adds one term to each, and takes
 * one off.
 */
final class HotspotTally {
    private final Hotspot hotspot;
    private final PathStore paths;
    private final Rider rider;

    /** The rider's window at that tick. */
    private final long[] points;

    private long generation;
    private long tick;
    private int[] sums = {};

    HotspotTally(Indexes indexes, Rider rider) {
        this.rider = rider;
        hotspot = indexes.hotspot;
        paths = indexes.paths;
        generation = hotspot.generation();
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
        if (generation == hotspot.generation() - 1 && hotspot.renumbered().length > 0) {
            renumber(hotspot.renumbered());
        }
        if (generation != hotspot.generation()
                || sums.length == 0
                || passed < 0
                || passed > Math.min(points.length, Hotspot.LEFT_TICKS)) {
            return false;
        }
        add(terms, 0, (int) passed, 0, -1);
        readRider();
        add(terms, points.length - (int) passed, points.length, 0, 1);
        return true;
    }

    private void renumber(int[] numbers) {
        int kept = 0;
        for (int member = 0; member < sums.length; member++) {
            sums[kept] = sums[member];
            kept += ~numbers[member] >>> 31;
        }
        sums = Arrays.copyOf(sums, kept);
        generation++;
    }

    /** For some ticks of the rider's window, and the members from one on. */
    private void add(HotspotTerms terms, int from, int to, int firstMember, int sign) {
        hotspot.read(() -> {
            for (int index = from; index < to; index++) {
                HotspotTick members = hotspot.at(tick + 1 - points.length + index);
                terms.add(points[index], hotspot.roads(), members, firstMember, sums.length, sign, sums);
            }
            return 0;
        });
    }

    /** Covers all members, and takes those out of the deferred candidates. */
    void cover(HotspotTerms terms, DeferredCandidates deferred) {
        int known = sums.length;
        int size = hotspot.read(hotspot::size);
        if (size > known) {
            sums = Arrays.copyOf(sums, size);
            add(terms, 0, points.length, known, 1);
            deferred.keep(this::dropCovered);
        }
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
    int lowerBoundOf(int slot) {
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
            int[] all = sums;
            int highest = Math.clamp(bar, -1, Integer.MAX_VALUE);
            for (int member = firstAtMost(highest, all, 0);
                    member < all.length;
                    member = firstAtMost(highest, all, member + 1)) {
                int slot = hotspot.slotOf(member);
                if (slot != Hotspot.NONE && !paths.isHidden(slot)) {
                    keys[count++] = SlotKeys.of(all[member], slot);
                }
            }
            return count;
        });
    }

    private static int firstAtMost(int highest, int[] sums, int from) {
        for (int member = from; member < sums.length; member++) {
            if (sums[member] <= highest) {
                return member;
            }
        }
        return sums.length;
    }

    int size() {
        return sums.length;
    }

    long bytes() {
        return (long) Integer.BYTES * sums.length + (long) Long.BYTES * points.length;
    }
}
