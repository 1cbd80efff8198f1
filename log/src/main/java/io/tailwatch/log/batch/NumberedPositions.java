package io.tailwatch.log.batch;

import io.tailwatch.model.VehicleNames;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.VehicleNamesCodec;
import io.tailwatch.paths.store.LoggedNames;
import io.tailwatch.paths.store.NumberedVehicles;
import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.paths.store.Stamp;
import java.util.Arrays;
import java.util.List;

/**
 * One tick's batches as the single one that a leader puts in the log. An id is two thirds of a position's bytes, and
 * looking it up is most of a replica's work, so the leader alone does that, and writes {@link NumberedVehicles}. In order,
 * the numbers take a byte each.
 *
 * <pre>
 * 3, where the plain form has 0 or 1
 * the numbers given, and their digest
 * a column of the gaps between numbers; form 2 had the numbers, in any order
 * a count of ids, and their column unless it is 0
 * the columns of edges and offsets, as in the plain form
 * </pre>
 *
 * <p>Names follow as in the plain form, but without those that the span has had, and then comes the column that flags those.
 * See {@link LoggedNames}. Stamps are as in the plain form.
 *
 * @param origins for each of its positions, where that was in the batches laid end to end
 */
@SuppressWarnings("ArrayRecordComponent")
public record NumberedPositions(PackedPositions batch, int[] origins) {
    private static final byte UNSORTED = 2;
    private static final byte SORTED = 3;

    /** The batch is plain if the table gives no numbers for the tick. The sort is stable, so the first position still wins. */
    public static NumberedPositions of(List<PackedPositions> batches, PositionTable table) {
        NumberedPositions numbered = withoutStamps(batches, table);
        long[] stamps = Stamp.select(PackedPositions.stampsOf(batches), numbered.origins);
        return new NumberedPositions(numbered.batch.withStamps(stamps), numbered.origins);
    }

    private static NumberedPositions withoutStamps(List<PackedPositions> batches, PositionTable table) {
        long tick = batches.getFirst().tick();
        int count = PackedPositions.countOf(batches);
        Workspace space = Workspace.ofThisThread(count);
        int[] origins = new int[count];
        PackedPositions.unpackAll(batches, space.vehicles, space.points);
        NumberedVehicles vehicles = table.number(tick, space.vehicles, count, space.numbers);
        if (vehicles == null) {
            Arrays.setAll(origins, i -> i);
            return new NumberedPositions(
                    PackedPositions.pack(tick, space.vehicles, space.points, count, PackedPositions.namesOf(batches)),
                    origins);
        }
        LoggedNames names = shortenNames(batches, table, space);
        NumberSort.toGaps(space.numbers, count, vehicles.given(), space.values, origins);
        ByteWriter out = space.writer();
        out.unsigned(SORTED).unsigned(vehicles.given()).unsigned(vehicles.digest());
        BitColumn.write(out, space.numbers, count, space.bytes);
        out.unsigned(vehicles.idCount());
        if (vehicles.idCount() > 0) {
            BitColumn.write(out, vehicles.ids(), vehicles.idCount(), space.bytes);
        }
        gather(space.points, origins, space.numbers);
        PackedPositions.packPoints(out, space.numbers, count);
        var numbered = new PackedPositions(tick, count, out.array(), 0, out.size());
        if (names.isEmpty()) {
            return new NumberedPositions(numbered.copy(), origins);
        }
        VehicleNames written = names.written().select(origins);
        gather(names.hasSpanName(), origins, space.numbers);
        return new NumberedPositions(
                numbered.followedBy(
                        written.bytes() + count,
                        rest -> BitColumn.write(
                                VehicleNamesCodec.write(written, rest), space.numbers, count, space.bytes)),
                origins);
    }

    /** In the batches' order, like the workspace's numbers. */
    private static LoggedNames shortenNames(List<PackedPositions> batches, PositionTable table, Workspace space) {
        if (batches.stream().noneMatch(PackedPositions::hasNames)) {
            return LoggedNames.NONE;
        }
        long[] flags = space.flags();
        var written = new VehicleNames.Builder();
        int from = 0;
        for (PackedPositions batch : batches) {
            VehicleNames own = batch.names();
            table.findSpanNames(batch.tick(), own, batch.count(), space.numbers, flags, from);
            for (int i = 0; i < batch.count(); i++) {
                if (flags[from + i] == 0) {
                    written.set(from + i, own, i);
                }
            }
            from += batch.count();
        }
        return new LoggedNames(written.build(), flags);
    }

    private static void gather(long[] values, int[] origins, long[] into) {
        for (int i = 0; i < origins.length; i++) {
            into[i] = values[origins[i]];
        }
    }

    /** The outcomes of the positions in their first order, given those of the batch. */
    public Outcomes unsorted(Outcomes logged) {
        return logged.codes().length == 1 ? logged : logged.spread(origins, new byte[origins.length]);
    }

    /** Stores a batch of any form. */
    public static Outcomes store(PackedPositions batch, PositionTable table) {
        int from = batch.bare().from();
        byte form = batch.source()[from];
        if (form < UNSORTED) {
            return batch.storeIn(table);
        }
        int count = batch.count();
        Workspace space = Workspace.ofThisThread(count);
        var in = new ByteReader(batch.source(), from + 1);
        int given = in.unsignedInt();
        long digest = in.unsigned();
        BitColumn.read(in, space.numbers, 0, count);
        if (form == SORTED) {
            BitColumn.addUp(0, space.numbers, 0, count);
        }
        int idCount = in.unsignedInt();
        if (idCount > 0) {
            BitColumn.read(in, space.vehicles, 0, idCount);
        }
        batch.unpackPoints(in, space.points, 0);
        var vehicles = new NumberedVehicles(space.numbers, count, space.vehicles, idCount, given, digest);
        table.store(batch.tick(), vehicles, space.points, namesOf(batch, space), batch.stamps(), space.bytes);
        return Outcomes.decided(space.bytes, count);
    }

    private static LoggedNames namesOf(PackedPositions batch, Workspace space) {
        if (!batch.hasNames()) {
            return LoggedNames.NONE;
        }
        ByteReader in = batch.atNames();
        VehicleNames written = VehicleNamesCodec.read(in);
        BitColumn.read(in, space.flags(), 0, batch.count());
        return new LoggedNames(written, space.flags());
    }
}
