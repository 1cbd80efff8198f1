package io.tailwatch.paths.store;

import static io.tailwatch.paths.store.PositionTable.NEWER_THAN_LATER;
import static io.tailwatch.paths.store.PositionTable.OLDER_THAN_EARLIER;
import static io.tailwatch.paths.store.TickTimes.NO_TIME;
import static io.tailwatch.paths.store.TickTimes.PASSES;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The times of one shard's fixes, which keep each vehicle's from decreasing with the tick. It is empty unless positions have
 * {@link Stamp stamps}, and needs the table's lock. See journal/fix-times-in-the-log.md.
 *
 * <p>A replay has fewer ticks, so it refuses nothing that was saved. But it cannot repeat a refusal whose cause has expired since, so
 * those go into the checkpoint.
 */
final class TimeTable {
    /** The newest sealed fix's tick and time. */
    private static final int BYTES_A_SLOT = 2 * Long.BYTES;

    /** With the default close delay a vehicle has a fix in up to three and a half open ticks, whose maps are half full. Every vehicle is charged for a longer delay. */
    private static final int OPEN_BYTES_A_VEHICLE = 84;

    static final int BYTES_AN_OPEN_TICK = 512;

    interface Storer {
        /**
         * Stores the position at an index of a batch, and gives it its outcome.
         *
         * @param isAnotherFix its tick has a fix of another time, so it is no repeat, whatever its place
         */
        void store(int index, boolean isAnotherFix);
    }

    private record Neighbour(long tick, TickTimes times) {}

    /** @param cause the tick of the saved fix that it is out of order with */
    private record Breach(byte refusal, long cause) {}

    private static final Breach NO_BREACH = new Breach(PASSES, 0);

    private final TreeMap<Long, TickTimes> byTick = new TreeMap<>();

    /** By span, the slots that have a refusal. They may have no position that keeps them. */
    private final TreeMap<Long, BitSet> refusedBySpan = new TreeMap<>();

    /** By slot, its newest sealed fix. So no verdict reads a column, which may be on disk. */
    private long[] newestTicks = {};

    private long[] newestTimes = {};

    private long sealed = -1;
    private int timedVehicles;
    private long openBytes;

    TickTimes at(long tick) {
        return byTick.getOrDefault(tick, TickTimes.NONE);
    }

    /** Those from one tick through another, in a map that needs no lock. */
    SortedMap<Long, TickTimes> between(long first, long last) {
        return first > last || byTick.isEmpty()
                ? Collections.emptySortedMap()
                : new TreeMap<>(byTick.subMap(first, true, last, true));
    }

    /** Stores a batch in an open tick, in order, but for the fixes that would move their vehicles back. */
    void store(
            long tick,
            long retainedFrom,
            OpenTick positions,
            int[] slots,
            long[] stamps,
            Storer storer,
            byte[] outcomes) {
        // The manual clock may have any number of open ticks.
        List<Neighbour> neighbours = byTick
                .subMap(
                        Math.max(Math.max(sealed + 1, retainedFrom), tick - TickSpans.STRAY_TICKS),
                        true,
                        tick + TickSpans.STRAY_TICKS,
                        true)
                .entrySet()
                .stream()
                .filter(each -> each.getKey() != tick)
                .map(each -> new Neighbour(each.getKey(), each.getValue()))
                .toList();
        TickTimes own = at(tick);
        for (int i = 0; i < stamps.length; i++) {
            long millis = Stamp.millis(stamps[i]);
            byte refusal = own.refusalOf(slots[i], stamps[i]);
            // If the tick has a position, this one is a repeat of that or a conflict.
            if (refusal == PASSES && Stamp.isJudged(stamps[i]) && !positions.has(slots[i])) {
                Breach breach = breachOf(tick, slots[i], millis, retainedFrom, neighbours);
                refusal = breach.refusal;
                if (refusal != PASSES) {
                    long reach = TickSpans.isStray(sealed, tick) ? TickTimes.ENDLESS : tick - breach.cause;
                    own = refuse(tick, slots[i], refusal, millis, Math.clamp(reach, 0, TickTimes.ENDLESS));
                }
            }
            if (refusal != PASSES) {
                outcomes[i] = refusal;
                continue;
            }
            storer.store(i, positions.has(slots[i]) && own.hasAnotherFix(slots[i], stamps[i]));
            if (stamps[i] != Stamp.NONE && outcomes[i] == Outcome.ACCEPTED.code()) {
                own = own == TickTimes.NONE ? opened(tick, millis) : own;
                own.save(slots[i], millis);
                openBytes += SlotValues.MOST_BYTES_A_VALUE;
            }
        }
    }

    private Breach breachOf(long tick, int slot, long millis, long retainedFrom, List<Neighbour> neighbours) {
        // The latest cause expires last.
        for (Neighbour other : neighbours.reversed()) {
            if (other.tick < tick && other.times.newest() > millis && other.times.timeOf(slot) > millis) {
                return new Breach(OLDER_THAN_EARLIER, other.tick);
            }
            if (other.tick > tick && other.times.oldest() < millis) {
                long later = other.times.timeOf(slot);
                if (later != NO_TIME && later < millis) {
                    return new Breach(NEWER_THAN_LATER, other.tick);
                }
            }
        }
        return hasSealedFix(slot, retainedFrom) && newestTimes[slot] > millis
                ? new Breach(OLDER_THAN_EARLIER, newestTicks[slot])
                : NO_BREACH;
    }

