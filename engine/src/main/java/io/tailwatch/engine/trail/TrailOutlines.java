package io.tailwatch.engine.trail;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.distance.Plane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Some paths' <em>outlines</em>, in order of place. An outline is a box round each block of the key, in units that fit 16 bits.
 * A path's <em>centre</em> is its mean place over the key, and it is a <em>stray</em> if it has a key point far from that. Immutable.
 */
final class TrailOutlines {
    /** On either axis. */
    private static final int STRAY_DM = 6000;

    /** A row is 2^this decimetres high, or one unit if that is more. */
    private static final int ROW_BITS = 10;

    private static final int SIDES = 4;
    private static final int BATCH = 2048;
    private static final int FETCHED = 32;

    // An entry is: whether it is a stray, its centre's row, its centre's x in units, and its slot.
    private static final int X_SHIFT = PathStore.SLOT_BITS;
    private static final int ROW_SHIFT = X_SHIFT + Character.SIZE;
    private static final long STRAY = 1L << (ROW_SHIFT + Character.SIZE);
    private static final long SLOT_MASK = (1L << X_SHIFT) - 1;

    private final Key key;
    private final int side;
    private final int unitShift;
    private final int rowShift;
    private final long[] entries;

    // The rows that have entries, the strays' apart, and where each starts.
    private final int[] rows;
    private final int[] rowStarts;

    /** For each entry, each block's west, east, south and north. */
    private final char[] boxes;

    /** It sorts the slots. */
    TrailOutlines(int[] slots, Key key, PathStore paths, Plane plane, Workers workers) {
        // Entries are sorted with indexes in place of their slots, and must stay so.
        Arrays.sort(slots);
        this.key = key;
        side = plane.side();
        unitShift = Math.max(0, Integer.numberOfTrailingZeros(side) - Character.SIZE);
        rowShift = Math.max(unitShift, ROW_BITS);
        int size = SIDES * key.blocks();
        boxes = new char[Math.multiplyExact(slots.length, size)];
        entries = new long[slots.length];
        workers.inBatches(slots.length, BATCH, (from, to) -> {
            long[] points = new long[key.ticks()];
            Prefetch prefetch = new Prefetch();
            long[] places = new long[key.ticks()];
            for (int i = from; i < to; i++) {
                if ((i - from) % FETCHED == 0) {
                    prefetch.keep(fetch(Arrays.copyOfRange(slots, i, Math.min(to, i + FETCHED)), paths, plane));
                }
                paths.copy(slots[i], key.firstSlotAt(paths.tick()), points.length, points, 0);
                plane.locate(points, points.length, places);
                entries[i] = draw(places, boxes, i * size) | i;
            }
        });
        Arrays.sort(entries);
        putBoxesInOrder(slots, size);
        rowStarts = IntStream.rangeClosed(0, entries.length)
                .filter(i -> i == 0 || i == entries.length || entries[i] >> ROW_SHIFT != entries[i - 1] >> ROW_SHIFT)
                .toArray();
        rows = new int[rowStarts.length - 1];
        Arrays.setAll(rows, row -> (int) (entries[rowStarts[row]] >> ROW_SHIFT));
    }

    /** Brings some paths into the cache, and the edges on which their blocks start. */
    private long fetch(int[] slots, PathStore paths, Plane plane) {
        long words = paths.touchWhole(slots, slots.length);
        long[] points = new long[slots.length];
        long[] places = new long[slots.length];
        for (int block = 0; block < key.blocks(); block++) {
            paths.points(slots, slots.length, key.firstSlotAt(paths.tick()) + block * key.blockTicks(), points);
            plane.locate(points, points.length, places);
        }
        return words + places[0];
    }

    /** Moves each path's boxes to its entry, cycle by cycle, since a copy would take as much memory again. The entry then gets its slot. */
    private void putBoxesInOrder(int[] slots, int size) {
        BitSet done = new BitSet(slots.length);
        for (int start = 0; start < slots.length; start = done.nextClearBit(start)) {
            char[] displaced = Arrays.copyOfRange(boxes, start * size, (start + 1) * size);
            for (int at = start; !done.get(at); ) {
                int i = (int) (entries[at] & SLOT_MASK);
                System.arraycopy(i == start ? displaced : boxes, i == start ? 0 : i * size, boxes, at * size, size);
                entries[at] += slots[i] - i;
                done.set(at);
                at = i;
            }
        }
    }

