package io.tailwatch.paths;

import io.tailwatch.roads.distance.Plane;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a shard's paths are in a {@link Share}. Work that all readers need is done once. Everything it keeps is
 * a function of sealed ticks or a draft, and is looked up only by a caller that has those ticks open. Thread-safe.
 */
final class Ownership {
    private record TickInEpoch(long tick, long epoch) {}

    /** The trips that start in a tick, in order of vehicle id. */
    private record NewTrips(int[] slots, long[] vehicles, long[] keys) {}

    private static final int RECENT_TICKS = 8;
    private static final int RECENT_INDEXES = 3;

    private final PathKeys keys;
    private final Centres centres;
    private final Memo<Edition, BitSet> live = new Memo<>(RECENT_TICKS);
    private final Memo<Edition, NewTrips> newTrips = new Memo<>(RECENT_TICKS);
    private final Memo<TickInEpoch, KeyIndex> indexes = new Memo<>(RECENT_INDEXES);
    private volatile @Nullable KeyIndex latestIndex;

    Ownership(Window window, Plane plane) {
        keys = new PathKeys(window, plane);
        centres = new Centres(window, keys);
    }

    BitSet live(SealedTicks ticks, long tick) {
        return live.get(ticks.edition(tick), () -> ticks.live(tick));
    }

    /** The share's slots, in order of vehicle id. */
    int[] slots(SealedTicks ticks, Share share) {
        return share.bounds().isEmpty()
                ? new int[0]
                : index(ticks, share.tick(), share.epoch()).slotsWithin(share.bounds());
    }

    /**
     * The same, given the slots for the tick before under the same ranges and epoch. A vehicle that is live in both
     * ticks is on one trip, since a trip ends only after W ticks without a position, so its key has not changed.
     */
    int[] slotsAfter(SealedTicks ticks, int[] before, Share share) {
        BitSet stillLive = live(ticks, share.tick());
        int[] staying = new int[before.length];
        int count = 0;
        for (int slot : before) {
            if (stillLive.get(slot)) {
                staying[count++] = slot;
            }
        }
        NewTrips started = newTrips(ticks, share.tick());
        IntArrayList joining = new IntArrayList();
        for (int i = 0; i < started.slots.length; i++) {
            if (share.owns(started.keys[i], started.vehicles[i])) {
                joining.add(started.slots[i]);
            }
        }
        return count == before.length && joining.isEmpty()
                ? before
                : ticks.mergeByVehicle(staying, count, joining.toIntArray());
    }

    KeyIndex index(SealedTicks ticks, long tick, long epoch) {
        centres.helpWith(ticks, epoch);
        return indexes.get(new TickInEpoch(tick, epoch), () -> {
            BitSet slots = live(ticks, tick);
            KeyIndex index = new KeyIndex(ticks, slots, centres.keys(ticks, slots, tick, epoch), latestIndex);
            latestIndex = index;
            return index;
        });
    }

    void forgetBefore(long tick) {
        centres.forgetBefore(tick);
        indexes.forget(key -> key.tick < tick);
    }

    private NewTrips newTrips(SealedTicks ticks, long tick) {
        return newTrips.get(ticks.edition(tick), () -> {
            int[] slots = SealedTicks.toArray(SealedTicks.without(live(ticks, tick), live(ticks, tick - 1)));
            ticks.sortByVehicle(slots);
            long[] points = new long[slots.length];
            ticks.gather(slots, 0, slots.length, tick, 1, points);
            return new NewTrips(slots, ticks.vehicles(slots), keys.keysOfNewTrips(points));
        });
    }
}
