package io.tailwatch.engine;

import io.tailwatch.roads.distance.Landmarks;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

final class VectorLaneGaps implements LaneGaps {
    private static final VectorSpecies<Short> BLOCKS = ShortVector.SPECIES_128;
    private static final VectorSpecies<Short> WIDE =
            ShortVector.SPECIES_PREFERRED.length() >= WIDTH ? ShortVector.SPECIES_256 : BLOCKS;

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
    public void outside(short[] rider, int riderAt, short[] lows, short[] highs, int at, int blocks, short[] sums) {
        Arrays.fill(sums, 0, WIDTH, (short) 0);
        for (int panel = 0; panel < blocks * BoxTree.PANEL; panel += BoxTree.PANEL) {
            for (int box = 0; box < WIDTH; box += WIDE.length()) {
                addOutside(rider, riderAt + panel + box, lows, highs, at + panel + box, sums, box);
            }
        }
    }

    private static void addOutside(
            short[] rider, int from, short[] lows, short[] highs, int at, short[] sums, int box) {
        ShortVector a = ShortVector.fromArray(WIDE, rider, from);
        a = a.max(ShortVector.fromArray(WIDE, lows, at)).sub(a.min(ShortVector.fromArray(WIDE, highs, at)));
        ShortVector b = ShortVector.fromArray(WIDE, rider, from + WIDTH);
        b = b.max(ShortVector.fromArray(WIDE, lows, at + WIDTH))
                .sub(b.min(ShortVector.fromArray(WIDE, highs, at + WIDTH)));
        ShortVector c = ShortVector.fromArray(WIDE, rider, from + 2 * WIDTH);
        c = c.max(ShortVector.fromArray(WIDE, lows, at + 2 * WIDTH))
                .sub(c.min(ShortVector.fromArray(WIDE, highs, at + 2 * WIDTH)));
        ShortVector d = ShortVector.fromArray(WIDE, rider, from + 3 * WIDTH);
        d = d.max(ShortVector.fromArray(WIDE, lows, at + 3 * WIDTH))
                .sub(d.min(ShortVector.fromArray(WIDE, highs, at + 3 * WIDTH)));
        ShortVector e = ShortVector.fromArray(WIDE, rider, from + 4 * WIDTH);
        e = e.max(ShortVector.fromArray(WIDE, lows, at + 4 * WIDTH))
                .sub(e.min(ShortVector.fromArray(WIDE, highs, at + 4 * WIDTH)));
        ShortVector f = ShortVector.fromArray(WIDE, rider, from + 5 * WIDTH);
        f = f.max(ShortVector.fromArray(WIDE, lows, at + 5 * WIDTH))
                .sub(f.min(ShortVector.fromArray(WIDE, highs, at + 5 * WIDTH)));
        ShortVector g = ShortVector.fromArray(WIDE, rider, from + 6 * WIDTH);
        g = g.max(ShortVector.fromArray(WIDE, lows, at + 6 * WIDTH))
                .sub(g.min(ShortVector.fromArray(WIDE, highs, at + 6 * WIDTH)));
        ShortVector h = ShortVector.fromArray(WIDE, rider, from + 7 * WIDTH);
        h = h.max(ShortVector.fromArray(WIDE, lows, at + 7 * WIDTH))
                .sub(h.min(ShortVector.fromArray(WIDE, highs, at + 7 * WIDTH)));
        a.max(b)
                .max(c.max(d))
                .max(e.max(f).max(g.max(h)))
                .add(ShortVector.fromArray(WIDE, sums, box))
                .intoArray(sums, box);
    }

    @Override
    public int between(short[] rider, short[] traces, int at, int ringSize) {
        int sum = 0;
        for (int tick = 0; tick < ringSize; tick += WIDE.length()) {
            sum += sumWidest(rider, tick, traces, at + tick, ringSize);
        }
        return sum;
    }

    private static int sumWidest(short[] rider, int from, short[] traces, int at, int step) {
        ShortVector a = ShortVector.fromArray(WIDE, rider, from)
                .sub(ShortVector.fromArray(WIDE, traces, at))
                .abs();
        ShortVector b = ShortVector.fromArray(WIDE, rider, from + step)
                .sub(ShortVector.fromArray(WIDE, traces, at + step))
                .abs();
        ShortVector c = ShortVector.fromArray(WIDE, rider, from + 2 * step)
                .sub(ShortVector.fromArray(WIDE, traces, at + 2 * step))
                .abs();
        ShortVector d = ShortVector.fromArray(WIDE, rider, from + 3 * step)
                .sub(ShortVector.fromArray(WIDE, traces, at + 3 * step))
                .abs();
        ShortVector e = ShortVector.fromArray(WIDE, rider, from + 4 * step)
                .sub(ShortVector.fromArray(WIDE, traces, at + 4 * step))
                .abs();
        ShortVector f = ShortVector.fromArray(WIDE, rider, from + 5 * step)
                .sub(ShortVector.fromArray(WIDE, traces, at + 5 * step))
                .abs();
        ShortVector g = ShortVector.fromArray(WIDE, rider, from + 6 * step)
                .sub(ShortVector.fromArray(WIDE, traces, at + 6 * step))
                .abs();
        ShortVector h = ShortVector.fromArray(WIDE, rider, from + 7 * step)
                .sub(ShortVector.fromArray(WIDE, traces, at + 7 * step))
                .abs();
        IntVector twos = a.max(b).max(c.max(d)).max(e.max(f).max(g.max(h))).reinterpretAsInts();
        return twos.and(0xFFFF).add(twos.lanewise(VectorOperators.LSHR, 16)).reduceLanes(VectorOperators.ADD);
    }

    @Override
    public int apart(short[] box, int at, short[] other, int otherAt) {
        ShortVector above = ShortVector.fromArray(BLOCKS, box, at)
                .sub(ShortVector.fromArray(BLOCKS, other, otherAt + Landmarks.LANES));
        ShortVector below = ShortVector.fromArray(BLOCKS, other, otherAt)
                .sub(ShortVector.fromArray(BLOCKS, box, at + Landmarks.LANES));
        return Math.max(0, above.max(below).reduceLanes(VectorOperators.MAX));
    }
}
