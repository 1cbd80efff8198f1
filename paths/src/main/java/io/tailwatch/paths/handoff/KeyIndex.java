package io.tailwatch.paths.handoff;

import io.tailwatch.paths.RadixSort;
import io.tailwatch.paths.handoff.Share.Ranges;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.store.SealedTicks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A shard's live paths at one tick in order of vehicle id, with their keys for one epoch. A region's paths are found by one pass
 * over the keys, which for all regions together costs less than sorting them would. Thread-safe.
 */
final class KeyIndex {
    private static final int CELL_BITS = 16;
    private static final byte INSIDE = 1;
    private static final byte CUT = 2;
    private static final int SAMPLED_KEYS = 4096;

    /** A first byte that is not 0, which stands for a refusal, and the digest of the vehicles. */
    private static final int HEADER_BYTES = 1 + Long.BYTES;

    private final int[] slots;

    /** Unsigned. */
    private final int[] keys;

    /** Regions ask for their bounds a few times an epoch. */
    private final Map<List<Cut>, int[]> found = new ConcurrentHashMap<>();

    private KeyIndex(int[] slots, int[] keys) {
        this.slots = slots;
        this.keys = keys;
    }

    /** The earlier index, whose slots must still stand for the same vehicles, saves sorting those that are still live. */
    static KeyIndex of(SealedTicks ticks, BitSet live, int[] keyBySlot, @Nullable KeyIndex earlier) {
        int[] slots = orderByVehicle(ticks, live, earlier);
        int[] keys = new int[slots.length];
        for (int i = 0; i < slots.length; i++) {
            keys[i] = keyBySlot[slots[i]];
        }
        return new KeyIndex(slots, keys);
    }

    /** For another replica, whose slots differ but whose order of vehicles does not. */
    byte[] write(SealedTicks ticks, BitSet live) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + Integer.BYTES * keys.length);
        out.put((byte) 1).putLong(digest(ticks, live)).asIntBuffer().put(keys);
        return out.array();
    }

    /** Empty if the writer has other vehicles. */
    static Optional<KeyIndex> read(byte[] written, SealedTicks ticks, BitSet live, @Nullable KeyIndex earlier) {
        ByteBuffer in = ByteBuffer.wrap(written).position(1);
        int[] keys = new int[live.cardinality()];
        if (written.length != HEADER_BYTES + Integer.BYTES * keys.length || in.getLong() != digest(ticks, live)) {
            return Optional.empty();
        }
        in.asIntBuffer().get(keys);
        return Optional.of(new KeyIndex(orderByVehicle(ticks, live, earlier), keys));
    }

    private static long digest(SealedTicks ticks, BitSet live) {
        long digest = 0;
        for (int slot = live.nextSetBit(0); slot >= 0; slot = live.nextSetBit(slot + 1)) {
            digest += PathReply.digestOf(ticks.vehicle(slot));
        }
        return digest;
    }

    /** The slots of the paths within the ranges, in order of vehicle id. The array must not be changed. */
    int[] slotsWithin(SealedTicks ticks, Ranges ranges) {
        int[] within = found.get(ranges.bounds());
        if (within == null) {
            within = scan(ticks, ranges);
            // One map's regions have each path once, so any more are of a map that has been replaced.
            if (found.values().stream().mapToLong(each -> each.length).sum() + within.length > slots.length) {
                found.clear();
            }
            found.put(ranges.bounds(), within);
        }
        return within;
    }

    private int[] scan(SealedTicks ticks, Ranges ranges) {
        byte[] cells = cellsOf(ranges.bounds());
        long[] words = new long[Math.ceilDiv(keys.length, Long.SIZE)];
        for (int word = 0; word < words.length; word++) {
            words[word] = scanWord(ticks, ranges, cells, word * Long.SIZE);
        }
        int[] within = SealedTicks.toArray(BitSet.valueOf(words));
        for (int i = 0; i < within.length; i++) {
            within[i] = slots[within[i]];
        }
        return within;
    }

    private long scanWord(SealedTicks ticks, Ranges ranges, byte[] cells, int first) {
        long word = 0;
        for (int i = Math.min(keys.length, first + Long.SIZE) - 1; i >= first; i--) {
            int cell = cells[keys[i] >>> CELL_BITS];
            if (cell == CUT) {
                cell = ranges.owns(Integer.toUnsignedLong(keys[i]), ticks.vehicle(slots[i])) ? INSIDE : 0;
            }
            word = word << 1 | cell;
        }
        return word;
    }

    /** By the upper half of a key, whether all such keys are inside the bounds, none is, or a bound cuts them. */
    private static byte[] cellsOf(List<Cut> bounds) {
        byte[] cells = new byte[cellOf(Cut.END) + 1];
        for (int range = 0; range < bounds.size(); range += 2) {
            Arrays.fill(cells, cellOf(bounds.get(range)), cellOf(bounds.get(range + 1)), INSIDE);
        }
        bounds.forEach(bound -> cells[cellOf(bound)] = CUT);
        return cells;
    }

    private static int cellOf(Cut cut) {
        return (int) (cut.key() >>> CELL_BITS);
    }

    /** The place in the order of keys that has about this many paths before it, or a sixteenth of all if that is fewer. */
    Cut cutAfter(SealedTicks ticks, int paths) {
        int step = Math.max(1, keys.length / SAMPLED_KEYS);
        return IntStream.iterate(0, at -> at < keys.length, at -> at + step)
                .mapToObj(at -> cutAt(ticks, at))
                .sorted()
                .skip(Math.min(paths, keys.length / 16) / step)
                .findFirst()
                .orElse(Cut.FIRST);
    }

    Census census(SealedTicks ticks) {
        int[] byKey = IntStream.range(0, keys.length).toArray();
        // The sort is stable, so equal keys stay in order of vehicle id.
        RadixSort.sort(Arrays.stream(keys).mapToLong(Integer::toUnsignedLong).toArray(), byKey);
        int step = Math.max(1, Math.ceilDiv(keys.length, Census.STRETCHES_PER_SHARD));
        return new Census(IntStream.iterate(0, at -> at < keys.length, at -> at + step)
                .mapToObj(at -> new Census.Stretch(cutAt(ticks, byKey[at]), Math.min(step, keys.length - at)))
                .toList());
    }

    int[] keyBySlot(SealedTicks ticks) {
        int[] bySlot = new int[ticks.slotLimit()];
        for (int i = 0; i < slots.length; i++) {
            bySlot[slots[i]] = keys[i];
        }
        return bySlot;
    }

    private Cut cutAt(SealedTicks ticks, int place) {
        return new Cut(Integer.toUnsignedLong(keys[place]), ticks.vehicle(slots[place]));
    }

    private static int[] orderByVehicle(SealedTicks ticks, BitSet live, @Nullable KeyIndex earlier) {
        int[] before = earlier == null ? new int[0] : earlier.slots;
        long[] unplaced = live.toLongArray();
        int[] ordered = new int[before.length];
        int count = 0;
        for (int slot : before) {
            if (slot >>> 6 < unplaced.length && (unplaced[slot >>> 6] >>> slot & 1) != 0) {
                unplaced[slot >>> 6] ^= 1L << slot;
                ordered[count++] = slot;
            }
        }
        int[] others = SealedTicks.toArray(BitSet.valueOf(unplaced));
        ticks.sortByVehicle(others);
        return ticks.mergeByVehicle(ordered, count, others);
    }
}
