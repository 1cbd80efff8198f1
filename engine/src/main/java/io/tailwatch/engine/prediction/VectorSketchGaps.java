package io.tailwatch.engine.prediction;

import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * No vector is carried round a loop or returned by a helper. The compiler may lose the class of one that is, and then boxes every
 * vector here, for the life of the process. All are of the preferred width, as a third width of ints has that effect on every kernel.
 */
final class VectorSketchGaps implements SketchGaps {
    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() > 16 ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;

    // These swap the halves of each pair's eight ints, and the quarters in each half.
    private static final VectorShuffle<Integer> SWAP_HALVES = VectorShuffle.fromOp(INTS, i -> (i ^ 4) % INTS.length());
    private static final VectorShuffle<Integer> SWAP_QUARTERS = VectorShuffle.fromOp(INTS, i -> i ^ 2);

    private static final VectorMask<Integer> SECOND_HALVES = VectorMask.fromLong(INTS, 0xF0F0);

    @Override
    public void sum(
            Sketches.Sketch rider, int[] lanes, Sketches sketches, int[] addresses, int from, int to, long[] gaps) {
        for (int i = 0; i < Sketches.SIZE; i += 2 * INTS.length()) {
            sumTwo(rider, lanes, i, sketches, addresses, from, to, gaps);
        }
    }

    /** Two vectors' pairs are folded into one vector, in which each has half the room. */
    private static void sumTwo(
            Sketches.Sketch rider,
            int[] lanes,
            int i,
            Sketches sketches,
            int[] addresses,
            int from,
            int to,
            long[] gaps) {
        int j = i + INTS.length();
        ShortVector own = IntVector.fromArray(INTS, rider.sums, rider.at + i).reinterpretAsShorts();
        ShortVector ownNext =
                IntVector.fromArray(INTS, rider.sums, rider.at + j).reinterpretAsShorts();
        IntVector counted =
                IntVector.fromArray(INTS, lanes, j).rearrange(SWAP_HALVES).or(IntVector.fromArray(INTS, lanes, i));
        for (int n = from; n < to; n++) {
            int[] paths = sketches.slab(addresses[n]);
            int at = Sketches.start(addresses[n]);
            IntVector a = IntVector.fromArray(INTS, paths, at + i)
                    .reinterpretAsShorts()
                    .sub(own)
                    .abs()
                    .reinterpretAsInts();
            IntVector b = IntVector.fromArray(INTS, paths, at + j)
                    .reinterpretAsShorts()
                    .sub(ownNext)
                    .abs()
                    .reinterpretAsInts();
            ShortVector four = a.blend(b, SECOND_HALVES)
                    .reinterpretAsShorts()
                    .max(b.blend(a, SECOND_HALVES).rearrange(SWAP_HALVES).reinterpretAsShorts());
            ShortVector two =
                    four.max(four.reinterpretAsInts().rearrange(SWAP_QUARTERS).reinterpretAsShorts());
            IntVector widest = two.max(two.reinterpretAsLongs()
                            .lanewise(VectorOperators.ROL, 32)
                            .reinterpretAsShorts())
                    .max((short) 0)
                    .reinterpretAsInts()
                    .and(counted);
            gaps[n - from] += widest.and(0xFFFF)
                    .add(widest.lanewise(LSHR, Short.SIZE))
                    .reinterpretAsLongs()
                    .reduceLanes(VectorOperators.ADD);
        }
    }
}
