package io.tailwatch.paths;

import io.tailwatch.model.Outcome;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's saved positions: a column for each tick that has any, indexed by vehicle slot. Thread-safe. Sealed
 * columns never change, so a {@link PathServer} reads them without the lock and never holds up the writer.
 */
public final class PositionTable {
    /** Ticks that were asked for have been dropped. */
    public static final class ExpiredException extends RuntimeException {
        ExpiredException(String message) {
            super(message);
        }
    }

    /** Receives saved positions. */
    public interface PositionConsumer {
        void accept(long tick, long point);
    }

    /** How a position relates to those that are stored. */
    public enum Novelty {
        NEW_VEHICLE,
        NEXT_POSITION,
        REPEAT
    }

    private static final byte ACCEPTED = Outcome.ACCEPTED.code();

    /** Unused slots are looked for each time one in this many positions has gone, which spreads the search's cost. */
    private static final int SWEEP_EVERY = 16;

    /** Learning costs about as much as one tick's lookups without it, and a fleet changes little in this time. */
    private static final int LEARN_ORDER_EVERY = 8;

    private final Window window;
    private final TreeMap<Long, Column> columns = new TreeMap<>();
    private final VehicleSlots slots = new VehicleSlots();
    private final ArrayDeque<int[]> sparePages = new ArrayDeque<>();
    private final SaveOrder order = new SaveOrder();

    /** The tick after the sealed one as its first reader found it, so that all readers get the same. */
    private @Nullable Column draft;

    /** The first tick of each open {@link SealedTicks}. Columns and slots are not reused under a reader. */
    private final LongArrayList pinned = new LongArrayList();

    /** Every region asks for the same ticks, so the list of their columns is made once. */
    private Column[] lastRead = {};

    private long lastReadFrom;
    private int[] batchSlots = {};

    /** All valid points so far, ORed together: a new column leaves room for the widest edge among them. */
    private long pointBitsSeen;

    private long positionCount;
    private long droppedSinceSweep;
    private long columnBytes;
    private volatile long sealed = -1;
    private volatile long retainedFrom;

    public PositionTable(Window window) {
        this.window = window;
    }

    /**
     * Stores the first {@code count} positions, in order, and gives each an {@link Outcome} code. The first position
     * of a vehicle and tick wins, and repeating it is accepted until the tick expires. {@code Point.NONE} is invalid.
     */
    public synchronized void store(long tick, long[] vehicles, long[] points, int count, byte[] outcomes) {
        findSlots(vehicles, count);
        if (tick > sealed && tick >= retainedFrom) {
            storeOpen(tick, vehicles, points, count, outcomes);
            return;
        }
        Column column = columns.getOrDefault(tick, Column.EMPTY);
        for (int i = 0; i < count; i++) {
            if (vehicles[i] < 0 || points[i] < 0) {
                outcomes[i] = Outcome.INVALID.code();
            } else if (tick < retainedFrom) {
                outcomes[i] = Outcome.EXPIRED.code();
            } else {
                long stored = batchSlots[i] == VehicleSlots.ABSENT ? Point.NONE : column.point(batchSlots[i]);
                outcomes[i] = stored == Point.NONE ? Outcome.LATE.code() : repeat(stored, points[i]);
            }
        }
    }

    /** Closes every tick up to this one. */
    public synchronized void seal(long throughTick) {
        if (throughTick > sealed) {
            sealed = throughTick;
            draft = null;
            order.sealed(sealed);
        }
    }

    /** Expires every earlier tick. */
    public synchronized void dropBefore(long tick) {
        retainedFrom = Math.max(retainedFrom, tick);
        reclaim();
    }

    /** The last closed tick; -1 at first. */
    public long sealed() {
        return sealed;
    }

    /** The first tick that has not expired; 0 at first. */
    public long retainedFrom() {
        return retainedFrom;
    }

    /** The memory in use. */
    public synchronized long storedBytes() {
        return columnBytes + slots.bytes() + order.bytes();
    }

