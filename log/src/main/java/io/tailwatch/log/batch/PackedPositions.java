package io.tailwatch.log.batch;

import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.VehicleNamesCodec;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Stamp;
import io.tailwatch.roads.Point;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Positions of one tick as they travel and as the log stores them. It is a view of {@code length} bytes of the message
 * or entry that brought it.
 *
 * <p>Vehicles, edges and offsets are a {@link BitColumn} each. Rising vehicle ids are stored as gaps. The city takes 7
 * bytes a position, or 12 with 63-bit ids, and nothing takes more than 125 bits, so the largest request takes under 1 MiB.
 *
 * <p>A batch with names is a 4, a block with the same batch without them, and then its {@link VehicleNamesCodec names}.
 *
 * <p>A batch with {@link Stamp stamps} is a 5, or a 6 if any names no tick. Then come a block with the same batch without them, the
 * least stamp less one, and a column of each one's excess over that, with 0 for none.
 */
public record PackedPositions(long tick, int count, byte[] source, int from, int length) {
    public static final int MAX_COUNT = 65_536;

    private static final byte NAMED = 4;
    private static final byte STAMPED = 5;
    private static final byte STAMPED_FOR_ANY_TICK = 6;

    public static PackedPositions pack(long tick, long[] vehicles, long[] points, int count, VehicleNames names) {
        PackedPositions packed = pack(tick, vehicles, points, count);
        return names.isEmpty()
                ? packed
                : packed.followedBy(names.bytes() + 2 * count, out -> VehicleNamesCodec.write(names, out));
    }

    /** Packs the first {@code count} positions, of which there is at least one. */
    public static PackedPositions pack(long tick, long[] vehicles, long[] points, int count) {
        Workspace space = Workspace.ofThisThread(count);
        ByteWriter out = space.writer();
        long[] values = space.values;
        boolean rising = true;
        values[0] = 0;
        for (int i = 1; i < count && rising; i++) {
            values[i] = vehicles[i] - vehicles[i - 1];
            rising = values[i] >= 0;
        }
        out.unsigned(rising ? 1 : 0);
        if (rising) {
            out.unsigned(vehicles[0]);
        }
        BitColumn.write(out, rising ? values : vehicles, count, space.bytes);
        packPoints(out, points, count);
        return new PackedPositions(tick, count, out.array(), 0, out.size()).copy();
    }

    static void packPoints(ByteWriter out, long[] points, int count) {
        Workspace space = Workspace.ofThisThread(count);
        long[] values = space.values;
        for (int i = 0; i < count; i++) {
            values[i] = Point.edge(points[i]);
        }
        BitColumn.write(out, values, count, space.bytes);
        for (int i = 0; i < count; i++) {
            values[i] = Point.offset(points[i]);
        }
        BitColumn.write(out, values, count, space.bytes);
    }

    /** The same positions with names, in any form. */
    PackedPositions followedBy(int expectedBytes, Consumer<ByteWriter> names) {
        return wrapped(NAMED, expectedBytes, names);
    }

    private PackedPositions wrapped(byte form, int expectedBytes, Consumer<ByteWriter> rest) {
        ByteWriter out = new ByteWriter(length + expectedBytes + 32)
                .unsigned(form)
                .unsigned(length)
                .raw(source, from, length);
        rest.accept(out);
        return new PackedPositions(tick, count, out.array(), 0, out.size());
    }

    /** The same positions, in any form, with the first {@code count} of these. */
    public PackedPositions withStamps(long[] stamps) {
        if (stamps.length == 0) {
            return this;
        }
        long base = Arrays.stream(stamps, 0, count)
                        .filter(stamp -> stamp != Stamp.NONE)
                        .min()
                        .orElse(1)
                - 1;
        Workspace space = Workspace.ofThisThread(count);
        for (int i = 0; i < count; i++) {
            space.values[i] = stamps[i] == Stamp.NONE ? 0 : stamps[i] - base;
        }
        return wrapped(
                Arrays.stream(stamps, 0, count).anyMatch(Stamp::namesNoTick) ? STAMPED_FOR_ANY_TICK : STAMPED,
                2 * count,
                out -> BitColumn.write(out.unsigned(base), space.values, count, space.bytes));
    }

    public boolean hasStamps() {
        return source[from] == STAMPED || mayBeInAnotherTick();
    }

    /** Whether any of its fixes came without a tick. */
    public boolean mayBeInAnotherTick() {
        return source[from] == STAMPED_FOR_ANY_TICK;
    }

    public long[] stamps() {
        if (!hasStamps()) {
            return Stamp.NO_STAMPS;
        }
        ByteReader in = inner().after();
        long base = in.unsigned();
        long[] stamps = new long[count];
        BitColumn.read(in, stamps, 0, count);
        Arrays.setAll(stamps, i -> stamps[i] == 0 ? Stamp.NONE : stamps[i] + base);
        return stamps;
    }

