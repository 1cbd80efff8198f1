package io.tailwatch.gateway.streams;

import io.tailwatch.engine.store.Prefetch;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CachedName}s that results have needed lately, within a number of bytes. A number has eight places, and the
 * name that expires first gives way. Readers take no lock. It holds no memory until it has a name.
 */
final class NameCache {
    private static final int WAYS = Long.BYTES;
    private static final long ONES = 0x0101_0101_0101_0101L;
    private static final long TOP_BITS = ONES << 7;

    /** A tag, and a reference in any heap. */
    private static final int PLACE_BYTES = 9;

    private static final int ARRAY_HEADER_BYTES = 20;

    /** A UUID and two places. */
    private static final int USUAL_BYTES = 80 + 2 * PLACE_BYTES;

    /**
     * A name's number is a hash already. Its low bits choose a set of places, and others are its tag.
     *
     * @param tags a byte for each place, 0 if it is free. It is only a hint, since a writer may be at work.
     */
    @SuppressWarnings("ArrayRecordComponent")
    private record Table(long[] tags, byte[] @Nullable [] entries) {
        /** For a reader. An atomic array would check each entry's class, and so wait for one cache miss after another. */
        byte @Nullable [] at(int place) {
            byte[] entry = entries[place];
            VarHandle.acquireFence();
            return entry;
        }

        int setOf(long number) {
            return (int) number & (tags.length - 1);
        }

        /** The top bit of each of the set's bytes that may equal the tag. The lowest does. */
        long waysWith(int set, long tag) {
            long differences = tags[set] ^ (tag * ONES);
            return (differences - ONES) & ~differences & TOP_BITS;
        }

        /** Negative if the number has none. */
        int placeOf(long number) {
            int set = setOf(number);
            for (long ways = waysWith(set, tagOf(number)); ways != 0; ways &= ways - 1) {
                byte[] entry = at(firstOf(set, ways));
                if (entry != null && CachedName.number(entry) == number) {
                    return firstOf(set, ways);
                }
            }
            return -1;
        }

        /** Any place of the set, if there is no way. */
        static int firstOf(int set, long ways) {
            return set * WAYS + ((Long.numberOfTrailingZeros(ways) >> 3) & (WAYS - 1));
        }

        static long tagOf(long number) {
            return Math.max(1, (number >>> Integer.SIZE) & 0xFF);
        }

        long throughTickAt(int place) {
            byte[] entry = at(place);
            return entry == null ? Long.MAX_VALUE : CachedName.throughTick(entry);
        }
    }

    private final long mostBytes;
    private volatile @Nullable Table table;
    private volatile long bytes;
    private volatile int meanLength;
    private long nameBytes;
    private int names;
    private int hand;

    NameCache(long mostBytes) {
        this.mostBytes = mostBytes;
    }

    /** Each GB has room for 300,000 UUIDs. */
    static long boundIn(long heapBytes) {
        return Math.min(heapBytes / 32, 512L << 20);
    }

    /** What its places take, from its first name on. */
    static long emptyBytes(long mostBytes) {
        return (long) PLACE_BYTES * placesWithin(mostBytes);
    }

    private static int placesWithin(long mostBytes) {
        return Math.max(WAYS, Integer.highestOneBit((int) (2 * mostBytes / USUAL_BYTES)));
    }

    long bytes() {
        return bytes;
    }

    /** Of its names, in bytes. */
    int meanLength() {
        return meanLength;
    }

