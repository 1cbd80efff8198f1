package io.tailwatch.paths.handoff;

import io.tailwatch.paths.RadixSort;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.store.SealedTicks;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's live paths at one tick, in order of (key, vehicle id) for one epoch. It is built once and then gives any
 * region of any map its paths in time proportional to their number.
 */
final class KeyIndex {
    private static final int RANK_BITS = 30;

    private final int[] slotsByVehicle;

    /** Sorted values of the key, followed by the path's rank in order of vehicle id. */
    private final long[] entries;

    /** The earlier index, whose slots must still stand for the same vehicles, saves sorting those that are still live. */
    KeyIndex(SealedTicks ticks, BitSet live, int[] keyBySlot, @Nullable KeyIndex earlier) {
        slotsByVehicle = orderByVehicle(ticks, live, earlier);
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
    int[] slotsWithin(SealedTicks ticks, List<Cut> bounds) {
        BitSet ranks = new BitSet(entries.length);
        for (int range = 0; range < bounds.size(); range += 2) {
            int end = countBefore(ticks, bounds.get(range + 1));
            for (int i = countBefore(ticks, bounds.get(range)); i < end; i++) {
                ranks.set((int) (entries[i] & ((1 << RANK_BITS) - 1)));
            }
        }
        int[] slots = SealedTicks.toArray(ranks);
        Arrays.setAll(slots, i -> slotsByVehicle[slots[i]]);
        return slots;
    }

    /** The place in the order that has this many paths before it, or a sixteenth of all if that is fewer. */
    Cut cutAfter(SealedTicks ticks, int paths) {
        if (entries.length == 0) {
            return Cut.FIRST;
        }
        return cutAt(ticks, Math.min(paths, entries.length / 16));
    }

    Census census(SealedTicks ticks) {
        int step = Math.max(1, Math.ceilDiv(entries.length, Census.STRETCHES_PER_SHARD));
        return new Census(IntStream.iterate(0, at -> at < entries.length, at -> at + step)
                .mapToObj(at -> new Census.Stretch(cutAt(ticks, at), Math.min(step, entries.length - at)))
                .toList());
    }

    int[] keyBySlot(SealedTicks ticks) {
        int[] keys = new int[ticks.slotLimit()];
        for (long entry : entries) {
            keys[slotOf(entry)] = (int) (entry >>> RANK_BITS);
        }
        return keys;
    }

    private int slotOf(long entry) {
        return slotsByVehicle[(int) (entry & ((1 << RANK_BITS) - 1))];
    }

    private Cut cutAt(SealedTicks ticks, int place) {
        long entry = entries[place];
        return new Cut(entry >>> RANK_BITS, ticks.vehicle(slotOf(entry)));
    }

    private int countBefore(SealedTicks ticks, Cut cut) {
        int rank = ticks.countBelow(slotsByVehicle, 0, slotsByVehicle.length, cut.vehicle());
        int found = Arrays.binarySearch(entries, cut.key() << RANK_BITS | rank);
        return found < 0 ? ~found : found;
    }

    private static int[] orderByVehicle(SealedTicks ticks, BitSet live, @Nullable KeyIndex earlier) {
        BitSet known = new BitSet(ticks.slotLimit());
        IntArrayList ordered = new IntArrayList(earlier == null ? 0 : earlier.entries.length);
        for (int rank = 0; earlier != null && rank < earlier.entries.length; rank++) {
            int slot = earlier.slotsByVehicle[rank];
            if (live.get(slot)) {
                known.set(slot);
                ordered.add(slot);
            }
        }
        int[] others = SealedTicks.toArray(SealedTicks.without(live, known));
        ticks.sortByVehicle(others);
        return ticks.mergeByVehicle(ordered.elements(), ordered.size(), others);
    }
}
