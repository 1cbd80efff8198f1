package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.PathStore;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The paths that a rider's searches have compared with it tick by tick. Each <em>entry</em> has a sum of one term for each tick. A term is the
 * distance or a lower bound for it, and leaves the sum with the value that it came with. So the sum is always a lower bound for the
 * score, and is the score if every term was a distance.
 *
 * <p>An entry may have a <em>page</em> of the terms that leave next. Without one they are read again, so they must all be of one kind.
 */
final class ScoreCache {
    /** Few paths stay near a rider's k-th score for longer than this many ticks. */
    static final int PAGE = 32;

    static final int NO_PAGE = -1;

    // Marks above a slot: whether its new terms are lower bounds, whether all of them are,
    // and the searches since the trees last failed to rule it out.
    static final int DEFERRED = 1 << PathStore.SLOT_BITS;
    static final int UNMEASURED = DEFERRED << 1;
    static final int IDLE = DEFERRED << 2;

    int size;

    int[] slots = IntArrays.EMPTY_ARRAY;

    /** Without the oldest term. */
    long[] sums = LongArrays.EMPTY_ARRAY;

    /**
     * Where the oldest term is in the pages. In a search's own score cache, {@link #inOwnPages} marks a page that is not yet the
     * rider's.
     */
    int[] oldest = IntArrays.EMPTY_ARRAY;

    int[] pages = IntArrays.EMPTY_ARRAY;

    static boolean isDeferred(int markedSlot) {
        return (markedSlot & DEFERRED) != 0;
    }

    /** It is its own inverse. */
    static int inOwnPages(int place) {
        return NO_PAGE - 1 - place;
    }

    /** For so many more entries. */
    void reserve(int count) {
        if (size + count > slots.length) {
            slots = IntArrays.grow(slots, size + count);
            sums = Arrays.copyOf(sums, slots.length);
            oldest = Arrays.copyOf(oldest, slots.length);
        }
    }

    /** Takes the entries of a search that began with these. Pages stay where they are while there is room. */
    void replace(ScoreCache search, BitSet spare) {
        size = search.size;
        if (!suits(slots.length, size)) {
            slots = new int[roomFor(size)];
            sums = new long[slots.length];
            oldest = new int[slots.length];
        }
        System.arraycopy(search.slots, 0, slots, 0, size);
        System.arraycopy(search.sums, 0, sums, 0, size);
        System.arraycopy(search.oldest, 0, oldest, 0, size);
        int count = 0;
        for (int entry = 0; entry < size; entry++) {
            count += oldest[entry] == NO_PAGE ? 0 : 1;
        }
        int[] old = pages;
        boolean resized = !suits(old.length / PAGE, count);
        if (resized) {
            pages = new int[roomFor(count) * PAGE];
        }
        spare.clear();
        for (int entry = 0; !resized && entry < size; entry++) {
            if (oldest[entry] >= 0) {
                spare.set(oldest[entry] / PAGE);
            }
        }
        for (int entry = 0, page = -1; entry < size; entry++) {
            if (oldest[entry] < NO_PAGE || (oldest[entry] >= 0 && resized)) {
                page = spare.nextClearBit(page + 1);
                movePage(entry, oldest[entry] >= 0 ? old : search.pages, page);
            }
        }
    }

    private void movePage(int entry, int[] from, int page) {
        int place = Math.max(oldest[entry], inOwnPages(oldest[entry]));
        System.arraycopy(from, place & -PAGE, pages, page * PAGE, PAGE);
        oldest[entry] = page * PAGE + place % PAGE;
    }

    private static boolean suits(int room, int count) {
        return count <= room && count >= room / 4 - 16;
    }

    private static int roomFor(int count) {
        return count + count / 3 + 4;
    }

    void empty() {
        size = 0;
        slots = oldest = pages = IntArrays.EMPTY_ARRAY;
        sums = LongArrays.EMPTY_ARRAY;
    }

    long bytes() {
        return (long) slots.length * (2 * Integer.BYTES + Long.BYTES) + (long) pages.length * Integer.BYTES;
    }
}
