package io.tailwatch.paths;

import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A run of a table's sealed ticks, kept from being recycled until closed, and the contract's path rule over them. A
 * slot that has a position in one of these ticks stands for the same vehicle in every run that includes that tick.
 * A run may end with a draft: a copy of the next tick, which is still open.
 */
final class SealedTicks implements AutoCloseable {
    /** Paths are gathered this many at a time: enough to overlap cache misses, few enough to stay in cache. */
    static final int BATCH = 256;

    private final int size;
    private final long firstTick;
    private final Column[] columns;
    private final long[] vehicles;
    private final int slotLimit;
    private final Runnable release;
    private final boolean endsInDraft;

    SealedTicks(Window window, long firstTick, Column[] columns, long[] vehicles, int slotLimit, Runnable release) {
        this.size = window.size();
        this.firstTick = firstTick;
        this.columns = columns;
        this.vehicles = vehicles;
        this.slotLimit = slotLimit;
        this.release = release;
        endsInDraft = false;
    }

    private SealedTicks(SealedTicks sealed, Column draft) {
        size = sealed.size;
        firstTick = sealed.firstTick;
        columns = Arrays.copyOf(sealed.columns, sealed.columns.length + 1);
        columns[sealed.columns.length] = draft;
        vehicles = sealed.vehicles;
        slotLimit = sealed.slotLimit;
        release = sealed.release;
        endsInDraft = true;
    }

    /** This run and one more tick. Close only that one. */
    SealedTicks withDraft(Column draft) {
        return new SealedTicks(this, draft);
    }

    boolean endsInDraft() {
        return endsInDraft;
    }

    /** What anything that is worked out from this tick must be remembered by. */
    Edition edition(long tick) {
        return new Edition(tick, column(tick).size());
    }

    Column column(long tick) {
        return columns[(int) (tick - firstTick)];
    }

    long vehicle(int slot) {
        return vehicles[slot];
    }

    long[] vehicles(int[] slots) {
        long[] ids = new long[slots.length];
        for (int i = 0; i < slots.length; i++) {
            ids[i] = vehicles[slots[i]];
        }
        return ids;
    }

    int slotLimit() {
        return slotLimit;
    }

    /** The slots with a position in any of these ticks. */
    BitSet reporting(long fromTick, long throughTick) {
        BitSet set = new BitSet(slotLimit);
        for (long tick = fromTick; tick <= throughTick; tick++) {
            column(tick).addSlotsTo(set);
        }
        return set;
    }

    BitSet live(long tick) {
        return reporting(tick - size + 1, tick);
    }

    /** The members of one set that another lacks. */
    static BitSet without(BitSet all, BitSet others) {
        BitSet rest = new BitSet(all.length());
        rest.or(all);
        rest.andNot(others);
        return rest;
    }