    /** A slot is given to another vehicle only once all its ticks have expired. */
    private boolean hasSealedFix(int slot, long retainedFrom) {
        return slot < newestTimes.length && newestTimes[slot] != NO_TIME && newestTicks[slot] >= retainedFrom;
    }

    private TickTimes refuse(long tick, int slot, byte refusal, long millis, int reach) {
        TickTimes own = opened(tick, millis);
        int before = own.openCount();
        own.refuse(slot, refusal, millis, reach);
        openBytes += (long) SlotValues.MOST_BYTES_A_VALUE * (own.openCount() - before);
        refusedBySpan
                .computeIfAbsent(TickSpans.startOf(tick), _ -> new BitSet())
                .set(slot);
        return own;
    }

    private TickTimes opened(long tick, long anyMillis) {
        return byTick.computeIfAbsent(tick, _ -> {
            openBytes += BYTES_AN_OPEN_TICK;
            return new TickTimes(anyMillis);
        });
    }

    private void uncount(TickTimes open) {
        openBytes -= BYTES_AN_OPEN_TICK + (long) SlotValues.MOST_BYTES_A_VALUE * open.openCount();
    }

    void seal(long throughTick, int slotLimit) {
        byTick.subMap(sealed, false, throughTick, true).forEach((tick, closing) -> {
            if (newestTimes.length < slotLimit) {
                resize(slotLimit + slotLimit / 8);
            }
            closing.forEachFix(slotLimit, (slot, millis) -> {
                timedVehicles += newestTimes[slot] == NO_TIME ? 1 : 0;
                newestTicks[slot] = tick;
                newestTimes[slot] = millis;
            });
            uncount(closing);
            closing.parts().forEach(SlotValues::seal);
        });
        sealed = throughTick;
    }

    /** Puts a copy in the scratch in the place of a part's column, unless its tick has been dropped meanwhile. */
    void replace(long tick, SlotValues part, Column moved) {
        if (byTick.containsKey(tick)) {
            part.replace(moved);
        } else {
            moved.release();
        }
    }

    /** Says whether a {@link #sweep} may now free something. */
    boolean dropBefore(long tick) {
        if (byTick.isEmpty()) {
            return false;
        }
        Map<Long, TickTimes> expired = byTick.headMap(tick);
        expired.forEach((own, times) -> {
            if (own > sealed) {
                uncount(times);
            }
            times.parts().forEach(part -> part.column().release());
        });
        expired.clear();
        Map<Long, BitSet> spans =
                refusedBySpan.headMap(byTick.isEmpty() ? Long.MAX_VALUE : TickSpans.startOf(byTick.firstKey()));
        boolean any = !spans.isEmpty();
        spans.clear();
        return any || byTick.isEmpty();
    }

    /** Forgets the fixes that have expired, and adds the slots that have a refusal to the set. */
    void sweep(BitSet used, long retainedFrom) {
        refusedBySpan.values().forEach(used::or);
        timedVehicles = 0;
        int needed = 0;
        for (int slot = 0; slot < newestTimes.length; slot++) {
            if (hasSealedFix(slot, retainedFrom)) {
                timedVehicles++;
                needed = slot + 1;
            } else {
                newestTimes[slot] = NO_TIME;
            }
        }
        if (needed == 0 || newestTimes.length > 2 * used.length()) {
            resize(needed);
        }
    }

    private void resize(int slots) {
        newestTicks = Arrays.copyOf(newestTicks, slots);
        newestTimes = Arrays.copyOf(newestTimes, slots);
    }

    /** Each tick, its refusals that a replay would lack, and a 0. After the last comes -1. */
    void writeCheckpoint(ByteWriter out, long retainedFrom, VehicleSlots slots) {
        byTick.tailMap(retainedFrom).forEach((tick, times) -> {
            out.signed(tick);
            times.forEachRefusalBeyond(
                    tick - retainedFrom,
                    slots.limit(),
                    (slot, refusal, millis) -> out.unsigned(refusal)
                            .unsigned(slots.vehicles()[slot])
                            .unsigned(millis));
            out.unsigned(PASSES);
        });
        out.signed(-1);
    }

    /** Before any tick is sealed. */
    void readCheckpoint(ByteReader in, VehicleSlots slots) {
        for (long tick = in.signed(); tick >= 0; tick = in.signed()) {
            for (byte refusal; (refusal = (byte) in.unsigned()) != PASSES; ) {
                var _ = refuse(tick, slots.findOrAdd(in.unsigned()), refusal, in.unsigned(), TickTimes.ENDLESS);
            }
        }
    }

    /** The most heap that the open ticks take. */
    long openBytes() {
        return openBytes;
    }

    /** Sealed ticks are on their way to the scratch. */
    long heapBytes() {
        return openBytes + newestTimes.length * (BYTES_A_SLOT + (long) refusedBySpan.size() / Byte.SIZE);
    }

    /** The same at its usual peak in a tick, so that the room for new vehicles does not come and go. */
    long steadyBytes() {
        return heapBytes() - openBytes + (long) OPEN_BYTES_A_VEHICLE * timedVehicles;
    }
}
