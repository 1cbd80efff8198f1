package io.tailwatch.paths;

import java.util.BitSet;

/**
 * The vehicles of a recent tick and their slots, in the order in which they came. A fleet tends to report in the same
 * order every tick, and reading on from the last vehicle takes no cache miss. Any other order is only slower.
 */
final class UsualOrder {
    /** A lookup by itself waits for its cache misses, and costs about this many that overlap. */
    private static final int HITS_PER_MISS = 8;

    /** Finding the place takes one, and a newcomer another. */
    private static final int FREE_MISSES = 3;

    private static final int BATCHES_SKIPPED_AFTER_FAILING = 8;

    private long[] vehicles = {};
    private int[] slots = {};
    private int[] placeOfSlot = {};
    private int size;
    private int batchesToSkip;

    /** Takes the first {@code count} slots as the order. */
    void learn(int[] order, int count, VehicleSlots index) {
        if (slots.length < count) {
            slots = new int[count + count / 8];
            vehicles = new long[slots.length];
        }
        long[] bySlot = index.vehicles();
        if (placeOfSlot.length < bySlot.length) {
            placeOfSlot = new int[bySlot.length];
        }
        size = count;
        System.arraycopy(order, 0, slots, 0, count);
        for (int place = 0; place < count; place++) {
            vehicles[place] = bySlot[order[place]];
            placeOfSlot[order[place]] = place;
        }
    }

    /** Forgets the slots that are not in the set, since other vehicles may get them. */
    void keepOnly(BitSet used) {
        for (int place = 0; place < size; place++) {
            if (slots[place] != VehicleSlots.ABSENT && !used.get(slots[place])) {
                slots[place] = VehicleSlots.ABSENT;
                vehicles[place] = VehicleSlots.FREE;
            }
        }
    }

    /** Finds the slots of a batch for as long as it keeps to the order, and says how far it got. */
    int find(long[] ids, int count, int[] found, VehicleSlots index) {
        if (batchesToSkip > 0) {
            batchesToSkip--;
            return 0;
        }
        int next = size;
        int misses = 0;
        for (int i = 0; i < count; i++) {
            if (next < size && vehicles[next] == ids[i]) {
                found[i] = slots[next++];
            } else if (misses++ > FREE_MISSES + i / HITS_PER_MISS) {
                batchesToSkip = BATCHES_SKIPPED_AFTER_FAILING;
                return i;
            } else {
                int slot = index.find(ids[i]);
                found[i] = slot;
                int place = slot >= 0 && slot < placeOfSlot.length ? placeOfSlot[slot] : size;
                next = place < size && slots[place] == slot ? place + 1 : next;
            }
        }
        return count;
    }

    long bytes() {
        return (long) Long.BYTES * vehicles.length + Integer.BYTES * ((long) slots.length + placeOfSlot.length);
    }
}
