package io.tailwatch.engine.prediction;

import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tailwatch.engine.store.PathStore;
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
    private static final VectorSpecies<Short> SHORTS =
            ShortVector.SPECIES_PREFERRED.length() > 32 ? ShortVector.SPECIES_512 : ShortVector.SPECIES_PREFERRED;

    /** Swaps the halves of each lane of a sketch. */
    private static final VectorShuffle<Integer> SWAP = VectorShuffle.fromOp(SHORTS.withLanes(int.class), i -> i ^ 2);

    private static final VectorMask<Integer> SECOND_HALVES = VectorMask.fromLong(SWAP.vectorSpecies(), 0xCCCC);

    @Override
    public void sum(
            Sketches.Sketch rider, short[] lanes, short[][] chunks, int[] slots, int from, int to, long[] gaps) {
        for (int i = 0; i < Sketches.SIZE; i += 2 * SHORTS.length()) {
            sumTwo(rider, lanes, i, chunks, slots, from, to, gaps);
        }
    }

    /** Two vectors' lanes are folded into one vector, in which each has half the room. */
    private static void sumTwo(
            Sketches.Sketch rider, short[] lanes, int i, short[][] chunks, int[] slots, int from, int to, long[] gaps) {
        int j = i + SHORTS.length();
        ShortVector own = ShortVector.fromArray(SHORTS, rider.sums, rider.at + i);
        ShortVector ownNext = ShortVector.fromArray(SHORTS, rider.sums, rider.at + j);
        IntVector counted = ShortVector.fromArray(SHORTS, lanes, j)
                .reinterpretAsInts()
                .rearrange(SWAP)
                .or(ShortVector.fromArray(SHORTS, lanes, i).reinterpretAsInts());
        for (int n = from; n < to; n++) {
            short[] paths = chunks[PathStore.chunk(slots[n])];
            int at = Sketches.start(slots[n]);
            IntVector a =
                    ShortVector.fromArray(SHORTS, paths, at + i).sub(own).abs().reinterpretAsInts();
            IntVector b = ShortVector.fromArray(SHORTS, paths, at + j)
                    .sub(ownNext)
                    .abs()
                    .reinterpretAsInts();
            ShortVector four = a.blend(b, SECOND_HALVES)
                    .reinterpretAsShorts()
                    .max(b.blend(a, SECOND_HALVES).rearrange(SWAP).reinterpretAsShorts());
            ShortVector two = four.max(
                    four.reinterpretAsLongs().lanewise(VectorOperators.ROL, 32).reinterpretAsShorts());
            gaps[n - from] += two.max(two.reinterpretAsInts().lanewise(LSHR, 16).reinterpretAsShorts())
                    .max((short) 0)
                    .reinterpretAsInts()
                    .and(counted)
                    .reinterpretAsLongs()
                    .reduceLanes(VectorOperators.ADD);
        }
    }
}
