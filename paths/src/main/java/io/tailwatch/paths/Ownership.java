package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a shard's paths are in a {@link Share}. Work that all readers need is done once. Everything it keeps is
 * a function of sealed ticks, and is looked up only by a caller that has those ticks open.
 */
final class Ownership {
    private record TickInEpoch(long tick, long epoch) {}

    /** The trips that start in a tick, in order of vehicle id, and those that have ended by it. */
    private record Turnover(int[] slots, long[] vehicles, long[] keys, BitSet ended) {
        int[] stillLive(int[] members) {
            IntArrayList gone = new IntArrayList();
            for (int i = 0; i < members.length; i++) {
                if (ended.get(members[i])) {
                    gone.add(i);
                }
            }
            if (gone.isEmpty()) {
                return members;
            }
            int[] staying = new int[members.length - gone.size()];
            RosterChange.copyWithout(gone.toIntArray(), members, members.length, staying);
            return staying;
        }
    }

    private static final int RECENT_TICKS = 4;
    private static final int RECENT_INDEXES = 2;

    private final PathKeys keys;
    private final Centres centres;
    private final Memo<Long, BitSet> live = new Memo<>(RECENT_TICKS);
    private final Memo<Long, Turnover> turnovers = new Memo<>(RECENT_TICKS);
    private final Memo<TickInEpoch, KeyIndex> indexes = new Memo<>(RECENT_INDEXES);
    private @Nullable KeyIndex latestIndex;
    private long latestIndexTick;

    Ownership(Window window, Plane plane, Workers workers) {
        keys = new PathKeys(window, plane);
        centres = new Centres(window, keys, workers);
    }

    BitSet live(SealedTicks ticks, long tick) {
        return live.get(tick, () -> ticks.live(tick));
    }

    /** The share's slots, in order of vehicle id. */
    int[] slots(SealedTicks ticks, Share share) {
        return share.bounds().isEmpty()
                ? new int[0]
                : index(ticks, share.tick(), share.epoch()).slotsWithin(ticks, share.bounds());
    }

    /**
     * The same, given the slots for the tick before under the same ranges and epoch. A vehicle that is live in both
     * ticks is on one trip, since a trip ends only after W ticks without a position, so its key has not changed.
     */
    int[] slotsAfter(SealedTicks ticks, int[] before, Share share) {
        Turnover turnover = turnover(ticks, share.tick());
        int[] staying = turnover.stillLive(before);
        IntArrayList joining = new IntArrayList();
        for (int i = 0; i < turnover.slots.length; i++) {
            if (share.owns(turnover.keys[i], turnover.vehicles[i])) {
                joining.add(turnover.slots[i]);
            }
        }
        return joining.isEmpty() ? staying : ticks.mergeByVehicle(staying, staying.length, joining.toIntArray());
    }

    /** A share of at most so many paths, which stays small even if a fleet is only just arriving. */
    Share first(SealedTicks ticks, long tick, long epoch, int paths) {
        return new Share(
                tick, epoch, List.of(Cut.FIRST, index(ticks, tick, epoch).cutAfter(ticks, paths)));
    }

    long heapBytes() {
        return centres.heapBytes()
                + indexes.values().stream().mapToLong(KeyIndex::heapBytes).sum()
                + turnovers.values().stream()
                        .mapToLong(turnover -> (Integer.BYTES + 2L * Long.BYTES) * turnover.slots.length)
                        .sum();
    }

    private KeyIndex index(SealedTicks ticks, long tick, long epoch) {
        return indexes.get(new TickInEpoch(tick, epoch), () -> {
            BitSet slots = live(ticks, tick);
            // A slot is sure to stand for the same vehicle only while its positions of that time are open.
            boolean reusable = latestIndex != null
                    && ticks.reachesBackTo(latestIndexTick - keys.window().size() + 1);
            KeyIndex index =
                    new KeyIndex(ticks, slots, centres.keys(ticks, slots, tick, epoch), reusable ? latestIndex : null);
            latestIndex = index;
            latestIndexTick = tick;
            return index;
        });
    }

    private Turnover turnover(SealedTicks ticks, long tick) {
        return turnovers.get(tick, () -> {
            BitSet before = live(ticks, tick - 1);
            BitSet now = live(ticks, tick);
            int[] slots = SealedTicks.toArray(SealedTicks.without(now, before));
            ticks.sortByVehicle(slots);
            long[] newKeys = new long[slots.length];
            Column column = ticks.column(tick);
            Arrays.setAll(newKeys, i -> column.point(slots[i]));
            Arrays.setAll(newKeys, i -> keys.keyOfNewTrip(newKeys[i]));
            return new Turnover(slots, ticks.vehicles(slots), newKeys, SealedTicks.without(before, now));
        });
    }
}
