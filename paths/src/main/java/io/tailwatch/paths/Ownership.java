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
    /** An epoch's keys, for the paths that were live at one tick. */
    private record Keyed(long tick, KeyIndex index) {}

    /** The trips that start in a tick, in order of vehicle id, and those that have ended by it. */
    private record Turnover(int[] slots, long[] vehicles, long[] keys, BitSet ended) {
        int[] stillLive(int[] members) {
            int[] staying = new int[members.length];
            int count = 0;
            for (int slot : members) {
                staying[count] = slot;
                count += ended.get(slot) ? 0 : 1;
            }
            return count == members.length ? members : Arrays.copyOf(staying, count);
        }
    }

    /** The present epoch, the next, and that of a reader that is behind. */
    private static final int RECENT_EPOCHS = 3;

    private final PathKeys keys;
    private final Centres centres;
    private final Memo<Long, BitSet> live;
    private final Memo<Long, Turnover> turnovers;
    private final Memo<Long, Keyed> epochs = new Memo<>(RECENT_EPOCHS);
    private @Nullable Keyed latest;

    Ownership(Window window, Plane plane, Workers workers) {
        keys = new PathKeys(window, plane);
        centres = new Centres(window, keys, workers);
        int recentTicks = Math.max(window.period(), PathRoster.MOST_STEPS) + 2;
        live = new Memo<>(recentTicks);
        turnovers = new Memo<>(recentTicks);
    }

    BitSet live(SealedTicks ticks, long tick) {
        return live.get(tick, () -> ticks.live(tick));
    }

    /** The share's slots, in order of vehicle id. Paths are keyed once an epoch, whatever ticks and maps are asked for. */
    int[] slots(SealedTicks ticks, Share share) {
        if (share.bounds().isEmpty()) {
            return new int[0];
        }
        Keyed keyed = keyed(ticks, share.tick(), share.epoch());
        return follow(ticks, keyed.index.slotsWithin(ticks, share.bounds()), keyed.tick, share);
    }

    /** The same, given the slots for an earlier tick under the same ranges and epoch. */
    int[] follow(SealedTicks ticks, int[] before, long beforeTick, Share share) {
        int[] slots = before;
        for (long tick = beforeTick + 1; tick <= share.tick(); tick++) {
            slots = next(ticks, slots, tick, share);
        }
        return slots;
    }

    /** The slots less those whose trip ended between two ticks. A slot that is left and live at both is on one trip. */
    int[] unbroken(SealedTicks ticks, int[] slots, long first, long last) {
        int[] kept = slots;
        for (long tick = first + 1; tick < last; tick++) {
            kept = turnover(ticks, tick).stillLive(kept);
        }
        return kept;
    }

    /**
     * A vehicle that is live in a tick and the one before is on one trip, since a trip ends only after W ticks without a position, so its key has not changed.
     */
    private int[] next(SealedTicks ticks, int[] before, long tick, Share share) {
        Turnover turnover = turnover(ticks, tick);
        int[] staying = turnover.stillLive(before);
        IntArrayList joining = new IntArrayList();
        for (int i = 0; i < turnover.slots.length; i++) {
            if (share.owns(turnover.keys[i], turnover.vehicles[i])) {
                joining.add(turnover.slots[i]);
            }
        }
        return joining.isEmpty() ? staying : ticks.mergeByVehicle(staying, staying.length, joining.toIntArray());
    }

    void workAhead(SealedTicks ticks, long tick) {
        centres.follow(ticks, tick, each -> turnover(ticks, each).slots);
    }

    /** A share of at most so many paths, which stays small even if a fleet is only just arriving. */
    Share first(SealedTicks ticks, long tick, long epoch, int paths) {
        return new Share(
                tick, epoch, List.of(Cut.FIRST, keyed(ticks, tick, epoch).index.cutAfter(ticks, paths)));
    }

    /** An epoch is keyed at the tick before it, which serves its readers in whatever order they come. A window of one tick does not reach that. */
    private Keyed keyed(SealedTicks ticks, long asked, long epoch) {
        long tick = ticks.reachesBackTo(epoch - keys.window().size()) ? epoch - 1 : asked;
        return epochs.get(epoch, known -> known.tick <= asked && isOpen(ticks, known), () -> {
            BitSet slots = live(ticks, tick);
            KeyIndex earlier = latest != null && isOpen(ticks, latest) ? latest.index : null;
            int[] keyBySlot = centres.keys(ticks, slots, tick, epoch, each -> turnover(ticks, each).slots);
            latest = new Keyed(tick, new KeyIndex(ticks, slots, keyBySlot, earlier));
            return latest;
        });
    }

    /** A slot is sure to stand for the same vehicle only while its positions of that time are open. */
    private boolean isOpen(SealedTicks ticks, Keyed keyed) {
        return ticks.reachesBackTo(keyed.tick - keys.window().size() + 1);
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