    static int[] toArray(BitSet set) {
        int[] members = new int[set.cardinality()];
        int count = 0;
        long[] words = set.toLongArray();
        for (int word = 0; word < words.length; word++) {
            for (long rest = words[word]; rest != 0; rest &= rest - 1) {
                members[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
            }
        }
        return members;
    }

    /** Sorts slots by vehicle id, the one order on which all replicas agree. */
    void sortByVehicle(int[] slots) {
        RadixSort.sort(vehicles(slots), slots);
    }

    /** Merges two lists of slots that are each in order of vehicle id. Quick when the second is short. */
    int[] mergeByVehicle(int[] many, int manyCount, int[] few) {
        int[] merged = new int[manyCount + few.length];
        int taken = 0;
        for (int i = 0; i < few.length; i++) {
            int end = countBelow(many, taken, manyCount, vehicles[few[i]]);
            System.arraycopy(many, taken, merged, taken + i, end - taken);
            merged[end + i] = few[i];
            taken = end;
        }
        System.arraycopy(many, taken, merged, taken + few.length, manyCount - taken);
        return merged;
    }

    /** The first index in {@code [from, to]} of a list in order of vehicle id whose id is not below the given one. */
    private int countBelow(int[] slots, int from, int to, long vehicle) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (vehicles[slots[middle]] < vehicle) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Copies {@code ticks} positions of some slots, one row after another, gaps and all. */
    void gather(int[] slots, int from, int count, long fromTick, int ticks, long[] rows) {
        long[] codes = new long[count];
        Arrays.fill(rows, 0, count * ticks, Point.NONE);
        for (int t = 0; t < ticks; t++) {
            Column column = column(fromTick + t);
            if (column.size() == 0) {
                continue;
            }
            for (int i = 0; i < count; i++) {
                codes[i] = column.code(slots[from + i]);
            }
            for (int i = 0; i < count; i++) {
                rows[i * ticks + t] = column.decode(codes[i]);
            }
        }
    }

    /** Receives the paths of {@code slots[from..from + count)} as rows of W points, which it may overwrite. */
    interface PathsConsumer {
        void accept(int from, int count, long[] rows, int[] silentTicks);
    }

    /** Gives the paths of slots that are live at the tick, a batch at a time. Ascending slots are much the quickest. */
    void forEachBatch(int[] slots, long tick, PathsConsumer consumer) {
        int[] silentTicks = new int[Math.min(slots.length, BATCH)];
        long[] rows = new long[silentTicks.length * size];
        // Among many paths, one pass over the earlier ticks is quicker than a look back for each new trip.
        BitSet before = slots.length > slotLimit / Long.SIZE ? reporting(tick - 2L * size + 2, tick - size) : null;
        for (int from = 0; from < slots.length; from += BATCH) {
            int count = Math.min(BATCH, slots.length - from);
            gather(slots, from, count, tick - size + 1, size, rows);
            for (int i = 0; i < count; i++) {
                silentTicks[i] = fillGaps(
                        slots[from + i],
                        tick - size + 1,
                        rows,
                        i * size,
                        before == null || before.get(slots[from + i]));
            }
            consumer.accept(from, count, rows, silentTicks);
        }
    }

    /**
     * Fills the slots before a gathered row's first position, and returns how many there were.
     *
     * @param mayHaveEarlier false if the slot is known to have no position in the W - 1 ticks before the row
     */
    int fillStart(int slot, long oldestTick, long[] rows, int start, boolean mayHaveEarlier) {
        int first = 0;
        while (rows[start + first] == Point.NONE) {
            first++;
        }
        if (first > 0) {
            long earlier = mayHaveEarlier ? earlierInTrip(slot, oldestTick, oldestTick + first) : Point.NONE;
            Arrays.fill(rows, start, start + first, earlier == Point.NONE ? rows[start + first] : earlier);
        }
        return first;
    }

    /** A slot's latest position before a gap that reaches back to {@code oldestTick}, unless the gap ended its trip. */
    private long earlierInTrip(int slot, long oldestTick, long tickAfterGap) {
        long earlier = Point.NONE;
        for (long tick = oldestTick - 1; earlier == Point.NONE && tick >= tickAfterGap - size; tick--) {
            earlier = column(tick).point(slot);
        }
        return earlier;
    }

    /**
     * Writes, by slot, the points that paths at {@code tick} have for an earlier tick of their window. It reads only
     * those positions, where whole paths would take W each.
     *
     * @param slots live at {@code tick}
     */
    void pointsAt(BitSet slots, long at, long tick, long[] bySlot) {
        long oldestTick = tick - size + 1;
        BitSet unfound = (BitSet) slots.clone();
        for (long before = at; before >= oldestTick && !unfound.isEmpty(); before--) {
            for (int slot : takeReporting(unfound, before)) {
                bySlot[slot] = column(before).point(slot);
            }
        }
        if (unfound.isEmpty()) {
            return;
        }
        BitSet reportedEarlier = reporting(oldestTick - size + 1, oldestTick - 1);
        for (long after = at + 1; after <= tick && !unfound.isEmpty(); after++) {
            for (int slot : takeReporting(unfound, after)) {
                long earlier = reportedEarlier.get(slot) ? earlierInTrip(slot, oldestTick, after) : Point.NONE;
                bySlot[slot] = earlier == Point.NONE ? column(after).point(slot) : earlier;
            }
        }
    }

    /** Removes from the set, and lists, the slots with a position in the tick. */
    private int[] takeReporting(BitSet slots, long tick) {
        BitSet taken = reporting(tick, tick);
        taken.and(slots);
        slots.andNot(taken);
        return toArray(taken);
    }

    /** Applies the path rule to one gathered row, and returns the ticks since its latest position. */
    private int fillGaps(int slot, long oldestTick, long[] rows, int start, boolean mayHaveEarlier) {
        int first = fillStart(slot, oldestTick, rows, start, mayHaveEarlier);
        int latest = first;
        for (int i = first + 1; i < size; i++) {
            if (rows[start + i] == Point.NONE) {
                rows[start + i] = rows[start + i - 1];
            } else {
                latest = i;
            }
        }
        return size - 1 - latest;
    }

    @Override
    public void close() {
        release.run();
    }
}