    /** Writes a path's boxes, and gives its entry without the slot. */
    private long draw(long[] places, char[] out, int start) {
        long sumX = 0;
        long sumY = 0;
        int leastX = Integer.MAX_VALUE;
        int mostX = 0;
        int leastY = Integer.MAX_VALUE;
        int mostY = 0;
        for (int block = 0, at = start; block < key.blocks(); block++) {
            int west = Integer.MAX_VALUE;
            int east = 0;
            int south = Integer.MAX_VALUE;
            int north = 0;
            for (int i = block * key.blockTicks(); i < (block + 1) * key.blockTicks(); i++) {
                int x = Plane.x(places[i]);
                int y = Plane.y(places[i]);
                sumX += x;
                sumY += y;
                west = Math.min(west, x);
                east = Math.max(east, x);
                south = Math.min(south, y);
                north = Math.max(north, y);
            }
            out[at++] = (char) (west >> unitShift);
            out[at++] = (char) (east >> unitShift);
            out[at++] = (char) (south >> unitShift);
            out[at++] = (char) (north >> unitShift);
            leastX = Math.min(leastX, west);
            mostX = Math.max(mostX, east);
            leastY = Math.min(leastY, south);
            mostY = Math.max(mostY, north);
        }
        int x = (int) (sumX / places.length);
        int y = (int) (sumY / places.length);
        int farthest = Math.max(Math.max(x - leastX, mostX - x), Math.max(y - leastY, mostY - y));
        return (farthest > STRAY_DM ? STRAY : 0) | entryAt(y >> rowShift, x >> unitShift);
    }

    private static long entryAt(int row, int x) {
        return (long) row << ROW_SHIFT | (long) x << X_SHIFT;
    }

    /**
     * Visits, once each, every path whose key can add up to at most the threshold.
     *
     * <p>Any such path has its centre in the corridor's {@link Corridor#hull hull}. It also has a key point within the mean term of some
     * place of the trail. So unless it is a stray, its centre is within that and {@link #STRAY_DM} of one of the corridor's parts.
     */
    void visit(Corridor corridor, int thresholdDm, SlotLoops loops, IntConsumer visitor) {
        int meanDm = thresholdDm / key.ticks();
        Box hull = corridor.hull(meanDm);
        scan(STRAY, inUnits(hull), List.of(), corridor, thresholdDm, loops, visitor);
        List<Box> done = new ArrayList<>();
        for (Box part : corridor.parts()) {
            Box near = inUnits(part.widenedBy(meanDm + STRAY_DM).within(hull));
            scan(0, near, done, corridor, thresholdDm, loops, visitor);
            done.add(near);
        }
    }

    /** With y in rows. */
    private Box inUnits(Box box) {
        Box inside = box.within(new Box(0, side - 1, 0, side - 1));
        return new Box(
                inside.west() >> unitShift,
                inside.east() >> unitShift,
                inside.south() >> rowShift,
                inside.north() >> rowShift);
    }

    private void scan(
            long kind,
            Box box,
            List<Box> done,
            Corridor corridor,
            int thresholdDm,
            SlotLoops loops,
            IntConsumer visitor) {
        if (box.west() > box.east() || box.south() > box.north()) {
            return;
        }
        long last = kind | entryAt(box.north(), box.east()) | SLOT_MASK;
        int at = firstFrom(kind | entryAt(box.south(), box.west()));
        while (at < entries.length && entries[at] <= last) {
            int row = (char) (entries[at] >> ROW_SHIFT);
            int x = (char) (entries[at] >> X_SHIFT);
            if (x < box.west() || x > box.east()) {
                at = firstFrom(kind + entryAt(x < box.west() ? row : row + 1, box.west()));
                continue;
            }
            if (!anyHolds(done, x, row) && lowerBound(at, corridor, thresholdDm, loops) <= thresholdDm) {
                visitor.accept((int) (entries[at] & SLOT_MASK));
            }
            at++;
        }
    }

    private static boolean anyHolds(List<Box> boxes, int x, int row) {
        for (int i = 0; i < boxes.size(); i++) {
            if (boxes.get(i).holds(x, row)) {
                return true;
            }
        }
        return false;
    }

    private int firstFrom(long entry) {
        int kindAndRow = (int) (entry >> ROW_SHIFT);
        int row = Arrays.binarySearch(rows, kindAndRow);
        int found = row < 0 ? rowStarts[~row] : Arrays.binarySearch(entries, rowStarts[row], rowStarts[row + 1], entry);
        return found >= 0 ? found : ~found;
    }

    /**
     * Each term of a block is at least the gap between the block's box, rounded outwards, and the trail. It stops once past the
     * threshold.
     */
    private long lowerBound(int entry, Corridor corridor, int thresholdDm, SlotLoops loops) {
        int rest = (1 << unitShift) - 1;
        long sum = 0;
        // The ends of a path are the likeliest to be far from the trail.
        for (int i = 0; i < key.blocks() && sum <= thresholdDm; i++) {
            int block = i % 2 == 0 ? i / 2 : key.blocks() - 1 - i / 2;
            int at = (entry * key.blocks() + block) * SIDES;
            sum += (long) key.blockTicks()
                    * corridor.gap(
                            block,
                            boxes[at] << unitShift,
                            boxes[at + 1] << unitShift | rest,
                            boxes[at + 2] << unitShift,
                            boxes[at + 3] << unitShift | rest,
                            loops);
        }
        return sum;
    }
}
