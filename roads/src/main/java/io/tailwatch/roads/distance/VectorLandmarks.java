package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The vector twin of {@link LandmarkTable}. */
final class VectorLandmarks implements Landmarks {
    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() >= LANDMARKS ? IntVector.SPECIES_256 : IntVector.SPECIES_PREFERRED;

    private static final Class<? extends IntVector> EXACT = VectorClasses.of(INTS);

    private final Table records;
    private final LandmarkTable scalar;

    VectorLandmarks(MemorySegment records) {
        this.records = new Table(records);
        scalar = new LandmarkTable(records);
    }

    @Override
    public int greatest() {
        return scalar.greatest();
    }

    @Override
    public void sum(long[] points, int blocks, int ticks, int cap, int[] sums) {
        Arrays.fill(sums, 0, blocks * LANDMARKS, 0);
        // One point of every block in turn, so that no addition waits for the one before it.
        for (int tick = 0; tick < ticks; tick++) {
            for (int block = 0; block < blocks; block++) {
                add(points[block * ticks + tick], cap, sums, block * LANDMARKS);
            }
        }
    }

    private void add(long point, int cap, int[] sums, int at) {
        int offset = Math.min(Point.offset(point), LandmarkTable.CAP);
        for (int landmark = 0; landmark < LANDMARKS; landmark += INTS.length()) {
            long address = recordOf(point) + (long) landmark * Integer.BYTES;
            IntVector viaFrom = IntVector.fromMemorySegment(INTS, Table.MEMORY, address, ByteOrder.nativeOrder());
            IntVector viaTo = IntVector.fromMemorySegment(
                    INTS, Table.MEMORY, address + LandmarkTable.HALF, ByteOrder.nativeOrder());
            viaFrom.add(offset)
                    .min(viaTo.sub(offset))
                    .min(cap)
                    .add(IntVector.fromArray(INTS, sums, at + landmark))
                    .intoArray(sums, at + landmark);
        }
        records.keep();
    }

    @Override
    public void read(long[] points, int count, int shift, int[] readings) {
        for (int i = 0; i < count; i++) {
            int offset = Math.min(Point.offset(points[i]), LandmarkTable.CAP);
            for (int landmark = 0; landmark < LANDMARKS; landmark += INTS.length()) {
                long address = recordOf(points[i]) + (long) landmark * Integer.BYTES;
                IntVector viaFrom = IntVector.fromMemorySegment(INTS, Table.MEMORY, address, ByteOrder.nativeOrder());
                IntVector viaTo = IntVector.fromMemorySegment(
                        INTS, Table.MEMORY, address + LandmarkTable.HALF, ByteOrder.nativeOrder());
                viaFrom.add(offset)
                        .min(viaTo.sub(offset))
                        .lanewise(VectorOperators.ASHR, shift)
                        .intoArray(readings, i * LANDMARKS + landmark);
            }
        }
        records.keep();
    }

    @Override
    public void addTo(long[] points, int from, int count, int shift, int sign, int[] sums, int at, int stride) {
        int factor = sign << (at % 2 * Short.SIZE);
        int half = 0xFFFF << (at % 2 * Short.SIZE);
        for (int i = 0, sum = at / 2; i < count; i++, sum += stride) {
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

    private long recordOf(long point) {
        return records.address(Point.edge(point) * LandmarkTable.RECORD, (int) LandmarkTable.RECORD);
    }

    @Override
    public int touch(long point) {
        return scalar.touch(point);
    }
}