    /**
     * For each of so many numbers its entry, for whatever ticks, or null. Each step is a short loop of its own over all of them, so that
     * many cache misses are under way at once.
     */
    void find(long[] numbers, int from, int count, byte[] @Nullable [] found, Prefetch prefetch) {
        Table known = table;
        if (known == null) {
            Arrays.fill(found, null);
            return;
        }
        long[] tags = known.tags;
        int[] places = new int[count];
        long words = 0;
        for (int i = 0; i < count; i++) {
            words += tags[known.setOf(numbers[from + i])];
        }
        for (int i = 0; i < count; i++) {
            int set = known.setOf(numbers[from + i]);
            places[i] = Table.firstOf(set, known.waysWith(set, Table.tagOf(numbers[from + i])));
        }
        byte[] @Nullable [] entries = known.entries;
        for (int i = 0; i < count; i++) {
            words += entries[places[i]] == null ? 0 : 1;
        }
        for (int i = 0; i < count; i++) {
            found[i] = entries[places[i]];
        }
        VarHandle.acquireFence();
        for (int i = 0; i < count; i++) {
            byte[] entry = found[i];
            words += entry == null ? 0 : entry[entry.length - 1];
        }
        prefetch.keep(words);
        for (int i = 0; i < count; i++) {
            if (found[i] == null || CachedName.number(found[i]) != numbers[from + i]) {
                int place = known.placeOf(numbers[from + i]);
                found[i] = place < 0 ? null : known.at(place);
            }
        }
    }

    /** It keeps the later of two answers for a number, since most streams are at the present. */
    synchronized void put(byte[][] entries) {
        Table known = table;
        if (known == null) {
            int places = placesWithin(mostBytes);
            known = new Table(new long[places / WAYS], new byte[places][]);
            table = known;
        }
        for (byte[] entry : entries) {
            if (CachedName.length(entry) > 0) {
                put(known, entry);
            }
        }
        publish(known);
    }

    private void put(Table known, byte[] entry) {
        long number = CachedName.number(entry);
        int place = known.placeOf(number);
        byte[] old = place < 0 ? null : known.entries[place];
        if (old == null || CachedName.fromTick(old) <= CachedName.fromTick(entry)) {
            set(known, place < 0 ? newPlace(known, known.setOf(number)) : place, entry);
        }
        while (heldBytes(known) > mostBytes && names > 0) {
            hand = (hand + 1) % known.entries.length;
            set(known, hand, null);
        }
    }

    private static int newPlace(Table known, int set) {
        long free = known.waysWith(set, 0);
        int soonest = Table.firstOf(set, free);
        for (int place = set * WAYS; free == 0 && place < (set + 1) * WAYS; place++) {
            soonest = known.throughTickAt(place) < known.throughTickAt(soonest) ? place : soonest;
        }
        return soonest;
    }

    private void set(Table known, int place, byte @Nullable [] entry) {
        byte[] old = known.entries[place];
        names += (entry == null ? 0 : 1) - (old == null ? 0 : 1);
        nameBytes += (entry == null ? 0 : CachedName.length(entry)) - (old == null ? 0 : CachedName.length(old));
        VarHandle.releaseFence();
        known.entries[place] = entry;
        int shift = Byte.SIZE * (place % WAYS);
        long tag = entry == null ? 0 : Table.tagOf(CachedName.number(entry));
        known.tags[place / WAYS] = (known.tags[place / WAYS] & ~(0xFFL << shift)) | (tag << shift);
    }

    /** Forgets the names that hold no tick from this one on. */
    void dropBefore(long tick) {
        Table known = table;
        for (int place = 0; known != null && place < known.entries.length; place++) {
            if (known.throughTickAt(place) < tick) {
                dropIfBefore(known, place, tick);
            }
        }
        freeIfEmpty();
    }

    private synchronized void dropIfBefore(Table known, int place, long tick) {
        if (known.throughTickAt(place) < tick) {
            set(known, place, null);
        }
    }

    private synchronized void freeIfEmpty() {
        table = names == 0 ? null : table;
        publish(table);
    }

    private void publish(@Nullable Table known) {
        bytes = known == null ? 0 : heldBytes(known);
        meanLength = (int) (nameBytes / Math.max(1, names));
    }

    private long heldBytes(Table known) {
        return (long) PLACE_BYTES * known.entries.length
                + (long) (ARRAY_HEADER_BYTES + CachedName.NAME_AT) * names
                + nameBytes;
    }
}
