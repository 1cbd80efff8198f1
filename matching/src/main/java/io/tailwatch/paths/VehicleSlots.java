package io.tailwatch.paths;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Gives each vehicle a small number, its slot, for as long as it has data. A lookup's whole cost is its cache miss, so
 * unlike a general map this one keeps an id and its slot in one line, and fetches a batch's lines all at once.
 */
final class VehicleSlots {
    static final int ABSENT = -1;
    static final int MAX_SLOTS = 1 << 27;

    static final long FREE = -1;
    private static final int FIRST_SIZE = 64;

    /** The lines fetched at once must still be cached when they are searched. */
    private static final int FETCH = 256;

    /** Open addressing over pairs of (id, slot). A bucket is named by the index of its id. */
    private long[] buckets = emptyBuckets(FIRST_SIZE);

    private long[] vehicles = new long[FIRST_SIZE];
    private final IntArrayList free = new IntArrayList();
    private final UsualOrder usualOrder = new UsualOrder();
    private int limit;

    /** Finds the slots of a batch, or {@link #ABSENT}. */
    void findAll(long[] ids, int count, int[] slots) {
        for (int from = usualOrder.find(ids, count, slots, this); from < count; from += FETCH) {
            int to = Math.min(count, from + FETCH);
            for (int i = from; i < to; i++) {
                slots[i] = home(ids[i]);
            }
            // No branch depends on these loads, so their misses overlap. The next bucket may be in the next line.
            for (int i = from; i < to; i++) {
                slots[i] = (int) (buckets[slots[i]] ^ buckets[after(slots[i]) + 1]);
            }
            for (int i = from; i < to; i++) {
                slots[i] = find(ids[i]);
            }
        }
    }

    /** Lookups are quicker if vehicles keep coming in the order of these slots, which must be in use. */
    void expect(IntArrayList order) {
        usualOrder.learn(order.elements(), order.size(), this);
    }

    int find(long vehicle) {
        return (int) buckets[bucketOf(vehicle) + 1];
    }

    int findOrAdd(long vehicle) {
        int slot = find(vehicle);
        if (slot == ABSENT) {
            slot = free.isEmpty() ? newSlot() : free.popInt();
            vehicles[slot] = vehicle;
            put(bucketOf(vehicle), vehicle, slot);
            if (4L * size() > buckets.length) {
                rehash(2 * buckets.length);
            }
        }
        return slot;
    }

    /** Frees every slot that is not in the set. */
    void keepOnly(BitSet used) {
        usualOrder.keepOnly(used);
        for (int slot = used.previousClearBit(limit - 1); slot >= 0; slot = used.previousClearBit(slot - 1)) {
            if (vehicles[slot] != FREE) {
                emptyBucket(bucketOf(vehicles[slot]));
                vehicles[slot] = FREE;
                free.add(slot);
            }
        }
    }

    /** Ids by slot. An entry stays as it is, even if the array is outgrown, until its slot is freed. */
    long[] vehicles() {
        return vehicles;
    }

    /** Every slot is below this. */
    int limit() {
        return limit;
    }

    int size() {
        return limit - free.size();
    }

    long bytes() {
        return Long.BYTES * ((long) buckets.length + vehicles.length) + usualOrder.bytes();
    }

    private int newSlot() {
        if (limit == MAX_SLOTS) {
            throw new IllegalStateException("a shard cannot hold more than " + MAX_SLOTS + " vehicles");
        }
        if (limit == vehicles.length) {
            vehicles = Arrays.copyOf(vehicles, limit + limit / 2);
        }
        return limit++;
    }

    /** The bucket that holds the vehicle, or the empty one where it would go. */
    private int bucketOf(long vehicle) {
        int bucket = home(vehicle);
        while (buckets[bucket] != vehicle && buckets[bucket] != FREE) {
            bucket = after(bucket);
        }
        return bucket;
    }

    /** Moves later entries of the run back, so that no probe stops short at the hole. */
    private void emptyBucket(int bucket) {
        int mask = buckets.length - 1;
        int hole = bucket;
        for (int next = after(hole); buckets[next] != FREE; next = after(next)) {
            if (((next - home(buckets[next])) & mask) >= ((next - hole) & mask)) {
                put(hole, buckets[next], buckets[next + 1]);
                hole = next;
            }
        }
        put(hole, FREE, ABSENT);
    }

    private void rehash(int length) {
        long[] old = buckets;
        buckets = emptyBuckets(length);
        for (int bucket = 0; bucket < old.length; bucket += 2) {
            if (old[bucket] != FREE) {
                put(bucketOf(old[bucket]), old[bucket], old[bucket + 1]);
            }
        }
    }

    private void put(int bucket, long vehicle, long slot) {
        buckets[bucket] = vehicle;
        buckets[bucket + 1] = slot;
    }

    /** The hash is salted, since all of a shard's ids agree in some other hash. */
    private int home(long vehicle) {
        return (int) HashCommon.murmurHash3(vehicle ^ 0x5851F42D4C957F2DL) & (buckets.length - 2);
    }

    private int after(int bucket) {
        return (bucket + 2) & (buckets.length - 1);
    }

    /** {@link #FREE} and {@link #ABSENT} are the same number. */
    private static long[] emptyBuckets(int length) {
        long[] buckets = new long[length];
        Arrays.fill(buckets, FREE);
        return buckets;
    }
}
