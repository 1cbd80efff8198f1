package io.tailwatch.paths.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Gives each vehicle a small number, its slot, for as long as it has data. A lookup's whole cost is its cache misses, so
 * unlike a general map this one is small, and fetches a batch's lines all at once.
 */
final class VehicleSlots {
    static final int ABSENT = -1;

    private static final int MAX_SLOTS = 1 << 27;
    private static final int FIRST_SIZE = 16;

    /** Removing one vehicle takes about as long as entering this many in a new table. */
    private static final int REMOVAL_COST = 16;

    /** The lines fetched at once must still be cached when they are searched. */
    private static final int FETCH = 512;

    /**
     * Open addressing, at most half full. The low bits of an id's hash name its first bucket. An entry is 0, or the hash with
     * slot + 1 in their place, so that the ids of other vehicles are seldom read.
     */
    private int[] buckets = new int[2 * FIRST_SIZE];

    private long[] vehicles = new long[FIRST_SIZE];
    private final long[] fetched = new long[FETCH];
    private final BitSet used = new BitSet();
    private int size;
    /** No slot below this is free. The lowest is taken first, so that a fleet which shrinks gives its memory back. */
    private int firstFree;

    /** Finds the slots of a batch, or {@link #ABSENT}. Each miss is in a loop where no branch depends on it, so they overlap. */
    int[] findAll(long[] ids, int count) {
        int[] slots = new int[count];
        int mask = buckets.length - 1;
        for (int from = 0; from < count; from += FETCH) {
            int to = Math.min(count, from + FETCH);
            for (int i = from; i < to; i++) {
                slots[i] = hash(ids[i]);
            }
            for (int i = from; i < to; i++) {
                fetched[i - from] = buckets[slots[i] & mask];
            }
            for (int i = from; i < to; i++) {
                slots[i] = slotIn(nextAlike(slots[i], slots[i]));
            }
            for (int i = from; i < to; i++) {
                fetched[i - from] = vehicles[Math.max(0, slots[i])];
            }
            for (int i = from; i < to; i++) {
                slots[i] = slots[i] == ABSENT || fetched[i - from] == ids[i] ? slots[i] : find(ids[i]);
            }
        }
        return slots;
    }

    int[] findOrAddAll(long[] ids, int count) {
        int[] slots = findAll(ids, count);
        Arrays.setAll(slots, i -> slots[i] == ABSENT ? findOrAdd(ids[i]) : slots[i]);
        return slots;
    }

    int find(long vehicle) {
        return slotIn(search(vehicle));
    }

    int findOrAdd(long vehicle) {
        int bucket = search(vehicle);
        if (buckets[bucket] != 0) {
            return slotIn(bucket);
        }
        int slot = used.nextClearBit(firstFree);
        if (slot == MAX_SLOTS) {
            throw new IllegalStateException("a shard cannot hold more than " + MAX_SLOTS + " vehicles");
        }
        if (slot == vehicles.length) {
            vehicles = Arrays.copyOf(vehicles, slot + slot / 4);
        }
        vehicles[slot] = vehicle;
        used.set(slot);
        firstFree = slot + 1;
        size++;
        if (2 * slot < buckets.length) {
            enter(slot, bucket);
        } else {
            rehash();
        }
        return slot;
    }

    /** Frees every slot that is not in the set. A few leave a real fleet all the time, so that rebuilds nothing. */
    void keepOnly(BitSet kept) {
        BitSet leaving = SealedTicks.without(used, kept);
        int count = leaving.cardinality();
        if (count == 0) {
            return;
        }
        used.andNot(leaving);
        size -= count;
        firstFree = Math.min(firstFree, leaving.nextSetBit(0));
        if (vehicles.length > 2 * Math.max(limit(), FIRST_SIZE)) {
            vehicles = Arrays.copyOf(vehicles, Math.max(limit(), FIRST_SIZE));
            rehash();
        } else if (count > size / REMOVAL_COST) {
            rehash();
        } else {
            leaving.stream().forEach(slot -> remove(search(vehicles[slot])));
        }
    }

    /** Empties a bucket. A later entry moves back into the gap if its search would pass there, and so on from its place. */
    private void remove(int bucket) {
        int mask = buckets.length - 1;
        int gap = bucket;
        for (int next = (gap + 1) & mask; buckets[next] != 0; next = (next + 1) & mask) {
            if (((next - hash(vehicles[slotIn(next)])) & mask) >= ((next - gap) & mask)) {
                buckets[gap] = buckets[next];
                gap = next;
            }
        }
        buckets[gap] = 0;
    }

    /** Ids by slot. An entry stays as it is, even if the array is replaced, until its slot is freed. */
    long[] vehicles() {
        return vehicles;
    }

    /** Every slot is below this. */
    int limit() {
        return used.length();
    }

    long heapBytes() {
        return (long) Long.BYTES * vehicles.length + (long) Integer.BYTES * buckets.length;
    }

    int size() {
        return size;
    }

    /** The bucket that holds the vehicle, or the empty one where it would go. */
    private int search(long vehicle) {
        int hash = hash(vehicle);
        int bucket = nextAlike(hash, hash);
        while (buckets[bucket] != 0 && vehicles[slotIn(bucket)] != vehicle) {
            bucket = nextAlike(bucket + 1, hash);
        }
        return bucket;
    }

    /** The first bucket from here on that is empty, or has the high bits of this hash. */
    private int nextAlike(int from, int hash) {
        int mask = buckets.length - 1;
        int bucket = from & mask;
        while (((buckets[bucket] ^ hash) & ~mask) != 0 && buckets[bucket] != 0) {
            bucket = (bucket + 1) & mask;
        }
        return bucket;
    }

    private int slotIn(int bucket) {
        return (buckets[bucket] & (buckets.length - 1)) - 1;
    }

    private void enter(int slot, int bucket) {
        buckets[bucket] = (hash(vehicles[slot]) & -buckets.length) | (slot + 1);
    }

    private void rehash() {
        buckets = new int[HashCommon.nextPowerOfTwo(2 * Math.max(limit(), FIRST_SIZE))];
        int mask = buckets.length - 1;
        int[] slots = SealedTicks.toArray(used);
        int[] hashes = new int[FETCH];
        for (int from = 0; from < slots.length; from += FETCH) {
            int count = Math.min(FETCH, slots.length - from);
            for (int i = 0; i < count; i++) {
                hashes[i] = hash(vehicles[slots[from + i]]);
            }
            for (int i = 0; i < count; i++) {
                fetched[i] = buckets[hashes[i] & mask];
            }
            for (int i = 0; i < count; i++) {
                int bucket = hashes[i] & mask;
                while (buckets[bucket] != 0) {
                    bucket = (bucket + 1) & mask;
                }
                enter(slots[from + i], bucket);
            }
        }
    }

    /** It is salted, since all of a shard's ids agree in some other hash. */
    private static int hash(long vehicle) {
        return (int) HashCommon.murmurHash3(vehicle ^ 0x5851F42D4C957F2DL);
    }
}
