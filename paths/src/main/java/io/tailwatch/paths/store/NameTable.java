package io.tailwatch.paths.store;

import static io.tailwatch.paths.store.NameArena.NONE;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The names of one shard's vehicles, by slot. A name <i>holds</i> its number while a position that was accepted under it is
 * kept, and meanwhile no other name's position is. So which names hold depends only on the positions that are kept, and a
 * replica that replays those has the same. See journal/names-in-the-log.md.
 *
 * <p>A replay cannot repeat a refusal whose cause has expired since, and does not see the strays' names. Both go into the checkpoint.
 */
final class NameTable {
    /** What a slot takes beside its name: its three fields here, and its span name in two spans. */
    static final int BYTES_A_SLOT = Integer.BYTES + 2 * Long.BYTES + 2 * Integer.BYTES;

    private static final int MAP_ENTRY_BYTES = 40;
    private static final byte CONFLICT = Outcome.CONFLICT.code();
    private static final int[] NO_SPAN_NAMES = {};

    private NameArena arena = new NameArena();

    /** The address of the last name that held the slot's number. */
    private int[] holders = {};

    /** The newest tick that has a position under that name. */
    private long[] lastTicks = {};

    /** How far the shard was sealed when that name came, as far as this replica has seen. It is never too early. */
    private long[] sealedBefore = {};

    /** By span and slot, the address of the {@link LoggedNames span name}. */
    private final TreeMap<Long, int[]> spanNames = new TreeMap<>();

    /** By number and name, the last log entry that refused it. Each takes a true collision of hashes, so there are few. */
    private final Map<Long, Map<String, Long>> refusals = new LinkedHashMap<>();

    /** By vehicle, the newest stray's tick that has its name. */
    private final Long2LongOpenHashMap strayTicks = new Long2LongOpenHashMap();

    /** Keeps the compiler from dropping the reads that make it. */
    @SuppressWarnings("UnusedVariable")
    private int fetched;

    private long logIndex;
    private long retainedFrom;
    private long newestTick = -1;

    /** What a new name of this length adds to {@link #heapBytes}. */
    static int bytesFor(int length) {
        return BYTES_A_SLOT + NameArena.bytesFor(length);
    }

    void enter(long index) {
        logIndex = index;
    }

    void expireBefore(long tick) {
        retainedFrom = tick;
    }

    boolean isEmpty() {
        return newestTick < retainedFrom;
    }

    boolean isHeld(int slot) {
        return slot >= 0 && slot < holders.length && holders[slot] != NONE && lastTicks[slot] >= retainedFrom;
    }

    boolean isHeldByAnother(int slot, VehicleNames names, int index) {
        return names.has(index) && isHeld(slot) && !arena.isAt(holders[slot], names, index);
    }

    /** These three are for a slot that is held. */
    long lastTick(int slot) {
        return lastTicks[slot];
    }

    long sealedBefore(int slot) {
        return sealedBefore[slot];
    }

    void copy(int slot, VehicleNames.Builder into, int index) {
        arena.copy(holders[slot], into, index);
    }

    /** Sets the flag of each name that is its slot's span name. The flags for these names start at index {@code to}. */
    void findSpanNames(long tick, int[] slots, VehicleNames names, long[] flags, int to) {
        int[] ofSpan = spanNames.getOrDefault(TickSpans.startOf(tick), NO_SPAN_NAMES);
        // In three loops, so that the cache misses of each overlap.
        for (int i = 0; i < slots.length; i++) {
            slots[i] = slots[i] >= 0 && slots[i] < ofSpan.length ? ofSpan[slots[i]] : NONE;
        }
        for (int i = 0; i < slots.length; i++) {
            flags[to + i] = slots[i] == NONE ? 0 : arena.length(slots[i]);
        }
        for (int i = 0; i < slots.length; i++) {
            flags[to + i] = flags[to + i] == names.length(i) && arena.isAt(slots[i], names, i) ? 1 : 0;
        }
    }

    /** Takes the span names that a numbered batch gives. */
    void learnSpanNames(long tick, int[] slots, int count, VehicleNames written, int slotLimit) {
        if (written.isEmpty()) {
            return;
        }
        reach(slotLimit);
        int[] ofSpan = spanNames.compute(
                TickSpans.startOf(tick),
                (_, known) -> known == null
                        ? new int[holders.length]
                        : known.length < slotLimit ? Arrays.copyOf(known, holders.length) : known);
        int named = Math.min(count, written.size());
        fetchHolders(slots, named);
        for (int i = 0; i < named; i++) {
            int slot = slots[i];
            if (written.has(i) && ofSpan[slot] == NONE) {
                ofSpan[slot] = arena.isAt(holders[slot], written, i) ? holders[slot] : arena.add(written, i);
            }
        }
    }

