package io.tailwatch.paths;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Gives each vehicle a small number, its slot, for as long as it has data. A lookup's whole cost is its cache miss, so
 * unlike a general map this one keeps an id and its slot side by side, and fetches a batch's lines all at once.
 */
final class VehicleSlots {
    static final int ABSENT = -1;
    static final int MAX_SLOTS = 1 << 27;

    private static final int FIRST_SIZE = 16;

    /** The lines fetched at once must still be cached when they are searched. */
    private static final int FETCH = 256;

    private static final int BUCKET = 3;
    private static final int LOW_ID = 1;
    private static final int HIGH_ID = 2;

    /**
     * Open addressing over (slot + 1, the id's low half, its high half), from 3 to 5 eighths full while the fleet grows. A
     * bucket is named by its first index, and holds 0 there if it is empty.
     */
    private int[] buckets = new int[BUCKET * FIRST_SIZE];

    private long[] vehicles = new long[FIRST_SIZE];
    private final BitSet used = new BitSet();
    private int size;

    /** No slot below this is free. The lowest is taken first, so that a fleet which shrinks gives its memory back. */
    private int firstFree;

    /** Finds the slots of a batch, or {@link #ABSENT}. */
    void findAll(long[] ids, int count, int[] slots) {
        for (int from = 0; from < count; from += FETCH) {
            int to = Math.min(count, from + FETCH);
            for (int i = from; i < to; i++) {
                slots[i] = home(ids[i]);
            }
            // No branch depends on these loads, so their misses overlap. No entry for a slot is negative, so this adds
            // 0.
            for (int i = from; i < to; i++) {
                slots[i] +=
                        (buckets[slots[i]] | buckets[Math.min(slots[i] + 2 * BUCKET, buckets.length - BUCKET)]) >> 31;
            }
            for (int i = from; i < to; i++) {
                slots[i] = buckets[search(slots[i], ids[i])] - 1;
            }
        }
    }

    int find(long vehicle) {
        return buckets[search(home(vehicle), vehicle)] - 1;
    }

    int findOrAdd(long vehicle) {
        int bucket = search(home(vehicle), vehicle);
        if (buckets[bucket] != 0) {
            return buckets[bucket] - 1;
        }
        int slot = newSlot();
        vehicles[slot] = vehicle;
        buckets[bucket] = slot + 1;
        buckets[bucket + LOW_ID] = (int) vehicle;
        buckets[bucket + HIGH_ID] = (int) (vehicle >>> Integer.SIZE);
        if (8L * BUCKET * size > 5L * buckets.length) {
            rehash();
        }
        return slot;
    }

    /** Frees every slot that is not in the set. */
    void keepOnly(BitSet kept) {
        for (int slot : SealedTicks.toArray(SealedTicks.without(used, kept))) {
            emptyBucket(search(home(vehicles[slot]), vehicles[slot]));
            size--;
        }
        used.and(kept);
        firstFree = 0;
        if (buckets.length > 8L * BUCKET * Math.max(size, FIRST_SIZE)) {
            rehash();
        }
        if (vehicles.length > 2 * Math.max(limit(), FIRST_SIZE)) {
            vehicles = Arrays.copyOf(vehicles, Math.max(limit(), FIRST_SIZE));
        }
    }

    /** Ids by slot. An entry stays as it is, even if the array is replaced, until its slot is freed. */
    long[] vehicles() {
        return vehicles;
    }

    /** Every slot is below this. */
    int limit() {
        return used.length();
    }

    int size() {
        return size;
    }

    private int newSlot() {
        if (size == MAX_SLOTS) {
            throw new IllegalStateException("a shard cannot hold more than " + MAX_SLOTS + " vehicles");
        }
        int slot = used.nextClearBit(firstFree);
        if (slot == vehicles.length) {
            vehicles = Arrays.copyOf(vehicles, slot + slot / 4);
        }
        used.set(slot);
        firstFree = slot + 1;
        size++;
        return slot;
    }

    /** The bucket that holds the vehicle, or the empty one where it would go. */
    private int search(int home, long vehicle) {
        int bucket = home;
        while (idIn(buckets, bucket) != vehicle && buckets[bucket] != 0) {
            bucket = after(bucket);
        }
        return bucket;
    }

    /** Moves later entries of the run back, so that no search stops short at the hole. */
    private void emptyBucket(int bucket) {
        int hole = bucket;
        for (int next = after(hole); buckets[next] != 0; next = after(next)) {
            if (distance(home(idIn(buckets, next)), next) >= distance(hole, next)) {
                System.arraycopy(buckets, next, buckets, hole, BUCKET);
                hole = next;
            }
        }
        buckets[hole] = 0;
    }

    /** Homes keep their order at any size, so this reads and writes straight through. */
    private void rehash() {
        int[] old = buckets;
        buckets = new int[BUCKET * Math.max(FIRST_SIZE, size * 8 / 3)];
        for (int bucket = 0; bucket < old.length; bucket += BUCKET) {
            if (old[bucket] != 0) {
                long vehicle = idIn(old, bucket);
                System.arraycopy(old, bucket, buckets, search(home(vehicle), vehicle), BUCKET);
            }
        }
    }

    private static long idIn(int[] table, int bucket) {
        return (long) table[bucket + HIGH_ID] << Integer.SIZE | Integer.toUnsignedLong(table[bucket + LOW_ID]);
    }

    /** The hash is salted, since all of a shard's ids agree in some other hash. */
    private int home(long vehicle) {
        long hash = HashCommon.murmurHash3(vehicle ^ 0x5851F42D4C957F2DL) >>> Integer.SIZE;
        return BUCKET * (int) ((hash * (buckets.length / BUCKET)) >>> Integer.SIZE);
    }

    private int after(int bucket) {
        return bucket + BUCKET == buckets.length ? 0 : bucket + BUCKET;
    }

    private int distance(int from, int to) {
        return to >= from ? to - from : to - from + buckets.length;
    }
}
