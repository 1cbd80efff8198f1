package io.tailwatch.gateway.streams;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CachedName}s that results have needed lately, within a number of bytes. A number has eight places, and the
 * name that expires first gives way. Readers take no lock. It holds no memory until it has a name.
 */
final class NameCache {
    /** Their numbers fill one cache line. */
    private static final int WAYS = 8;

    private static final int PLACE_BYTES = 16;
    private static final int ARRAY_HEADER_BYTES = 20;

    /** A UUID and its place, with as many places again to spare. */
    private static final int USUAL_BYTES = 80 + 2 * PLACE_BYTES;

    /** @param numbers only a hint, since a writer may be at work. An entry has its own. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Table(long[] numbers, AtomicReferenceArray<byte @Nullable []> entries) {
        /** A name's number is a hash already. */
        int firstPlaceOf(long number) {
            return (int) number & (numbers.length - WAYS);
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

    long bytes() {
        return bytes;
    }

    /** Of its names, in bytes. */
    int meanLength() {
        return meanLength;
    }

    /**
     * Fills the empty places of {@code found} with what it has, which may be of another number or other ticks. The caller
     * checks that in a pass of its own, so that many cache misses are under way at once.
     */
    void find(long[] numbers, byte[] @Nullable [] found) {
        Table known = table;
        if (known == null) {
            return;
        }
        for (int i = 0; i < numbers.length; i++) {
            if (found[i] == null) {
                int first = known.firstPlaceOf(numbers[i]);
                int place = first;
                for (int way = 1; way < WAYS; way++) {
                    place += way & ~(int) mismatch(known.numbers[first + way], numbers[i]);
                }
                found[i] = known.entries.getAcquire(Math.min(place, first + WAYS - 1));
            }
        }
    }

    /** All ones unless the two are equal. A branch would be mispredicted at every match. */
    private static long mismatch(long one, long other) {
        long difference = one ^ other;
        return (difference | -difference) >> 63;
    }

    /** It keeps the later of two answers for a number, since most streams are at the present. */
    synchronized void put(byte[][] entries) {
        Table known = table;
        if (known == null) {
            int places = Math.max(WAYS, Integer.highestOneBit((int) (2 * mostBytes / USUAL_BYTES)));
            known = new Table(new long[places], new AtomicReferenceArray<>(places));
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
        int place = placeFor(known, number);
        byte[] old = known.entries.getPlain(place);
        if (old != null && CachedName.number(old) == number && CachedName.fromTick(old) > CachedName.fromTick(entry)) {
            return;
        }
        set(known, place, entry);
        while (heldBytes(known) > mostBytes && names > 0) {
            hand = (hand + 1) % known.numbers.length;
            set(known, hand, null);
        }
    }

    private static int placeFor(Table known, long number) {
        int first = known.firstPlaceOf(number);
        int free = -1;
        for (int place = first; place < first + WAYS; place++) {
            if (known.numbers[place] == number) {
                return place;
            }
            free = known.numbers[place] == 0 ? place : free;
        }
        if (free >= 0) {
            return free;
        }
        int soonest = first;
        for (int place = first + 1; place < first + WAYS; place++) {
            soonest = throughTickAt(known, place) < throughTickAt(known, soonest) ? place : soonest;
        }
        return soonest;
    }

    private static long throughTickAt(Table known, int place) {
        byte[] entry = known.entries.getPlain(place);
        return entry == null ? Long.MAX_VALUE : CachedName.throughTick(entry);
    }

    private void set(Table known, int place, byte @Nullable [] entry) {
        byte[] old = known.entries.getPlain(place);
        names += (entry == null ? 0 : 1) - (old == null ? 0 : 1);
        nameBytes += (entry == null ? 0 : CachedName.length(entry)) - (old == null ? 0 : CachedName.length(old));
        known.entries.setRelease(place, entry);
        known.numbers[place] = entry == null ? 0 : CachedName.number(entry);
    }

    /** Forgets the names that hold no tick from this one on, and says whether any is left. */
    boolean dropBefore(long tick) {
        Table known = table;
        for (int place = 0; known != null && place < known.numbers.length; place++) {
            if (throughTickAt(known, place) < tick) {
                dropIfBefore(known, place, tick);
            }
        }
        return freeIfEmpty();
    }

    private synchronized void dropIfBefore(Table known, int place, long tick) {
        if (throughTickAt(known, place) < tick) {
            set(known, place, null);
        }
    }

    private synchronized boolean freeIfEmpty() {
        table = names == 0 ? null : table;
        publish(table);
        return names > 0;
    }

    private void publish(@Nullable Table known) {
        bytes = known == null ? 0 : heldBytes(known);
        meanLength = (int) (nameBytes / Math.max(1, names));
    }

    private long heldBytes(Table known) {
        return (long) PLACE_BYTES * known.numbers.length
                + (long) (ARRAY_HEADER_BYTES + CachedName.NAME_AT) * names
                + nameBytes;
    }
}