    /** The vehicles that have a slot: those with positions, and for a short while those whose last one expired. */
    public synchronized int vehicleCount() {
        return slots.size();
    }

    /** How many positions a tick has so far. */
    public synchronized int positionCount(long tick) {
        return columns.getOrDefault(tick, Column.EMPTY).size();
    }

    /** Whether each of the first {@code count} vehicles' positions would be a {@link Novelty#NEXT_POSITION}. */
    public synchronized boolean areNextPositions(long tick, long[] vehicles, int count) {
        findSlots(vehicles, count);
        Column column = columns.getOrDefault(tick, Column.EMPTY);
        for (int i = 0; i < count; i++) {
            if (batchSlots[i] == VehicleSlots.ABSENT || column.has(batchSlots[i])) {
                return false;
            }
        }
        return true;
    }

    /** The first tick from this one on that has a position, or may have: one that is still open, or has expired. */
    public synchronized long firstNotSilent(long from) {
        if (from < retainedFrom || from > sealed) {
            return from;
        }
        return columns.subMap(from, true, sealed, true).entrySet().stream()
                .filter(column -> column.getValue().size() > 0)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(sealed + 1);
    }

    /** What positions of these vehicles for this tick would be to the table. */
    public synchronized Novelty[] novelties(long tick, long[] vehicles) {
        findSlots(vehicles, vehicles.length);
        Column column = columns.getOrDefault(tick, Column.EMPTY);
        Novelty[] novelties = new Novelty[vehicles.length];
        for (int i = 0; i < vehicles.length; i++) {
            if (batchSlots[i] == VehicleSlots.ABSENT) {
                novelties[i] = Novelty.NEW_VEHICLE;
            } else {
                novelties[i] = column.has(batchSlots[i]) ? Novelty.REPEAT : Novelty.NEXT_POSITION;
            }
        }
        return novelties;
    }

    /** A vehicle's saved positions, sealed or not, from one tick through another, oldest first. */
    public synchronized void positions(long vehicle, long fromTick, long throughTick, PositionConsumer consumer) {
        int slot = slots.find(vehicle);
        long first = Math.max(fromTick, retainedFrom);
        if (slot == VehicleSlots.ABSENT || first > throughTick) {
            return;
        }
        columns.subMap(first, true, throughTick, true).forEach((tick, column) -> {
            long point = column.point(slot);
            if (point != Point.NONE) {
                consumer.accept(tick, point);
            }
        });
    }

    /** Opens everything that the paths of ticks {@code first..last} are made from. */
    synchronized SealedTicks read(long first, long last) {
        if (last > sealed) {
            throw new IllegalStateException("tick " + last + " is not sealed; the last sealed tick is " + sealed);
        }
        return open(first, last);
    }

    /** The same, but the last tick may be the one that {@link #canDraft}, and is then a draft. */
    synchronized SealedTicks readDraft(long first, long last) {
        if (!canDraft(last)) {
            return read(first, last);
        }
        if (draft == null) {
            draft = columns.getOrDefault(last, Column.EMPTY).copy();
        }
        return open(first, last - 1).withDraft(draft);
    }

    /** Whether this is the tick after the sealed one, and what is stored after a draft of it could be told apart. */
    public synchronized boolean canDraft(long tick) {
        return tick - 1 == sealed && (order.of(tick) != null || !columns.containsKey(tick));
    }

    /** The slots whose positions came after a draft. The caller must have the sealed tick open. */
    synchronized int[] savedAfter(Edition drafted) {
        IntArrayList stored = order.of(drafted.tick());
        if (stored == null || stored.size() < drafted.positions()) {
            throw new ExpiredException("the draft of tick " + drafted.tick() + " can no longer be amended");
        }
        return Arrays.copyOfRange(stored.elements(), drafted.positions(), stored.size());
    }

