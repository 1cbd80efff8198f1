package io.tailwatch.paths;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's live paths at one tick, in order of (key, vehicle id) for one epoch. It is built once and then gives any
 * region of any map its paths in time proportional to their number.
 */
final class KeyIndex {
    private static final int RANK_BITS = 30;

    private final int[] slotsByVehicle;
    private final long[] vehicles;

    /** Sorted values of the key, followed by the path's rank in order of vehicle id. */
    private final long[] entries;

    /** The earlier index, of any tick, saves sorting the vehicles that it shares with this one. */
    KeyIndex(SealedTicks ticks, BitSet live, int[] keyBySlot, @Nullable KeyIndex earlier) {
        slotsByVehicle = orderByVehicle(ticks, live, earlier);
        vehicles = ticks.vehicles(slotsByVehicle);
        entries = new long[slotsByVehicle.length];
        int[] ranks = new int[entries.length];
        for (int rank = 0; rank < entries.length; rank++) {
            entries[rank] = Integer.toUnsignedLong(keyBySlot[slotsByVehicle[rank]]);
            ranks[rank] = rank;
        }
        // The sort is stable, so equal keys stay in order of rank.
        RadixSort.sort(entries, ranks);
        for (int i = 0; i < entries.length; i++) {
            entries[i] = entries[i] << RANK_BITS | ranks[i];
        }
    }

    /** The slots of the paths within the bounds, in order of vehicle id. */
    int[] slotsWithin(List<Cut> bounds) {
        BitSet ranks = new BitSet(entries.length);
        for (int range = 0; range < bounds.size(); range += 2) {
            int end = countBefore(bounds.get(range + 1));
            for (int i = countBefore(bounds.get(range)); i < end; i++) {
                ranks.set((int) (entries[i] & ((1 << RANK_BITS) - 1)));
            }
        }
        int[] slots = SealedTicks.toArray(ranks);
        Arrays.setAll(slots, i -> slotsByVehicle[slots[i]]);
        return slots;
    }

    private int countBefore(Cut cut) {
        return countBelow(entries, cut.key() << RANK_BITS | countBelow(vehicles, cut.vehicle()));
    }

    private static int countBelow(long[] distinctSorted, long value) {
        int found = Arrays.binarySearch(distinctSorted, value);
        return found < 0 ? ~found : found;
    }

    private static int[] orderByVehicle(SealedTicks ticks, BitSet live, @Nullable KeyIndex earlier) {
        BitSet known = new BitSet(ticks.slotLimit());
        IntArrayList ordered = new IntArrayList(earlier == null ? 0 : earlier.vehicles.length);
        for (int rank = 0; earlier != null && rank < earlier.vehicles.length; rank++) {
            int slot = earlier.slotsByVehicle[rank];
            if (live.get(slot) && ticks.vehicle(slot) == earlier.vehicles[rank]) {
                known.set(slot);
                ordered.add(slot);
            }
        }
        int[] others = SealedTicks.toArray(SealedTicks.without(live, known));
        ticks.sortByVehicle(others);
        return ticks.mergeByVehicle(ordered.elements(), ordered.size(), others);
    }
}
