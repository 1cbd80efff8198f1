package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.ToIntBiFunction;

/** The paths under a watch's threshold that are not tracked, each with a lower bound that holds while the key does. */
final class DeferredCandidates {
    /** Its lower bound is above every bar. */
    private static final long PROMOTED = Long.MAX_VALUE;

    private long[] keys = {};
    private int size;

    void clear() {
        size = 0;
    }

    /** Counts those that have been promoted too. */
    int size() {
        return size;
    }

    long bytes() {
        return (long) Long.BYTES * keys.length;
    }

    /** Also gives up the room. */
    void empty() {
        clear();
        keys = LongArrays.EMPTY_ARRAY;
    }

    void addAll(long[] more, int count) {
        fit(size + count);
        System.arraycopy(more, 0, keys, size, count);
        size += count;
    }

    void add(int slot, long lowerBound) {
        fit(size + 1);
        set(size++, slot, lowerBound);
    }

    private void fit(int total) {
        if (total > keys.length || keys.length > 4 * total + 128) {
            keys = Arrays.copyOf(keys, total + total / 2 + 16);
        }
    }

    /** Lists those whose lower bound is at most the bar. */
    void listDue(long bar, Listing due) {
        due.reserve(size);
        int[] numbers = due.numbers;
        long highest = bar < 0 ? -1 : Math.min(PROMOTED - 1, SlotKeys.of(bar, SlotKeys.slot(-1)));
        int count = due.size;
        for (int i = 0; i < size; i++) {
            numbers[count] = i;
            count += (int) (~(highest - keys[i]) >>> 63);
        }
        for (int i = due.size; i < count; i++) {
            due.slots[i] = SlotKeys.slot(keys[numbers[i]]);
        }
        due.size = count;
    }

    void set(int number, int slot, long lowerBound) {
        keys[number] = SlotKeys.of(lowerBound, slot);
    }

    /** Returns its slot. The others keep their numbers. */
    int promote(int number) {
        int slot = SlotKeys.slot(keys[number]);
        keys[number] = PROMOTED;
        return slot;
    }

    /** Takes a filter of so many {@link SlotKeys}, which says how many it has kept. */
    void keep(ToIntBiFunction<long[], Integer> filter) {
        size = filter.applyAsInt(keys, size);
    }

    void dropAbove(long threshold) {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            keys[kept] = keys[i];
            kept += SlotKeys.lowerBound(keys[i]) <= threshold ? 1 : 0;
        }
        size = kept;
        fit(size);
    }

    /** See {@link Prefetch}. Safe while another thread searches. */
    long touch() {
        return Prefetch.touch(keys, size);
    }
}
