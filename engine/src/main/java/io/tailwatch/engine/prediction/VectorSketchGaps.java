package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * No vector is carried round a loop or returned by a helper. The compiler may lose the class of one that is, and then boxes every
 * vector here, for the life of the process.
 */
final class VectorSketchGaps implements SketchGaps {
    private static final VectorSpecies<Short> SHORTS =
            ShortVector.SPECIES_PREFERRED.length() > 32 ? ShortVector.SPECIES_512 : ShortVector.SPECIES_PREFERRED;

    /** Swaps the halves of each lane of a sketch. */
    private static final VectorShuffle<Integer> SWAP = VectorShuffle.fromOp(SHORTS.withLanes(int.class), i -> i ^ 2);

    private static final VectorSpecies<Integer> HALF = IntVector.SPECIES_128;

    @Override
    public int sum(short[] rider, int riderAt, short[] paths, int at, short[] lanes) {
        int sum = 0;
        for (int i = 0; i < Sketches.SIZE; i += 2 * SHORTS.length()) {
            int j = i + SHORTS.length();
            ShortVector a = ShortVector.fromArray(SHORTS, rider, riderAt + i)
                    .sub(ShortVector.fromArray(SHORTS, paths, at + i))
                    .abs();
            ShortVector b = ShortVector.fromArray(SHORTS, rider, riderAt + j)
                    .sub(ShortVector.fromArray(SHORTS, paths, at + j))
                    .abs();
            a = a.max(a.reinterpretAsInts().rearrange(SWAP).reinterpretAsShorts());
            b = b.max(b.reinterpretAsInts().rearrange(SWAP).reinterpretAsShorts());
            a = a.max(a.reinterpretAsLongs().lanewise(LSHR, 32).reinterpretAsShorts());
            b = b.max(b.reinterpretAsLongs().lanewise(LSHR, 32).reinterpretAsShorts());
            a = a.max(a.reinterpretAsInts().lanewise(LSHR, 16).reinterpretAsShorts());
            b = b.max(b.reinterpretAsInts().lanewise(LSHR, 16).reinterpretAsShorts());
            sum += a.max((short) 0)
                    .and(ShortVector.fromArray(SHORTS, lanes, i))
                    .add(b.max((short) 0).and(ShortVector.fromArray(SHORTS, lanes, j)))
                    .reinterpretAsInts()
                    .reduceLanes(VectorOperators.ADD);
        }
        return sum;
    }

    @Override
    public void add(int[] readings, int firstPoint, int count, short sign, short[] sums, int at, int step) {
        for (int point = 0; point < count; point++) {
            int from = (firstPoint + point) * LANDMARKS;
            IntVector high = IntVector.fromArray(HALF, readings, from + HALF.length());
            IntVector.fromArray(HALF, readings, from)
                    .and(0xFFFF)
                    .or(high.lanewise(LSHL, 16))
                    .reinterpretAsShorts()
                    .mul(sign)
                    .add(ShortVector.fromArray(ShortVector.SPECIES_128, sums, at + point * step))
                    .intoArray(sums, at + point * step);
        }
    }
}
