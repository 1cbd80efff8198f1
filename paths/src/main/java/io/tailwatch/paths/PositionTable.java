package io.tailwatch.paths;

import io.tailwatch.model.Outcome;
import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's saved positions: an {@link OpenTick} for each tick that still takes them, and a {@link Column} for each
 * sealed one that has any. Thread-safe. Columns never change, so a {@link PathServer} reads them without the lock and
 * never holds up the writer, and they can leave the heap.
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

    /** Receives some of one tick's positions. */
    public interface BatchConsumer {
        void accept(long[] vehicles, long[] points);
    }

    /** How a position relates to those that are stored. */
    public enum Novelty {
        NEW_VEHICLE,
        NEXT_POSITION,
        REPEAT
    }

    private static final byte ACCEPTED = Outcome.ACCEPTED.code();

    private final Window window;
    private final Scratch scratch;
    private final VehicleSlots slots = new VehicleSlots();
    private final OpenTick.Spares spares = new OpenTick.Spares();
    private final TreeMap<Long, OpenTick> open = new TreeMap<>();
    private final Columns columns = new Columns();
    private final TreeMap<Long, Numbering> numberings = new TreeMap<>();

    /** The first tick of each open {@link SealedTicks}. Columns and slots are not reused under a reader. */
    private final LongArrayList pinned = new LongArrayList();

    private int[] batchSlots = {};
    private boolean closed;

    private volatile long sealed = -1;
    private volatile long offloadedThrough = -1;
    private volatile long retainedFrom;
    private volatile int vehicleCount;

    /** A table that stays on the heap. */
    public PositionTable(Window window) {
        this(window, Scratch.NONE);
    }

    public PositionTable(Window window, Scratch scratch) {
        this.window = window;
        this.scratch = scratch;
    }

    /**
     * Stores the first {@code count} positions, in order, and gives each an {@link Outcome} code. The first position
     * of a vehicle and tick wins, and repeating it is accepted until the tick expires. {@code Point.NONE} is invalid.
     */
    public void store(long tick, long[] vehicles, long[] points, int count, byte[] outcomes) {
        int[] found;
        SealedTicks ticks;
        synchronized (this) {
            if (closed || tick < retainedFrom) {
                byte gone = (closed ? Outcome.UNAVAILABLE : Outcome.EXPIRED).code();
                for (int i = 0; i < count; i++) {
                    outcomes[i] = (vehicles[i] | points[i]) < 0 ? Outcome.INVALID.code() : gone;
                }
                return;
            }
            findSlots(vehicles, count);
            if (tick > sealed) {
                for (int i = 0; i < count; i++) {
                    if (batchSlots[i] == VehicleSlots.ABSENT && (vehicles[i] | points[i]) >= 0) {
                        batchSlots[i] = slots.findOrAdd(vehicles[i]);
                    }
                }
                storeOpen(tick, points, count, outcomes);
                return;
            }
            found = Arrays.copyOf(batchSlots, count);
            ticks = pin(tick, tick);
        }
        // Without the lock, since an old column may have to come from the disk.
        try (ticks) {
            Column column = ticks.column(tick);
            for (int i = 0; i < count; i++) {
                long stored = found[i] == VehicleSlots.ABSENT ? Point.NONE : column.point(found[i]);
                byte valid = stored == Point.NONE ? Outcome.LATE.code() : repeat(stored, points[i]);
                outcomes[i] = (vehicles[i] | points[i]) < 0 ? Outcome.INVALID.code() : valid;
            }
        }
    }

    /**
     * The first {@code count} vehicles of a batch as a leader should log them, in the given arrays. Null, with nothing
     * changed, unless the tick is open and closes soon.
     */
    public synchronized @Nullable NumberedVehicles number(long tick, long[] vehicles, int count, long[] numbers) {
        if (closed || !TickSpans.isSoonAfter(sealed, tick)) {
            return null;
        }
        findSlots(vehicles, count);
        return numberingOf(tick).shorten(vehicles, batchSlots, count, numbers);
    }

    /**
     * Stores a numbered batch, in its place in the log. If a seal has overtaken it, nothing is stored or told: its
     * numbers may be forgotten, and sending it again gives the outcomes.
     */
    public synchronized void store(long tick, NumberedVehicles vehicles, long[] points, byte[] outcomes) {
        int count = vehicles.count();
        Arrays.fill(
                outcomes, 0, count, (closed || tick >= retainedFrom ? Outcome.UNAVAILABLE : Outcome.EXPIRED).code());
        // A restored table replays only parts of the spans that have wholly expired. In the span where expiry ends, the
        // expired ticks still give numbers.
        if (closed || tick <= sealed || tick < TickSpans.startOf(retainedFrom)) {
            return;
        }
        makeRoomForBatch(count);
        numberingOf(tick).resolve(vehicles, slots, batchSlots);
        if (tick >= retainedFrom) {
            storeOpen(tick, points, count, outcomes);
        }
    }

    /** Closes every tick up to this one. */
    public synchronized void seal(long throughTick) {
        if (throughTick <= sealed) {
            return;
        }
        Map<Long, OpenTick> closing = open.headMap(throughTick, true);
        closing.forEach((tick, positions) -> columns.add(tick, positions.pack(), positions));
        release(closing);
        spares.trim(slots.size());
        numberings.headMap(TickSpans.startOf(throughTick + 1)).clear();
        sealed = throughTick;
        vehicleCount = slots.size();
    }

    /** Moves newly sealed ticks into the scratch, and holds no lock while it writes. If that fails, close the table. */
    public void offload() {
        if (offloadedThrough == sealed) {
            return;
        }
        for (var column : takeUnmoved()) {
            Column moved = column.getValue().movedTo(scratch);
            synchronized (this) {
                columns.replace(column.getKey(), moved);
            }
        }
    }

    /** Expires every earlier tick. */
    public synchronized void dropBefore(long tick) {
        retainedFrom = Math.max(retainedFrom, tick);
        reclaim();
    }

    /** Expires everything, and gives the scratch back as soon as no reader is left. */
    public synchronized void close() {
        closed = true;
        dropBefore(Long.MAX_VALUE);
    }

    /** The last closed tick; -1 at first. */
    public long sealed() {
        return sealed;
    }

    /** The first tick that has not expired; 0 at first. */
    public long retainedFrom() {
        return retainedFrom;
    }

    /** The vehicles with positions, and for up to 16 ticks those whose last one has expired. Takes no lock. */
    public int vehicleCount() {
        return vehicleCount;
    }

    /** How many positions a tick has so far. */
    public synchronized int positionCount(long tick) {
        OpenTick positions = open.get(tick);
        return positions == null ? columns.of(tick).size() : positions.size();
    }

    /** What positions of these vehicles for this open tick would be to the table. */
    public synchronized Novelty[] novelties(long tick, long[] vehicles) {
        findSlots(vehicles, vehicles.length);
        OpenTick positions = open.get(tick);
        Novelty[] novelties = new Novelty[vehicles.length];
        Arrays.setAll(novelties, i -> novelty(batchSlots[i], positions));
        return novelties;
    }

    private static Novelty novelty(int slot, @Nullable OpenTick positions) {
        if (slot == VehicleSlots.ABSENT) {
            return Novelty.NEW_VEHICLE;
        }
        return positions != null && positions.has(slot) ? Novelty.REPEAT : Novelty.NEXT_POSITION;
    }

    /** The first tick from this one on that has a position, or may have: one that is still open, or has expired. */
    public synchronized long firstNotSilent(long from) {
        if (from < retainedFrom || from > sealed) {
            return from;
        }
        return Objects.requireNonNullElse(columns.from(from).ceilingKey(from), sealed + 1);
    }

    /** A vehicle's saved positions, sealed or not, from one tick through another, oldest first. */
    public void positions(long vehicle, long fromTick, long throughTick, PositionConsumer consumer) {
        int slot;
        long first;
        List<Map.Entry<Long, Column>> sealedTicks;
        var openPoints = new TreeMap<Long, Long>();
        synchronized (this) {
            slot = slots.find(vehicle);
            first = Math.max(fromTick, retainedFrom);
            if (slot == VehicleSlots.ABSENT || first > throughTick) {
                return;
            }
            sealedTicks = columns.copyFrom(first);
            open.subMap(first, true, throughTick, true).forEach((tick, positions) -> {
                if (positions.has(slot)) {
                    openPoints.put(tick, positions.point(slot));
                }
            });
            pinned.add(first);
        }
        // Without the lock, since a column may have to come from the disk.
        try {
            for (var column : sealedTicks) {
                long point = column.getKey() <= throughTick ? column.getValue().point(slot) : Point.NONE;
                if (point != Point.NONE) {
                    consumer.accept(column.getKey(), point);
                }
            }
        } finally {
            unpin(first);
        }
        openPoints.forEach(consumer::accept);
    }

    /** Gives all of a sealed tick's positions, in batches of at most that many, in an order of this replica's own. */
    public void export(long tick, int batchSize, BatchConsumer consumer) {
        try (SealedTicks ticks = pin(tick, tick)) {
            int[] reporting = SealedTicks.toArray(ticks.reporting(tick, tick));
            Column column = ticks.column(tick);
            for (int from = 0; from < reporting.length; from += batchSize) {
                int[] batch = Arrays.copyOfRange(reporting, from, Math.min(reporting.length, from + batchSize));
                consumer.accept(
                        ticks.vehicles(batch),
                        Arrays.stream(batch).mapToLong(column::point).toArray());
            }
        }
    }

    /** Opens everything that the paths of ticks {@code first..last} are made from. */
    SealedTicks read(long first, long last) {
        return pin(first - 2L * window.size() + 2, last);
    }

    private synchronized SealedTicks pin(long from, long last) {
        if (last > sealed) {
            throw new IllegalStateException("tick " + last + " is not sealed; the last sealed tick is " + sealed);
        }
        if (Math.max(from, 0) < retainedFrom) {
            throw new ExpiredException("reading tick " + last + " needs positions from tick " + Math.max(from, 0)
                    + ", but ticks before " + retainedFrom + " have expired");
        }
        Column[] run = columns.run(from, last);
        pinned.add(from);
        return new SealedTicks(window, from, run, slots.vehicles(), slots.limit(), () -> unpin(from));
    }

    private Numbering numberingOf(long tick) {
        return numberings.computeIfAbsent(TickSpans.startOf(tick), _ -> new Numbering(slots.limit()));
    }

    private void findSlots(long[] vehicles, int count) {
        makeRoomForBatch(count);
        slots.findAll(vehicles, count, batchSlots);
    }

    private void makeRoomForBatch(int count) {
        if (batchSlots.length < count) {
            batchSlots = new int[count];
        }
    }

    /** The batch's slots must have been found. A position whose slot is absent is invalid. */
    private void storeOpen(long tick, long[] points, int count, byte[] outcomes) {
        OpenTick positions = open.computeIfAbsent(tick, _ -> new OpenTick(spares));
        Arrays.fill(outcomes, 0, count, ACCEPTED);

        for (int i = 0; (i = positions.claim(batchSlots, points, i, count)) < count; i++) {
            int slot = batchSlots[i];
            outcomes[i] = (slot | points[i]) < 0 ? Outcome.INVALID.code() : repeat(positions.point(slot), points[i]);
        }
        vehicleCount = slots.size();
    }

    private static byte repeat(long stored, long offered) {
        return stored == offered ? ACCEPTED : Outcome.CONFLICT.code();
    }

    private synchronized List<Map.Entry<Long, Column>> takeUnmoved() {
        var unmoved = columns.copyFrom(offloadedThrough + 1);
        offloadedThrough = sealed;
        return unmoved;
    }

    private synchronized void unpin(long tick) {
        pinned.rem(tick);
        if (closed) {
            reclaim();
        }
    }

    /** Frees what has expired and has no reader. The rest waits for the next call. */
    private void reclaim() {
        long keepFrom = Math.min(retainedFrom, pinned.longStream().min().orElse(Long.MAX_VALUE));
        Map<Long, OpenTick> neverSealed = open.headMap(keepFrom);
        if (columns.dropBefore(keepFrom) || !neverSealed.isEmpty()) {
            release(neverSealed);
            BitSet used = new BitSet(slots.limit());
            columns.addSlotsTo(used);
            open.values().forEach(positions -> positions.addSlotsTo(used));
            numberings.values().forEach(numbering -> numbering.addSlotsTo(used));
            slots.keepOnly(used);
        }
        vehicleCount = slots.size();
    }

    private static void release(Map<Long, OpenTick> ticks) {
        ticks.values().forEach(OpenTick::release);
        ticks.clear();
    }
}
