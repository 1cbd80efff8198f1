package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/** The paths under a watch's guard for which no distance has been read, lowest floor first. */
final class Sleepers {
    private long[] keys = {};
    private int first;
    private int end;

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
        return rank < size() ? SlotKeys.floor(keys[first + rank]) : Pairs.NEVER;
    }

    /** See {@link Prefetch}. Safe while another thread searches. */
    long touch() {
        long[] seen = keys;
        return seen.length == 0 ? 0 : seen[Math.min(first, seen.length - 1)];
    }

    int slot(int rank) {
        return SlotKeys.slot(keys[first + rank]);
    }

    void removeFirst() {
        first++;
    }

    int size() {
        return end - first;
    }
}
