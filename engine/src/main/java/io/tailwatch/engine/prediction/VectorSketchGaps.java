package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

final class VectorSketchGaps implements SketchGaps {
    private static final VectorSpecies<Short> BLOCKS = ShortVector.SPECIES_128;

    @Override
    public int sum(short[] rider, short[] paths, int at, int blocks) {
        int sum = 0;
        for (int block = 0; block < blocks; block += BLOCKS.length()) {
            sum += sumEight(rider, block, paths, at + block, blocks);
        }
        return sum;
    }

    /**
     * Written out, as the compiler may lose the class of a vector that is carried round a loop. It then boxes every
     * vector here, for the life of the process. For the same reason no helper returns one.
     */
    private static int sumEight(short[] rider, int from, short[] paths, int at, int step) {
        ShortVector a = ShortVector.fromArray(BLOCKS, rider, from).sub(ShortVector.fromArray(BLOCKS, paths, at));
        ShortVector b =
                ShortVector.fromArray(BLOCKS, rider, from + step).sub(ShortVector.fromArray(BLOCKS, paths, at + step));
        ShortVector c = ShortVector.fromArray(BLOCKS, rider, from + 2 * step)
                .sub(ShortVector.fromArray(BLOCKS, paths, at + 2 * step));
        ShortVector d = ShortVector.fromArray(BLOCKS, rider, from + 3 * step)
                .sub(ShortVector.fromArray(BLOCKS, paths, at + 3 * step));
        ShortVector e = ShortVector.fromArray(BLOCKS, rider, from + 4 * step)
                .sub(ShortVector.fromArray(BLOCKS, paths, at + 4 * step));
        ShortVector f = ShortVector.fromArray(BLOCKS, rider, from + 5 * step)
                .sub(ShortVector.fromArray(BLOCKS, paths, at + 5 * step));
        ShortVector g = ShortVector.fromArray(BLOCKS, rider, from + 6 * step)
                .sub(ShortVector.fromArray(BLOCKS, paths, at + 6 * step));
        ShortVector h = ShortVector.fromArray(BLOCKS, rider, from + 7 * step)
                .sub(ShortVector.fromArray(BLOCKS, paths, at + 7 * step));
        ShortVector highest = a.max(b).max(c.max(d)).max(e.max(f).max(g.max(h)));
        ShortVector lowest = a.min(b).min(c.min(d)).min(e.min(f).min(g.min(h)));
        IntVector twos = highest.max(lowest.max((short) -Short.MAX_VALUE).neg())
                .and(ShortVector.fromArray(BLOCKS, rider, from + LANDMARKS * step))
                .reinterpretAsInts();
        return twos.and(0xFFFF).add(twos.lanewise(LSHR, 16)).reduceLanes(VectorOperators.ADD);
    }
}
