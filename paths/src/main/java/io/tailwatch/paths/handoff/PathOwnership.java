package io.tailwatch.paths.handoff;

import io.tailwatch.paths.RadixSort;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.paths.handoff.Share.Ranges;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.store.SealedTicks;
import io.tailwatch.roads.distance.Plane;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which of a shard's paths are in a {@link Share}. Work that all readers need is done once. Everything it keeps is
 * a function of sealed ticks, and is looked up only by a caller that has those ticks open. Thread-safe.
 */
final class PathOwnership {
    /** An epoch's keys, for the paths that were live at one tick. */
    private record Keyed(long tick, KeyIndex index) {}

    /** The trips that start in a tick, in order of vehicle id, and those that have ended by it. */
    private record Turnover(int[] slots, long[] vehicles, long[] keys, BitSet ended) {}

    /** The present epoch, the next, and that of a reader that is behind. */
    private static final int RECENT_EPOCHS = 3;

    private static final int BLOCK_TICKS = 8;

    private final PathKeys keys;

    /** Its lock is held while an epoch is keyed, so that this is done once. */
    private final Centres centres;

    private final Memo<Long, BitSet> blocks;
    private final Memo<Long, BitSet> live;
    private final Memo<Long, Turnover> turnovers;
    private final Memo<Long, Keyed> epochs = new Memo<>(RECENT_EPOCHS);
    private volatile @Nullable Keyed latest;

    PathOwnership(Window window, Plane plane, Workers workers) {
        keys = new PathKeys(window, plane);
        centres = new Centres(keys, workers);
        int recentTicks = Math.max(window.period() + window.lag(), PathRoster.MOST_STEPS) + 2;
        live = new Memo<>(recentTicks);
        blocks = new Memo<>((window.size() + recentTicks) / BLOCK_TICKS + 1);
        turnovers = new Memo<>(recentTicks);
    }

    BitSet live(SealedTicks ticks, long tick) {
        return live.get(tick, () -> reporting(ticks, tick - keys.window().size() + 1, tick));
    }

    /** Most of a window is whole blocks, which the ticks before needed too. */
    private BitSet reporting(SealedTicks ticks, long first, long last) {
        long from = Math.min(last + 1, Math.ceilDiv(first, BLOCK_TICKS) * BLOCK_TICKS);
        long to = Math.max(from, Math.floorDiv(last + 1, BLOCK_TICKS) * BLOCK_TICKS);
        BitSet all = ticks.reporting(first, from - 1);
        all.or(ticks.reporting(to, last));
        for (long block = from; block < to; block += BLOCK_TICKS) {
            long start = block;
            all.or(blocks.get(start, () -> ticks.reporting(start, start + BLOCK_TICKS - 1)));
        }
        return all;
    }

    /** The share's slots, in order of vehicle id. Paths are keyed once an epoch, whatever ticks and maps are asked for. */
    int[] slots(SealedTicks ticks, Share share) {
        int[] own = slots(ticks, share.tick(), share.own());
        Ranges coming = share.coming();
        return coming == null ? own : new RosterChange(ticks, own, slots(ticks, share.tick(), coming)).union();
    }

    private int[] slots(SealedTicks ticks, long tick, Ranges ranges) {
        if (ranges.bounds().isEmpty()) {
            return new int[0];
        }
        Keyed keyed = keyed(ticks, tick, ranges.epoch());
        return follow(ticks, keyed.index.slotsWithin(ticks, ranges), keyed.tick, new Share(tick, ranges, null));
    }

    /**
     * The same, given the slots for an earlier tick under the same ranges. A vehicle that is live in a tick and the one
     * before is on one trip, since a trip ends only after W ticks without a position, so its key has not changed.
     */
    int[] follow(SealedTicks ticks, int[] before, long beforeTick, Share share) {
        IntArrayList joining = new IntArrayList();
        for (long tick = beforeTick + 1; tick <= share.tick(); tick++) {
            Turnover turnover = turnover(ticks, tick);
            joining.removeIf(turnover.ended::get);
            for (int i = 0; i < turnover.slots.length; i++) {
                if (share.holdsNewTrip(turnover.keys[i], turnover.vehicles[i])) {
                    joining.add(turnover.slots[i]);
                }
            }
        }
        int[] staying = unbroken(ticks, before, beforeTick, share.tick() + 1);
        if (joining.isEmpty()) {
            return staying;
        }
        int[] joiners = joining.toIntArray();
        if (share.tick() > beforeTick + 1) {
            ticks.sortByVehicle(joiners);
        }
        return ticks.mergeByVehicle(staying, staying.length, joiners);
    }

    /** The slots less those whose trip ended between two ticks. A slot that is left and live at both is on one trip. */
    int[] unbroken(SealedTicks ticks, int[] slots, long first, long last) {
        if (last <= first + 1) {
            return slots;
        }
        BitSet ended = turnover(ticks, first + 1).ended;
        for (long tick = first + 2; tick < last; tick++) {
            ended = tick == first + 2 ? BitSet.valueOf(ended.toLongArray()) : ended;
            ended.or(turnover(ticks, tick).ended);
        }
        if (ended.isEmpty()) {
            return slots;
        }
        int[] kept = new int[slots.length];
        int count = 0;
        for (int slot : slots) {
            kept[count] = slot;
            count += ended.get(slot) ? 0 : 1;
        }
        return count == slots.length ? slots : Arrays.copyOf(kept, count);
    }

