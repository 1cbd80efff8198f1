package io.tailwatch.paths;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Short names for vehicles in one {@link TickSpans span} of a shard's ticks. The first numbered batch to name a vehicle by
 * id, for a tick of the span that is still open, gives it the next number from 1. That is a function of the log, so all
 * replicas agree, though their slots differ. A number is never changed, so a leader may use any that it has applied,
 * whatever is committed before its own entry.
 */
final class Numbering {
    private int[] slotByNumber;
    private int[] numberBySlot;
    private int given;
    private long digest;

    /** The digest after each batch, by the numbers given. A leader looks only between batches. */
    private final Int2LongOpenHashMap digests = new Int2LongOpenHashMap();

    Numbering(int expectedVehicles) {
        slotByNumber = new int[expectedVehicles + expectedVehicles / 16 + 1];
        numberBySlot = new int[slotByNumber.length];
    }

    /** Moves the ids of the vehicles that have no number to the front of their array. */
    NumberedVehicles shorten(long[] vehicles, int[] slots, long[] numbers) {
        int count = slots.length;
        for (int i = 0; i < count; i++) {
            numbers[i] = slots[i] >= 0 && slots[i] < numberBySlot.length ? numberBySlot[slots[i]] : 0;
        }
        int ids = 0;
        for (int i = 0; i < count; i++) {
            vehicles[ids] = vehicles[i];
            ids += numbers[i] == 0 ? 1 : 0;
        }
        return new NumberedVehicles(numbers, count, vehicles, ids, given, digest);
    }

    /** Gives each of the batch's vehicles its slot, and a number if it has none. */
    int[] resolve(NumberedVehicles batch, VehicleSlots vehicleSlots) {
        if (batch.given() > given || digests.get(batch.given()) != batch.digest()) {
            throw new IllegalStateException(
                    "this replica and the log's writer number " + batch.given() + " vehicles differently");
        }
        int[] named = vehicleSlots.findOrAddAll(batch.ids(), batch.idCount());
        for (int i = 0; i < named.length; i++) {
            give(named[i], batch.ids()[i]);
        }
        digests.put(given, digest);
        long[] numbers = batch.numbers();
        int[] slots = new int[batch.count()];
        for (int i = 0, next = 0; i < slots.length; i++) {
            slots[i] = numbers[i] == 0 ? named[next++] : slotByNumber[(int) numbers[i]];
        }
        return slots;
    }

    void addSlotsTo(BitSet set) {
        for (int number = 1; number <= given; number++) {
            set.set(slotByNumber[number]);
        }
    }

    private void give(int slot, long vehicle) {
        if (slot >= numberBySlot.length) {
            numberBySlot = Arrays.copyOf(numberBySlot, slot + slot / 4 + 1);
        }
        if (numberBySlot[slot] != 0) {
            return;
        }
        if (++given == slotByNumber.length) {
            slotByNumber = Arrays.copyOf(slotByNumber, given + given / 4 + 1);
        }
        numberBySlot[slot] = given;
        slotByNumber[given] = slot;
        digest = 31 * digest + HashCommon.mix(vehicle);
    }
}