    /** End to end. */
    public static long[] stampsOf(List<PackedPositions> batches) {
        if (batches.stream().noneMatch(PackedPositions::hasStamps)) {
            return Stamp.NO_STAMPS;
        }
        long[] all = new long[countOf(batches)];
        int to = 0;
        for (PackedPositions batch : batches) {
            long[] own = batch.stamps();
            System.arraycopy(own, 0, all, to, own.length);
            to += batch.count;
        }
        return all;
    }

    private PackedPositions withoutStamps() {
        return hasStamps() ? inner() : this;
    }

    public boolean hasNames() {
        return source[withoutStamps().from] == NAMED;
    }

    /** Without names and stamps. */
    public PackedPositions bare() {
        return hasNames() ? withoutStamps().inner() : withoutStamps();
    }

    private PackedPositions inner() {
        var in = new ByteReader(source, from + 1);
        int innerLength = in.unsignedInt();
        return new PackedPositions(tick, count, source, in.skip(innerLength), innerLength);
    }

    /** What the names add to its length. */
    public int nameBytes() {
        return withoutStamps().length - bare().length;
    }

    /** A view, like this batch. */
    public VehicleNames names() {
        return hasNames() ? VehicleNamesCodec.read(atNames()) : VehicleNames.NONE;
    }

    ByteReader atNames() {
        return bare().after();
    }

    private ByteReader after() {
        return new ByteReader(source, from + length);
    }

    /** End to end. */
    public static VehicleNames namesOf(List<PackedPositions> batches) {
        var all = new VehicleNames.Builder(
                0, batches.stream().mapToInt(PackedPositions::nameBytes).sum());
        int to = 0;
        for (PackedPositions batch : batches) {
            VehicleNames own = batch.names();
            for (int i = 0; i < batch.count && !own.isEmpty(); i++) {
                all.set(to + i, own, i);
            }
            to += batch.count;
        }
        return all.build();
    }

    public static int countOf(List<PackedPositions> batches) {
        return batches.stream().mapToInt(PackedPositions::count).sum();
    }

    /** Reads to the array's end. */
    public static List<PackedPositions> readAll(ByteReader in) {
        var batches = new ArrayList<PackedPositions>();
        while (in.hasMore()) {
            long tick = in.signed();
            int count = in.unsignedInt();
            int length = in.unsignedInt();
            batches.add(new PackedPositions(tick, count, in.array(), in.skip(length), length));
        }
        return batches;
    }

    /** The header and then the batches, each copied once. */
    static byte[] writeAll(ByteWriter header, List<PackedPositions> batches) {
        var out = ByteWriter.ofSize(header.size()
                + batches.stream().mapToInt(PackedPositions::bytes).sum());
        out.raw(header.array(), 0, header.size());
        batches.forEach(batch -> batch.write(out));
        return out.toArray();
    }

    public void write(ByteWriter out) {
        out.signed(tick).unsigned(count).unsigned(length).raw(source, from, length);
    }

    /** What {@link #write} adds. */
    public int bytes() {
        return ByteWriter.signedBytes(tick)
                + ByteWriter.unsignedBytes(count)
                + ByteWriter.unsignedBytes(length)
                + length;
    }

    /** The same in an array of its own. */
    public PackedPositions copy() {
        return new PackedPositions(tick, count, Arrays.copyOfRange(source, from, from + length), 0, length);
    }

    /** Stores the positions in the table and gives their outcomes. */
    public Outcomes storeIn(PositionTable table) {
        Workspace space = Workspace.ofThisThread(count);
        unpack(space.vehicles, space.points, 0);
        table.store(tick, space.vehicles, space.points, count, names(), stamps(), space.bytes);
        return Outcomes.decided(space.bytes, count);
    }

    /** End to end. */
    public static void unpackAll(List<PackedPositions> batches, long[] vehicles, long[] points) {
        int to = 0;
        for (PackedPositions batch : batches) {
            batch.unpack(vehicles, points, to);
            to += batch.count;
        }
    }

    /** Fills the arrays from index {@code to} on. */
    void unpack(long[] vehicles, long[] points, int to) {
        var in = new ByteReader(source, bare().from);
        boolean rising = in.unsigned() == 1;
        long first = rising ? in.unsigned() : 0;
        BitColumn.read(in, vehicles, to, count);
        if (rising) {
            BitColumn.addUp(first, vehicles, to, count);
        }
        unpackPoints(in, points, to);
    }

    void unpackPoints(ByteReader in, long[] points, int to) {
        long[] edges = Workspace.ofThisThread(count).values;
        BitColumn.read(in, edges, 0, count);
        BitColumn.read(in, points, to, count);
        for (int i = 0; i < count; i++) {
            points[to + i] |= edges[i] << Integer.SIZE;
        }
    }
}
