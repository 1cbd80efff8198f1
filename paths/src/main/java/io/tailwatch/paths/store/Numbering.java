package io.tailwatch.paths.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Short names for vehicles in one {@link TickSpans span} of a shard's ticks. The first numbered batch to name a vehicle by
 * id, for a tick of the span that is still open, gives it the next number from 1. That is a function of the log, so all
 * replicas agree, though their slots differ. A number is never changed, so a leader may use any that it has applied,
 * whatever is committed before its own entry.
 */
final class Numbering {
    /** A number, with room to grow. */
    static final int BYTES_A_SLOT = 5;

    private int[] slotByNumber;
    private final BitSet numbered;
    private int given;
    private long digest;

    /** The digest after each batch, by the numbers given. A leader looks only between batches. */
    private final Int2LongOpenHashMap digests = new Int2LongOpenHashMap();

    /** Only a leader needs it. It is brought up to date when it is used. */
    private @Nullable NumbersById byId;

    Numbering(int expectedVehicles) {
        slotByNumber = new int[expectedVehicles + expectedVehicles / 16 + 1];
        numbered = new BitSet(slotByNumber.length);
    }

    /** Finds the numbers of the first {@code count} vehicles, and moves the ids of those that have none to the front. */
    NumberedVehicles shorten(long[] vehicles, int count, long[] numbers, VehicleSlots vehicleSlots) {
        byId = byId == null ? new NumbersById(vehicleSlots.size()) : byId;
        long[] idBySlot = vehicleSlots.vehicles();
        long[] newIds = new long[given - byId.size()];
        for (int i = 0, first = byId.size() + 1; i < newIds.length; i++) {
            newIds[i] = idBySlot[slotByNumber[first + i]];
        }
        byId.addAll(newIds);
        byId.findAll(vehicles, count, numbers);
        int ids = 0;
        for (int i = 0; i < count; i++) {
            vehicles[ids] = vehicles[i];
            ids += numbers[i] == 0 ? 1 : 0;
        }
        return new NumberedVehicles(numbers, count, vehicles, ids, given, digest);
    }

    /** Gives each of the batch's vehicles its slot, and a number if it has none. */
    void resolve(NumberedVehicles batch, VehicleSlots vehicleSlots, int[] slots) {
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
        // Apart from the named ones, so that no branch depends on a cache miss.
        for (int i = 0; i < batch.count(); i++) {
            slots[i] = slotByNumber[(int) numbers[i]];
        }
        for (int i = 0, next = 0; next < named.length; i++) {
            if (numbers[i] == 0) {
                slots[i] = named[next++];
            }
        }
    }

    /** {@link VehicleSlots#ABSENT} for 0. */
    int slotOf(long number) {
        return number == 0 ? VehicleSlots.ABSENT : slotByNumber[(int) number];
    }

    void addSlotsTo(BitSet set) {
        set.or(numbered);
    }

    private void give(int slot, long vehicle) {
        if (numbered.get(slot)) {
            return;
        }
        if (++given == slotByNumber.length) {
            slotByNumber = Arrays.copyOf(slotByNumber, given + given / 4 + 1);
        }
        numbered.set(slot);
        slotByNumber[given] = slot;
        digest = 31 * digest + HashCommon.mix(vehicle);
    }
}
