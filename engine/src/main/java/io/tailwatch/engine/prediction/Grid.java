package io.tailwatch.engine.prediction;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.paths.Workers;
import java.util.Arrays;
import java.util.BitSet;

/** Slots by place: horizontal strips of equal height, each sorted by x. Never changed once it is in use. */
final class Grid {
    static final int SIDE = 1 << Short.SIZE;

    private static final int MARK_EVERY = 4;
    private static final int STRIPS_PER_TASK = 8;

    private final int stripShift;
    private final int[] stripStart;
    private final long[] entries;

    /** The x of every so many entries. Neighbours' searches keep these in the cache. */
    private final char[] marks;

    /** Strips are two to the given power high, unless there are too few entries for so many. */
    Grid(long[] unsorted, int wantedShift, Workers workers) {
        int stripBits =
                Math.min(Short.SIZE - wantedShift, Integer.SIZE + 4 - Integer.numberOfLeadingZeros(unsorted.length));
        int strips = 1 << stripBits;
        stripShift = Short.SIZE - stripBits;
        stripStart = new int[strips + 1];
        for (long entry : unsorted) {
            stripStart[strip(y(placeOf(entry))) + 1]++;
        }
        for (int strip = 0; strip < strips; strip++) {
            stripStart[strip + 1] += stripStart[strip];
        }
        entries = new long[stripStart[strips]];
        int[] next = stripStart.clone();
        for (long entry : unsorted) {
            entries[next[strip(y(placeOf(entry)))]++] = entry;
        }
        marks = new char[Math.ceilDiv(entries.length, MARK_EVERY)];
        workers.inBatches(strips, STRIPS_PER_TASK, (from, to) -> {
            for (int strip = from; strip < to; strip++) {
                Arrays.sort(entries, stripStart[strip], stripStart[strip + 1]);
            }
        });
        for (int mark = 0; mark < marks.length; mark++) {
            marks[mark] = (char) x(placeOf(entries[mark * MARK_EVERY]));
        }
    }

    static int place(int x, int y) {
        return x << Short.SIZE | y;
    }

    static int x(int place) {
        return place >>> Short.SIZE;
    }

    static int y(int place) {
        return place & (SIDE - 1);
    }

    static long entry(int place, int slot) {
        return Integer.toUnsignedLong(place) << PathStore.SLOT_BITS | slot;
    }

    static int placeOf(long entry) {
        return (int) (entry >>> PathStore.SLOT_BITS);
    }

    /** The strip that holds this y, or the nearest one. */
    int strip(int y) {
        return Math.clamp(y, 0, SIDE - 1) >> stripShift;
    }

    /** An index in the strip, at or a little before its first entry at or beyond x. */
    int seek(int strip, int x) {
        int mark = (stripStart[strip] + MARK_EVERY - 1) / MARK_EVERY;
        // A branch on each comparison would often be mispredicted.
        for (int left = (stripStart[strip + 1] + MARK_EVERY - 1) / MARK_EVERY - mark; left > 0; left /= 2) {
            mark += (left - left / 2) & ((marks[mark + left / 2] - x) >> 31);
        }
        return Math.max(stripStart[strip], (mark - 1) * MARK_EVERY + 1);
    }

    /** Adds the slots of those entries of a strip that are within reach of a place on both axes, and returns the new size. */
    int list(int first, int end, int x, int y, int reach, int[] slots, int size) {
        long west = entry(place(Math.max(0, x - reach), 0), 0);
        long east = entry(place(Math.min(SIDE - 1, x + reach), SIDE - 1), SlotKeys.slot(-1));
        int south = y - reach;
        for (int i = first; i < end && entries[i] <= east; i++) {
            long entry = entries[i];
            int above = y(placeOf(entry)) - south;
            slots[size] = SlotKeys.slot(entry);
            size += (int) (~((entry - west) | above | (2 * reach - above)) >>> 63);
        }
        return size;
    }

    int[] slots(int from, int to) {
        int[] slots = new int[to - from];
        Arrays.setAll(slots, i -> SlotKeys.slot(entries[from + i]));
        return slots;
    }

    int end(int strip) {
        return stripStart[strip + 1];
    }

    long entry(int index) {
        return entries[index];
    }

    int size() {
        return entries.length;
    }

    Grid only(BitSet slots) {
        return new Grid(
                Arrays.stream(entries)
                        .filter(entry -> slots.get(SlotKeys.slot(entry)))
                        .toArray(),
                stripShift,
                Workers.INLINE);
    }
}
