package io.tailwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The paths under a watch's guard for which no distance has been read, lowest floor first. */
final class Sleepers {
    private static final long MAX_FLOOR = Long.MAX_VALUE >>> PathStore.SLOT_BITS;

    private long[] keys = {};
    private int first;
    private int end;

    /** Keys sort by floor. Capping leaves a floor a floor. */
    static long key(long floor, int slot) {
        return Math.min(floor, MAX_FLOOR) << PathStore.SLOT_BITS | slot;
    }

    static long floorOf(long key) {
        return key >>> PathStore.SLOT_BITS;
    }

    static int slotOf(long key) {
        return (int) key & ((1 << PathStore.SLOT_BITS) - 1);
    }

    void clear() {
        first = 0;
        end = 0;
    }

    long bytes() {
        return (long) Long.BYTES * keys.length;
    }

    /** Also gives up the room. */
    void empty() {
        clear();
        keys = LongArrays.EMPTY_ARRAY;
    }

    void addAll(LongArrayList more) {
        int kept = size();
        int total = kept + more.size();
        if (first + total > keys.length || keys.length > 8 * total + 1024) {
            keys = Arrays.copyOfRange(keys, first, first + total + total / 4 + 4);
            first = 0;
        }
        more.getElements(0, keys, first + kept, more.size());
        end = first + total;
        Arrays.sort(keys, first, end);
    }

    /** The floor of the sleeper with this many before it, or {@link Pairs#NEVER} if there are not so many. */
    long floor(int rank) {
        return rank < size() ? floorOf(keys[first + rank]) : Pairs.NEVER;
    }

    /** See {@link Prefetch}. Safe while another thread searches. */
    long touch() {
        long[] seen = keys;
        return seen.length == 0 ? 0 : seen[Math.min(first, seen.length - 1)];
    }

    int slot(int rank) {
        return slotOf(keys[first + rank]);
    }

    void removeFirst() {
        first++;
    }

    int size() {
        return end - first;
    }
}
