package io.tailwatch.log;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.NumberedVehicles;
import io.tailwatch.paths.PositionTable;

/**
 * The form of {@link PackedPositions} that a leader puts in the log. An id is two thirds of a position's bytes, and
 * looking it up is most of a replica's work, so the leader alone does that, and writes {@link NumberedVehicles}.
 *
 * <pre>
 * 2, where the plain form has 0 or 1
 * the numbers given, and their digest
 * a column of numbers
 * a count of ids, and their column unless it is 0
 * the columns of edges and offsets, as in the plain form
 * </pre>
 */
final class NumberedPositions {
    private static final byte FORM = 2;

    private NumberedPositions() {}

    /** The same positions in this form, or as they are if the table gives no numbers for their tick. */
    static PackedPositions shorten(PackedPositions plain, PositionTable table) {
        Workspace space = Workspace.ofThisThread(plain.count());
        int pointsFrom = plain.unpackVehicles(space.vehicles).skip(0);
        NumberedVehicles vehicles = table.number(plain.tick(), space.vehicles, plain.count(), space.values);
        if (vehicles == null) {
            return plain;
        }
        int pointBytes = plain.from() + plain.length() - pointsFrom;
        var out = new ByteWriter(64 + 3 * plain.count() + Long.BYTES * vehicles.idCount() + pointBytes);
        out.unsigned(FORM).unsigned(vehicles.given()).unsigned(vehicles.digest());
        BitColumn.write(out, vehicles.numbers(), plain.count(), space.bytes);
        out.unsigned(vehicles.idCount());
        if (vehicles.idCount() > 0) {
            BitColumn.write(out, vehicles.ids(), vehicles.idCount(), space.bytes);
        }
        out.raw(plain.source(), pointsFrom, pointBytes);
        return new PackedPositions(plain.tick(), plain.count(), out.array(), 0, out.size());
    }

    /** Stores a batch of either form. */
    static Outcomes store(PackedPositions batch, PositionTable table) {
        if (batch.source()[batch.from()] != FORM) {
            return batch.storeIn(table);
        }
        int count = batch.count();
        Workspace space = Workspace.ofThisThread(count);
        var in = new ByteReader(batch.source(), batch.from() + 1);
        int given = in.unsignedInt();
        long digest = in.unsigned();
        BitColumn.read(in, space.numbers, count);
        int idCount = in.unsignedInt();
        if (idCount > 0) {
            BitColumn.read(in, space.vehicles, idCount);
        }
        batch.unpackPoints(in, space.points);
        var vehicles = new NumberedVehicles(space.numbers, count, space.vehicles, idCount, given, digest);
        table.store(batch.tick(), vehicles, space.points, space.bytes);
        return Outcomes.decided(space.bytes, count);
    }
}