    private SealedTicks open(long first, long last) {
        long from = first - 2L * window.size() + 2;
        if (Math.max(from, 0) < retainedFrom) {
            throw new ExpiredException("the paths of tick " + first + " need positions from tick " + Math.max(from, 0)
                    + ", but ticks before " + retainedFrom + " have expired");
        }
        if (from != lastReadFrom || lastRead.length != last - from + 1) {
            Column[] byTick = new Column[Math.toIntExact(last - from + 1)];
            Arrays.fill(byTick, Column.EMPTY);
            columns.subMap(from, true, last, true).forEach((tick, column) -> byTick[(int) (tick - from)] = column);
            lastRead = byTick;
            lastReadFrom = from;
        }
        pinned.add(from);
        return new SealedTicks(window, from, lastRead, slots.vehicles(), slots.limit(), () -> unpin(from));
    }

    private void findSlots(long[] vehicles, int count) {
        if (batchSlots.length < count) {
            batchSlots = new int[count];
        }
        slots.findAll(vehicles, count, batchSlots);
    }

    private synchronized void unpin(long tick) {
        pinned.rem(tick);
    }

    private Column openColumn(long tick, long[] points, int count) {
        long bits = pointBitsSeen;
        for (int i = 0; i < count; i++) {
            bits |= points[i] & ~(points[i] >> 63);
        }
        pointBitsSeen = bits;
        return columns.computeIfAbsent(tick, _ -> {
            order.open(tick, sealed);
            learnOrderBefore(tick);
            return new Column(Integer.SIZE - Integer.numberOfLeadingZeros(Point.edge(pointBitsSeen)));
        });
    }

    /** Done as a tick starts, when nothing is waiting for a seal. */
    private void learnOrderBefore(long tick) {
        long whole = tick - 2;
        IntArrayList stored = order.of(whole);
        // The slots of an expired tick may have been freed.
        if (stored != null && whole >= retainedFrom && tick % LEARN_ORDER_EVERY == 0) {
            slots.expect(stored);
        }
    }

    private void storeOpen(long tick, long[] vehicles, long[] points, int count, byte[] outcomes) {
        Column column = openColumn(tick, points, count);
        IntArrayList stored = order.of(tick);
        columnBytes -= column.bytes();
        positionCount -= column.size();
        for (int i = 0; i < count; i++) {
            if ((vehicles[i] | points[i]) < 0) {
                outcomes[i] = Outcome.INVALID.code();
                continue;
            }
            int slot = batchSlots[i] == VehicleSlots.ABSENT ? slots.findOrAdd(vehicles[i]) : batchSlots[i];
            boolean claimed = column.claim(slot, points[i], sparePages);
            outcomes[i] = claimed ? ACCEPTED : repeat(column.point(slot), points[i]);
            if (claimed && stored != null) {
                stored.add(slot);
            }
        }
        columnBytes += column.bytes();
        positionCount += column.size();
    }

    private static byte repeat(long stored, long offered) {
        return stored == offered ? ACCEPTED : Outcome.CONFLICT.code();
    }

    /** Frees what has expired and has no reader. The rest waits for the next call. */
    private void reclaim() {
        long keepFrom = Math.min(retainedFrom, pinned.longStream().min().orElse(Long.MAX_VALUE));
        int maxSpares = 2 * Math.ceilDiv(slots.limit(), Column.PAGE_SLOTS);
        Map<Long, Column> expired = columns.headMap(keepFrom);
        for (Column column : expired.values()) {
            columnBytes -= column.bytes();
            positionCount -= column.size();
            droppedSinceSweep += column.size();
            column.recycle(sparePages, maxSpares);
        }
        expired.clear();
        if (lastReadFrom < keepFrom) {
            lastRead = new Column[0];
        }
        if (droppedSinceSweep * SWEEP_EVERY > positionCount) {
            BitSet used = new BitSet(slots.limit());
            columns.values().forEach(column -> column.addSlotsTo(used));
            slots.keepOnly(used);
            droppedSinceSweep = 0;
        }
    }
}