    /** Works out the epoch's keys, if it has not yet. */
    void key(SealedTicks ticks, long tick, long epoch) {
        keyed(ticks, tick, epoch);
    }

    boolean hasKeys(long epoch) {
        return epochs.find(epoch).isPresent();
    }

    /** Whether the epoch's keys are here, or need only one more period. */
    boolean keysCheaply(long epoch) {
        return centres.reach(keys.window().lastKeyTick(epoch)) || hasKeys(epoch);
    }

    byte[] writeKeys(SealedTicks ticks, long epoch) {
        long tick = keys.window().lastKeyTick(epoch);
        return keyed(ticks, tick, epoch).index.write(ticks, live(ticks, tick));
    }

    void adoptKeys(SealedTicks ticks, long epoch, byte[] written) {
        long tick = keys.window().lastKeyTick(epoch);
        KeyIndex.read(written, ticks, live(ticks, tick), earlierIndex(ticks))
                .ifPresent(index -> keep(epoch, new Keyed(tick, index)));
    }

    /** Adds the epoch's last period to the centres, so that later epochs come to be cheap. */
    void gatherCentres(SealedTicks ticks, long epoch) {
        long tick = keys.window().lastKeyTick(epoch);
        centres.gather(ticks, SealedTicks.toArray(live(ticks, tick)), tick, each -> turnover(ticks, each).slots);
    }

    void rest(long tick) {
        centres.dropIfBefore(tick - (long) RECENT_EPOCHS * keys.window().period());
    }

    /** The epoch's index lacks the trips that have started since its last key tick. */
    Census census(SealedTicks ticks, long tick) {
        Keyed keyed = keyed(ticks, tick, keys.window().epochOf(tick));
        int[] keyBySlot = keyed.index.keyBySlot(ticks);
        for (long since = keyed.tick + 1; since <= tick; since++) {
            Turnover turnover = turnover(ticks, since);
            for (int i = 0; i < turnover.slots.length; i++) {
                keyBySlot[turnover.slots[i]] = (int) turnover.keys[i];
            }
        }
        return KeyIndex.of(ticks, live(ticks, tick), keyBySlot, keyed.index).census(ticks);
    }

    /** Ranges of at most so many paths, which stay few even if a fleet is only just arriving. */
    Ranges first(SealedTicks ticks, long tick, long epoch, int paths) {
        return new Ranges(
                epoch, List.of(Cut.FIRST, keyed(ticks, tick, epoch).index.cutAfter(ticks, paths)));
    }

    /** An epoch is keyed at its last key tick, which serves its readers in whatever order they come. A window of one tick has none. */
    private Keyed keyed(SealedTicks ticks, long asked, long epoch) {
        return known(ticks, asked, epoch).orElseGet(() -> {
            synchronized (centres) {
                return known(ticks, asked, epoch).orElseGet(() -> keep(epoch, workOut(ticks, asked, epoch)));
            }
        });
    }

    private Optional<Keyed> known(SealedTicks ticks, long asked, long epoch) {
        return epochs.find(epoch).filter(known -> known.tick <= asked && isOpen(ticks, known));
    }

    private Keyed workOut(SealedTicks ticks, long asked, long epoch) {
        long tick = keys.window().keyTicks() > 0 ? keys.window().lastKeyTick(epoch) : asked;
        BitSet slots = live(ticks, tick);
        int[] keyBySlot = centres.keys(ticks, SealedTicks.toArray(slots), tick, each -> turnover(ticks, each).slots);
        return new Keyed(tick, KeyIndex.of(ticks, slots, keyBySlot, earlierIndex(ticks)));
    }

    private Keyed keep(long epoch, Keyed keyed) {
        latest = keyed;
        return epochs.keep(epoch, keyed);
    }

    /** Another thread may have made the latest from newer ticks, whose new slots these do not know. */
    private @Nullable KeyIndex earlierIndex(SealedTicks ticks) {
        Keyed keyed = latest;
        return keyed != null && isOpen(ticks, keyed) && keyed.tick <= ticks.lastTick() ? keyed.index : null;
    }

    /** A slot is sure to stand for the same vehicle only while its positions of that time are open. */
    private boolean isOpen(SealedTicks ticks, Keyed keyed) {
        return ticks.reachesBackTo(keyed.tick - keys.window().size() + 1);
    }

    private Turnover turnover(SealedTicks ticks, long tick) {
        return turnovers.get(tick, () -> {
            BitSet before = live(ticks, tick - 1);
            BitSet now = live(ticks, tick);
            int[] ascending = SealedTicks.toArray(SealedTicks.without(now, before));
            long[] places = Centres.placesOf(ticks.points(tick, ascending), keys.plane());
            long[] vehicles = ticks.vehicles(ascending);
            int[] order = IntStream.range(0, ascending.length).toArray();
            RadixSort.sort(vehicles, order);
            int[] slots = new int[order.length];
            long[] newKeys = new long[order.length];
            Arrays.setAll(slots, i -> ascending[order[i]]);
            Arrays.setAll(newKeys, i -> places[order[i]]);
            Arrays.setAll(newKeys, i -> keys.keyOfNewTripAt(newKeys[i]));
            return new Turnover(slots, vehicles, newKeys, SealedTicks.without(before, now));
        });
    }
}
