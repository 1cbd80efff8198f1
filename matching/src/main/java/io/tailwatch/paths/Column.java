package io.tailwatch.paths;

import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One tick's positions, by slot, in pages that exist only where they are needed. Not changed once its tick is sealed.
 * A position is a code of 32 bits, or of 40 on a graph whose edges would leave too few for the offset:
 *
 * <pre>
 * 0                          no position
 * 1 up to spilled            1 + (offset shifted left by edgeBits, plus the edge)
 * spilled + i                spill[i], for a point too wide for that
 * </pre>
 */
@SuppressWarnings("ReferenceEquality") // NO_PAGE is a marker.
final class Column {
    static final int PAGE_BITS = 10;
    static final int PAGE_SLOTS = 1 << PAGE_BITS;

    /** A tick without positions. Never written. */
    static final Column EMPTY = new Column(0);

    /** A wide page has each slot's fifth byte after the ints, four to an int. */
    private static final int WIDE_PAGE_INTS = PAGE_SLOTS + PAGE_SLOTS / 4;

    private static final int MOST_NARROW_EDGE_BITS = 21;
    private static final int[] NO_PAGE = new int[WIDE_PAGE_INTS];

    private final int edgeBits;
    private final boolean wide;
    private final long spilled;
    private int[][] pages = {};
    private final LongArrayList spill = new LongArrayList();
    private final BitSet filled = new BitSet();
    private int pageCount;
    private int size;

    Column(int edgeBits) {
        this.edgeBits = edgeBits;
        wide = edgeBits > MOST_NARROW_EDGE_BITS;
        spilled = (1L << (wide ? 40 : 32)) - VehicleSlots.MAX_SLOTS;
    }

    /** A copy that later positions do not change. */
    Column copy() {
        Column copy = new Column(edgeBits);
        copy.pages = Arrays.stream(pages)
                .map(page -> page == NO_PAGE ? page : page.clone())
                .toArray(int[][]::new);
        copy.spill.addAll(spill);
        copy.filled.or(filled);
        copy.pageCount = pageCount;
        copy.size = size;
        return copy;
    }

    /** The slot's point, or {@code Point.NONE}. */
    long point(int slot) {
        return decode(code(slot));
    }

    /** The slot's point as stored. Loops that only fetch codes let the processor overlap their cache misses. */
    long code(int slot) {
        int index = slot >>> PAGE_BITS;
        int[] page = index < pages.length ? pages[index] : NO_PAGE;
        int at = slot & (PAGE_SLOTS - 1);
        long low = Integer.toUnsignedLong(page[at]);
        return wide ? (((page[PAGE_SLOTS + (at >>> 2)] >>> ((at & 3) * Byte.SIZE)) & 0xFFL) << 32) | low : low;
    }

    long decode(long code) {
        if (code >= spilled) {
            return spill.getLong((int) (code - spilled));
        }
        long packed = code - 1;
        return code == 0 ? Point.NONE : Point.of((int) (packed & ((1L << edgeBits) - 1)), (int) (packed >>> edgeBits));
    }

    /** Stores the point unless the slot has one, and says whether it did. New pages come from the spares first. */
    boolean claim(int slot, long point, ArrayDeque<int[]> sparePages) {
        if (filled.get(slot)) {
            return false;
        }
        filled.set(slot);
        long code = ((long) Point.offset(point) << edgeBits | Point.edge(point)) + 1;
        if (code >= spilled || Point.edge(point) >>> edgeBits != 0) {
            code = spilled + spill.size();
            spill.add(point);
        }
        int[] page = writablePage(slot >>> PAGE_BITS, sparePages);
        int at = slot & (PAGE_SLOTS - 1);
        page[at] = (int) code;
        if (wide) {
            page[PAGE_SLOTS + (at >>> 2)] |= (int) (code >>> 32) << ((at & 3) * Byte.SIZE);
        }
        size++;
        return true;
    }

    boolean has(int slot) {
        return filled.get(slot);
    }

    /** Adds every slot that has a position to the set. */
    void addSlotsTo(BitSet set) {
        set.or(filled);
    }

    /** Gives up pages until there are that many spares. The column must not be used again. */
    void recycle(ArrayDeque<int[]> sparePages, int maxSpares) {
        for (int[] page : pages) {
            if (page != NO_PAGE && sparePages.size() < maxSpares) {
                sparePages.push(page);
            }
        }
    }

    int size() {
        return size;
    }

    long bytes() {
        return Integer.BYTES * ((long) pageCount * pageInts() + pages.length)
                + (long) Long.BYTES * spill.size()
                + filled.size() / Byte.SIZE;
    }

    private int pageInts() {
        return wide ? WIDE_PAGE_INTS : PAGE_SLOTS;
    }

    private int[] writablePage(int index, ArrayDeque<int[]> sparePages) {
        return index < pages.length && pages[index] != NO_PAGE ? pages[index] : addPage(index, sparePages);
    }

    private int[] addPage(int index, ArrayDeque<int[]> sparePages) {
        int known = pages.length;
        if (index >= known) {
            pages = Arrays.copyOf(pages, Math.max(index + 1, known + known / 2));
            Arrays.fill(pages, known, pages.length, NO_PAGE);
        }
        int[] page = sparePages.poll();
        if (page == null || page.length != pageInts()) {
            page = new int[pageInts()];
        } else {
            Arrays.fill(page, 0);
        }
        pages[index] = page;
        pageCount++;
        return page;
    }
}
