package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The vector twin of {@link LandmarkTable}, for vectors that hold half a record or less. */
class VectorLandmarks implements Landmarks {
    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() >= LANDMARKS ? IntVector.SPECIES_256 : IntVector.SPECIES_PREFERRED;

    private static final Class<? extends IntVector> EXACT = VectorClasses.of(INTS);

    final Table records;
    final LandmarkTable scalar;

    VectorLandmarks(MemorySegment records) {
        this.records = new Table(records);
        scalar = new LandmarkTable(records);
    }

    /** The twin that suits this machine. */
    static Landmarks of(MemorySegment records) {
        return IntVector.SPECIES_PREFERRED.length() > LANDMARKS
                ? new VectorRecordLandmarks(records)
                : new VectorLandmarks(records);
    }

    @Override
    public int greatest() {
        return scalar.greatest();
    }

    @Override
    public void read(long[] points, int count, int shift, int[] readings) {
        for (int i = 0; i < count; i++) {
            int offset = Math.min(Point.offset(points[i]), LandmarkTable.CAP);
            for (int landmark = 0; landmark < LANDMARKS; landmark += INTS.length()) {
                long address = recordOf(points[i]) + (long) landmark * Integer.BYTES;
                IntVector viaFrom =
                        EXACT.cast(IntVector.fromMemorySegment(INTS, Table.MEMORY, address, ByteOrder.nativeOrder()));
                IntVector viaTo = EXACT.cast(IntVector.fromMemorySegment(
                        INTS, Table.MEMORY, address + LandmarkTable.HALF, ByteOrder.nativeOrder()));
                IntVector least = EXACT.cast(EXACT.cast(viaFrom.add(offset)).min(EXACT.cast(viaTo.sub(offset))));
                EXACT.cast(least.lanewise(VectorOperators.ASHR, shift)).intoArray(readings, i * LANDMARKS + landmark);
            }
        }
        records.keep();
    }

    @Override
    public void addTo(
            long[] points, int from, int count, int shift, int sign, int[] sums, int first, int lane, int stride) {
        int factor = sign << (lane % 2 * Short.SIZE);
        int half = 0xFFFF << (lane % 2 * Short.SIZE);
        for (int i = 0, sum = first + lane / 2 * LANDMARKS; i < count; i++, sum += stride) {
            long point = points[from + i];
            int offset = Math.min(Point.offset(point), LandmarkTable.CAP);
            for (int landmark = 0; landmark < LANDMARKS; landmark += INTS.length()) {
                long address = recordOf(point) + (long) landmark * Integer.BYTES;
                IntVector viaFrom =
                        EXACT.cast(IntVector.fromMemorySegment(INTS, Table.MEMORY, address, ByteOrder.nativeOrder()));
                IntVector viaTo = EXACT.cast(IntVector.fromMemorySegment(
                        INTS, Table.MEMORY, address + LandmarkTable.HALF, ByteOrder.nativeOrder()));
                IntVector before = EXACT.cast(IntVector.fromArray(INTS, sums, sum + landmark));
                IntVector raised = EXACT.cast(EXACT.cast(viaFrom.add(offset)).min(EXACT.cast(viaTo.sub(offset))));
                raised = EXACT.cast(
                        EXACT.cast(raised.lanewise(VectorOperators.ASHR, shift)).mul(factor));
                raised = EXACT.cast(EXACT.cast(raised.add(before)).and(half));
                EXACT.cast(raised.or(EXACT.cast(before.and(~half)))).intoArray(sums, sum + landmark);
            }
        }
        records.keep();
    }

    final long recordOf(long point) {
        return records.address(Point.edge(point) * LandmarkTable.RECORD, (int) LandmarkTable.RECORD);
    }

    @Override
    public int touch(long point) {
        return scalar.touch(point);
    }
}
