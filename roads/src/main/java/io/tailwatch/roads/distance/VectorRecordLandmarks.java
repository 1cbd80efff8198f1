package io.tailwatch.roads.distance;

import io.tailwatch.roads.Point;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/** {@link VectorLandmarks} for vectors that hold a whole record. */
final class VectorRecordLandmarks extends VectorLandmarks {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
    private static final Class<? extends IntVector> EXACT = VectorClasses.of(INTS);
    private static final VectorShuffle<Integer> SWAP_HALVES = VectorShuffle.fromOp(INTS, i -> i ^ LANDMARKS);
    private static final VectorMask<Integer> SECOND_HALF = VectorMask.fromLong(INTS, -1L << LANDMARKS);

    /** What an offset counts for in each place of a record. */
    private static final int[] SIGNS =
            IntStream.range(0, 2 * LANDMARKS).map(i -> i < LANDMARKS ? 1 : -1).toArray();

    /** A vector from the start has ones in its first half, and one from half a vector on in its second. */
    private static final int[] HALVES =
            IntStream.range(0, 3 * LANDMARKS).map(i -> i / LANDMARKS % 2 - 1).toArray();

    VectorRecordLandmarks(MemorySegment records) {
        super(records);
    }

    /** Two points share a vector. An odd last one takes the one before it again. */
    @Override
    public void read(long[] points, int count, int shift, int[] readings) {
        if (count == 1) {
            scalar.read(points, count, shift, readings);
            return;
        }
        for (int next = 0; next < count; next += 2) {
            int i = Math.min(next, count - 2);
            IntVector one = EXACT.cast(
                    IntVector.fromMemorySegment(INTS, Table.MEMORY, recordOf(points[i]), ByteOrder.nativeOrder()));
            IntVector other = EXACT.cast(
                    IntVector.fromMemorySegment(INTS, Table.MEMORY, recordOf(points[i + 1]), ByteOrder.nativeOrder()));
            IntVector signs = EXACT.cast(IntVector.fromArray(INTS, SIGNS, 0));
            one = EXACT.cast(one.add(EXACT.cast(signs.mul(Math.min(Point.offset(points[i]), LandmarkTable.CAP)))));
            other = EXACT.cast(other.add(
                    EXACT.cast(signs.mul(Math.min(Point.offset(points[i + 1]), LandmarkTable.CAP)))));
            IntVector least =
                    EXACT.cast(EXACT.cast(other.blend(one, SECOND_HALF)).rearrange(SWAP_HALVES));
            least = EXACT.cast(least.min(EXACT.cast(one.blend(other, SECOND_HALF))));
            EXACT.cast(least.lanewise(VectorOperators.ASHR, shift)).intoArray(readings, i * LANDMARKS);
        }
        records.keep();
    }

    @Override
    public void addTo(
            long[] points, int from, int count, int shift, int sign, int[] sums, int first, int lane, int stride) {
        int factor = sign << (lane % 2 * Short.SIZE);
        int skipped = lane / 2 % 2 * LANDMARKS;
        IntVector changed = EXACT.cast(
                EXACT.cast(IntVector.fromArray(INTS, HALVES, skipped)).and(0xFFFF << (lane % 2 * Short.SIZE)));
        IntVector kept = EXACT.cast(changed.not());
        for (int i = 0, sum = first + lane / 2 * LANDMARKS - skipped; i < count; i++, sum += stride) {
            long point = points[from + i];
            IntVector ways = EXACT.cast(
                    IntVector.fromMemorySegment(INTS, Table.MEMORY, recordOf(point), ByteOrder.nativeOrder()));
            ways = EXACT.cast(ways.add(EXACT.cast(EXACT.cast(IntVector.fromArray(INTS, SIGNS, 0))
                    .mul(Math.min(Point.offset(point), LandmarkTable.CAP)))));
            IntVector before = EXACT.cast(IntVector.fromArray(INTS, sums, sum));
            IntVector raised = EXACT.cast(ways.min(EXACT.cast(ways.rearrange(SWAP_HALVES))));
            raised = EXACT.cast(
                    EXACT.cast(raised.lanewise(VectorOperators.ASHR, shift)).mul(factor));
            raised = EXACT.cast(EXACT.cast(raised.add(before)).and(changed));
            EXACT.cast(raised.or(EXACT.cast(before.and(kept)))).intoArray(sums, sum);
        }
        records.keep();
    }
}