    /** Brings their names into the cache, in loops whose misses overlap. */
    private void fetchHolders(int[] slots, int count) {
        int[] addresses = new int[count];
        for (int i = 0; i < count; i++) {
            addresses[i] = holders[slots[i]];
        }
        int lengths = 0;
        for (int address : addresses) {
            lengths += address == NONE ? 0 : arena.length(address);
        }
        fetched = lengths;
    }

    void forgetSpansBefore(long tick) {
        spanNames.headMap(tick).clear();
    }

    /** Stores a batch, from that index on, in an open tick that has room for it. A position that is refused gives no name. */
    void store(
            long tick,
            long sealed,
            OpenTick into,
            VehicleSlots vehicles,
            int[] slots,
            long[] points,
            int from,
            int count,
            LoggedNames names,
            byte[] outcomes) {
        reach(vehicles.limit());
        int[] ofSpan = spanNames.getOrDefault(TickSpans.startOf(tick), NO_SPAN_NAMES);
        int usualFrom = usualFrom(slots, from, count, names.hasSpanName(), ofSpan);
        for (int i = from; i < usualFrom; i++) {
            int slot = slots[i];
            outcomes[i] = names.refersToSpan(i) || names.written().has(i)
                    ? storeNamed(tick, sealed, into, vehicles, slot, points[i], names, i, ofSpan)
                    : into.store(slot, points[i]);
        }
        into.store(slots, points, usualFrom, count, outcomes);
        renew(tick, slots, usualFrom, count, outcomes);
    }

    /** Apart from its loop, which is entered too seldom to be compiled soon. */
    private byte storeNamed(
            long tick,
            long sealed,
            OpenTick into,
            VehicleSlots vehicles,
            int slot,
            long point,
            LoggedNames names,
            int index,
            int[] ofSpan) {
        int name = slot < ofSpan.length ? ofSpan[slot] : NONE;
        boolean added = false;
        if (names.refersToSpan(index)) {
            if (name == NONE) {
                throw new IllegalStateException("this replica lacks a name that the log's writer had");
            }
        } else if (arena.isAt(holders[slot], names.written(), index)) {
            name = holders[slot];
        } else if (!arena.isAt(name, names.written(), index)) {
            name = arena.add(names.written(), index);
            added = true;
        }
        boolean held = isHeld(slot);
        byte outcome;
        if ((held && !arena.areEqual(holders[slot], name))
                || (!refusals.isEmpty() && wasRefused(vehicles.vehicles()[slot], arena.text(name)))) {
            refuse(vehicles.vehicles()[slot], arena.text(name), logIndex);
            outcome = PositionTable.NAME_TAKEN;
        } else {
            outcome = into.store(slot, point);
        }
        if (outcome == PositionTable.NAME_TAKEN || outcome == CONFLICT) {
            if (added) {
                arena.removeLast(name);
            }
        } else if (held) {
            renew(slot, tick);
        } else {
            hold(slot, name, tick, sealed);
        }
        return outcome;
    }

    /** See {@link PositionTable#nameRepeats}. */
    void nameRepeats(long tick, long sealed, VehicleSlots vehicles, int[] slots, VehicleNames names, byte[] outcomes) {
        reach(vehicles.limit());
        for (int i = 0; i < slots.length; i++) {
            int slot = slots[i];
            if (slot == VehicleSlots.ABSENT || !names.has(i)) {
                continue;
            }
            long vehicle = vehicles.vehicles()[slot];
            String name = Objects.requireNonNull(names.name(i));
            if (isHeldByAnother(slot, names, i) || wasRefused(vehicle, name)) {
                refuse(vehicle, name, logIndex);
                outcomes[i] = PositionTable.NAME_TAKEN;
            } else if (outcomes[i] == PositionTable.REPEATED && isHeld(slot)) {
                renew(slot, tick);
            } else if (outcomes[i] == PositionTable.REPEATED) {
                hold(slot, arena.add(names, i), tick, sealed);
            }
        }
    }

    private void renew(long tick, int[] slots, int from, int to, byte[] outcomes) {
        for (int i = from; i < to; i++) {
            if (outcomes[i] != CONFLICT) {
                renew(slots[i], tick);
            }
        }
    }

    private void renew(int slot, long tick) {
        lastTicks[slot] = Math.max(lastTicks[slot], tick);
        newestTick = Math.max(newestTick, tick);
    }

    /**
     * The index from which every position has its span name, and that holds its number. New vehicles come first in a
     * numbered batch, so that is nearly all. No branch waits for a slot's fields, so their cache misses overlap.
     */
    private int usualFrom(int[] slots, int first, int count, long[] hasSpanName, int[] ofSpan) {
        if (hasSpanName.length == 0 || ofSpan.length == 0 || !refusals.isEmpty()) {
            return count;
        }
        int from = first;
        for (int i = first; i < count; i++) {
            int slot = slots[i];
            int name = slot < ofSpan.length ? ofSpan[slot] : NONE;
            // Its sign is set unless the position is usual.
            long unusual =
                    (hasSpanName[i] - 1) | (name - 1) | -(name ^ holders[slot]) | (lastTicks[slot] - retainedFrom);
            from = Math.max(from, (i + 1) & (int) (unusual >> 63));
        }
        return from;
    }

