package io.tailwatch.paths.handoff;

import io.tailwatch.paths.store.SealedTicks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** The difference between two lists of a table's slots, each in order of vehicle id. */
final class RosterChange {
    private final SealedTicks ticks;
    private final int[] before;
    private final int[] departures;
    private final int[] arrivals;

    /** For each arrival, how many of the list before have a lower id. */
    private final IntArrayList arrivalPlaces = new IntArrayList();

    RosterChange(SealedTicks ticks, int[] before, int[] after) {
        this.ticks = ticks;
        this.before = before;
        IntArrayList leaving = new IntArrayList();
        IntArrayList joining = new IntArrayList();
        int i = 0;
        int j = 0;
        for (int same; (same = Arrays.mismatch(before, i, before.length, after, j, after.length)) >= 0; ) {
            i += same;
            j += same;
            if (j == after.length || (i < before.length && ticks.vehicle(before[i]) < ticks.vehicle(after[j]))) {
                leaving.add(i++);
            } else {
                joining.add(after[j++]);
                arrivalPlaces.add(i);
            }
        }
        departures = leaving.toIntArray();
        arrivals = joining.toIntArray();
    }

    /** The slots in both lists, in order of vehicle id. */
    int[] staying() {
        if (departures.length == 0) {
            return before;
        }
        int[] staying = new int[before.length - departures.length];
        copyWithout(departures, before, before.length, staying);
        return staying;
    }

    /** The slots in either list, in order of vehicle id. */
    int[] union() {
        int[] union = new int[before.length + arrivals.length];
        int taken = 0;
        for (int i = 0; i < arrivals.length; i++) {
            int end = arrivalPlaces.getInt(i);
            System.arraycopy(before, taken, union, taken + i, end - taken);
            union[end + i] = arrivals[i];
            taken = end;
        }
        System.arraycopy(before, taken, union, taken + arrivals.length, before.length - taken);
        return union;
    }

    /** Copies an array's first {@code count} entries, but for those at some ascending indexes. It may be in place. */
    static void copyWithout(int[] indexes, Object source, int count, Object target) {
        int from = 0;
        for (int gone = 0; gone <= indexes.length; gone++) {
            int to = gone < indexes.length ? indexes[gone] : count;
            System.arraycopy(source, from, target, from - gone, to - from);
            from = to + 1;
        }
    }

    /** Indexes into the list before, ascending. */
    int[] departures() {
        return departures;
    }

    /** Slots, in order of vehicle id. */
    int[] arrivals() {
        return arrivals;
    }

    /** What the change adds to the sum of {@link PathReply#digestOf} over the list. */
    long digestChange() {
        long change = 0;
        for (int index : departures) {
            change -= PathReply.digestOf(ticks.vehicle(before[index]));
        }
        for (int slot : arrivals) {
            change += PathReply.digestOf(ticks.vehicle(slot));
        }
        return change;
    }
}
