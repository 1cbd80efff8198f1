package io.tailwatch.engine;

import io.tailwatch.roads.distance.Landmarks;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

final class VectorLaneGaps implements LaneGaps {
    private static final VectorSpecies<Short> BLOCKS = ShortVector.SPECIES_128;

    /** Read from the right place, this masks all but the first few blocks. */
    private static final short[] ONES_THEN_ZEROS = {-1, -1, -1, -1, -1, -1, -1, -1, 0, 0, 0, 0, 0, 0, 0, 0};

    @Override
    public int sum(short[] rider, int riderAt, short[] paths, int at, int blocks) {
        int sum = 0;
        for (int block = 0; block < blocks; block += BLOCKS.length()) {
            sum += sumEight(
                    rider, riderAt + block, paths, at + block, blocks, Math.max(0, block + BLOCKS.length() - blocks));
        }
        return sum;
    }

    /**
     * Written out, as the compiler may lose the class of a vector that is carried round a loop. It then boxes every
     * vector here, for the life of the process. For the same reason no helper returns one.
     */
    private static int sumEight(short[] rider, int from, short[] paths, int at, int step, int unused) {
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
                .and(ShortVector.fromArray(BLOCKS, ONES_THEN_ZEROS, unused))
                .reinterpretAsInts();
        return twos.and(0xFFFF).add(twos.lanewise(VectorOperators.LSHR, 16)).reduceLanes(VectorOperators.ADD);
    }

    @Override
    public void outside(short[] rider, int riderAt, short[] box, int lows, int highs, int blocks, short[] gaps) {
        for (int block = 0; block < blocks; block += BLOCKS.length()) {
            ShortVector.broadcast(BLOCKS, Short.MIN_VALUE).intoArray(gaps, block);
            for (int i = block; i < blocks * Landmarks.LANES; i += 4 * blocks) {
                outsideFour(rider, riderAt + i, box, lows + i, highs + i, blocks, gaps, block);
            }
        }
    }

    /** The differences are unsigned, so they are packed before they are compared. */
    private static void outsideFour(
            short[] rider, int from, short[] box, int lows, int highs, int step, short[] gaps, int at) {
        ShortVector a = ShortVector.fromArray(BLOCKS, rider, from);
        a = a.max(ShortVector.fromArray(BLOCKS, box, lows))
                .sub(a.min(ShortVector.fromArray(BLOCKS, box, highs)))
                .add(Short.MIN_VALUE);
        ShortVector b = ShortVector.fromArray(BLOCKS, rider, from + step);
        b = b.max(ShortVector.fromArray(BLOCKS, box, lows + step))
                .sub(b.min(ShortVector.fromArray(BLOCKS, box, highs + step)))
                .add(Short.MIN_VALUE);
        ShortVector c = ShortVector.fromArray(BLOCKS, rider, from + 2 * step);
        c = c.max(ShortVector.fromArray(BLOCKS, box, lows + 2 * step))
                .sub(c.min(ShortVector.fromArray(BLOCKS, box, highs + 2 * step)))
                .add(Short.MIN_VALUE);
        ShortVector d = ShortVector.fromArray(BLOCKS, rider, from + 3 * step);
        d = d.max(ShortVector.fromArray(BLOCKS, box, lows + 3 * step))
                .sub(d.min(ShortVector.fromArray(BLOCKS, box, highs + 3 * step)))
                .add(Short.MIN_VALUE);
        a.max(b).max(c.max(d)).max(ShortVector.fromArray(BLOCKS, gaps, at)).intoArray(gaps, at);
    }

    @Override
    public void widen(short[] box, int at, short[] other, int lows, int highs, int size) {
        for (int done = 0; done < size; done += BLOCKS.length()) {
            // The last vector overlaps the one before, which does no harm.
            int i = Math.min(done, size - BLOCKS.length());
            ShortVector.fromArray(BLOCKS, box, at + i)
                    .min(ShortVector.fromArray(BLOCKS, other, lows + i))
                    .intoArray(box, at + i);
            ShortVector.fromArray(BLOCKS, box, at + size + i)
                    .max(ShortVector.fromArray(BLOCKS, other, highs + i))
                    .intoArray(box, at + size + i);
        }
    }
}