    private void hold(int slot, int name, long lastTick, long sealed) {
        holders[slot] = name;
        lastTicks[slot] = lastTick;
        sealedBefore[slot] = sealed;
        newestTick = Math.max(newestTick, lastTick);
    }

    private void refuse(long vehicle, String name, long index) {
        refusals.computeIfAbsent(vehicle, _ -> new HashMap<>()).merge(name, index, Math::max);
    }

    /**
     * Whether this entry is being replayed, and it or a later one refused the name. Then another name held the number after
     * this entry, so whatever this one had saved until then has expired, and refusing it all changes nothing.
     */
    private boolean wasRefused(long vehicle, String name) {
        Map<String, Long> ofNumber = refusals.get(vehicle);
        return ofNumber != null && ofNumber.getOrDefault(name, -1L) >= logIndex;
    }

    void noteStray(long vehicle, long tick) {
        strayTicks.mergeLong(vehicle, tick, Math::max);
    }

    /** What a replay of the entries after the mark would lack. */
    void writeCheckpoint(ByteWriter out, long markIndex, VehicleSlots vehicles) {
        refusals.values().forEach(ofNumber -> ofNumber.values().removeIf(index -> index <= markIndex));
        refusals.values().removeIf(Map::isEmpty);
        out.unsigned(refusals.values().stream().mapToInt(Map::size).sum());
        refusals.forEach((vehicle, ofNumber) -> ofNumber.forEach(
                (name, index) -> out.unsigned(vehicle).text(name).unsigned(index)));
        forgetExpiredStrays();
        out.unsigned(strayTicks.size());
        strayTicks.forEach((vehicle, strayTick) -> {
            int slot = vehicles.find(vehicle);
            out.unsigned(vehicle)
                    .unsigned(strayTick)
                    .unsigned(lastTicks[slot] - strayTick)
                    .signed(sealedBefore[slot])
                    .text(arena.text(holders[slot]));
        });
    }

    void readCheckpoint(ByteReader in, VehicleSlots vehicles) {
        for (int left = in.unsignedInt(); left > 0; left--) {
            refuse(in.unsigned(), in.text(), in.unsigned());
        }
        for (int left = in.unsignedInt(); left > 0; left--) {
            long vehicle = in.unsigned();
            long strayTick = in.unsigned();
            long lastTick = strayTick + in.unsigned();
            long sealed = in.signed();
            byte[] name = in.block();
            int slot = vehicles.findOrAdd(vehicle);
            reach(slot + 1);
            hold(slot, arena.add(name, 0, name.length), lastTick, sealed);
            noteStray(vehicle, strayTick);
        }
    }

    /** Frees the names that have expired, and adds the slots of the others to the set. */
    void sweep(BitSet used) {
        forgetExpiredStrays();
        long neededBytes = 0;
        for (int slot = 0; slot < holders.length; slot++) {
            if (isHeld(slot)) {
                used.set(slot);
                neededBytes += NameArena.bytesFor(arena.length(holders[slot]));
            } else {
                holders[slot] = NONE;
            }
        }
        if (isEmpty() && spanNames.isEmpty()) {
            resize(0);
        } else if (holders.length > 2 * used.length()) {
            resize(used.length());
            spanNames.replaceAll((_, ofSpan) -> Arrays.copyOf(ofSpan, holders.length));
        }
        if (arena.usedBytes() > neededBytes + neededBytes / 4) {
            compact();
        }
    }

    private void compact() {
        NameArena old = arena;
        int[] oldHolders = holders.clone();
        arena = new NameArena();
        for (int slot = 0; slot < holders.length; slot++) {
            holders[slot] = holders[slot] == NONE ? NONE : arena.add(old, holders[slot]);
        }
        for (int[] ofSpan : spanNames.values()) {
            for (int slot = 0; slot < ofSpan.length; slot++) {
                if (ofSpan[slot] != NONE) {
                    ofSpan[slot] = ofSpan[slot] == oldHolders[slot] ? holders[slot] : arena.add(old, ofSpan[slot]);
                }
            }
        }
    }

    private void forgetExpiredStrays() {
        if (strayTicks.values().removeIf((long tick) -> tick < retainedFrom)) {
            strayTicks.trim();
        }
    }

    private void reach(int slotLimit) {
        if (holders.length < slotLimit) {
            resize(slotLimit + slotLimit / 8);
        }
    }

    private void resize(int slots) {
        holders = Arrays.copyOf(holders, slots);
        lastTicks = Arrays.copyOf(lastTicks, slots);
        sealedBefore = Arrays.copyOf(sealedBefore, slots);
    }

    /** Within a page. */
    long heapBytes() {
        return arena.usedBytes() + (long) BYTES_A_SLOT * holders.length + (long) MAP_ENTRY_BYTES * strayTicks.size();
    }
}
