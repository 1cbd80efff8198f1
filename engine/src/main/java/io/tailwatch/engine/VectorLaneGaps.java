package io.tailwatch.engine;

import static io.tailwatch.engine.BoxTree.FAN_OUT;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

final class VectorLaneGaps implements LaneGaps {
    private static final VectorSpecies<Short> BLOCKS = ShortVector.SPECIES_128;
    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() > FAN_OUT ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;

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
        return twos.and(0xFFFF).add(twos.lanewise(LSHR, 16)).reduceLanes(VectorOperators.ADD);
    }

    @Override
    public void weigh(Seeker rider, int[] lows, int[] highs, int at, boolean all, int[] floors) {
        for (int child = 0; child < FAN_OUT; child += INTS.length()) {
            weighParts(rider, lows, highs, at + child, all ? -1 : 0, floors, child);
        }
    }

    private static void weighParts(Seeker rider, int[] lows, int[] highs, int at, int all, int[] floors, int child) {
        int[] parts = rider.parts;
        ShortVector low0 = IntVector.fromArray(INTS, lows, at).reinterpretAsShorts();
        ShortVector high0 = IntVector.fromArray(INTS, highs, at).reinterpretAsShorts();
        ShortVector low1 = IntVector.fromArray(INTS, lows, at + FAN_OUT).reinterpretAsShorts();
        ShortVector high1 = IntVector.fromArray(INTS, highs, at + FAN_OUT).reinterpretAsShorts();
        ShortVector low2 = IntVector.fromArray(INTS, lows, at + 2 * FAN_OUT).reinterpretAsShorts();
        ShortVector high2 = IntVector.fromArray(INTS, highs, at + 2 * FAN_OUT).reinterpretAsShorts();
        ShortVector low3 = IntVector.fromArray(INTS, lows, at + 3 * FAN_OUT).reinterpretAsShorts();
        ShortVector high3 = IntVector.fromArray(INTS, highs, at + 3 * FAN_OUT).reinterpretAsShorts();
        ShortVector low4 = IntVector.fromArray(INTS, lows, at + 4 * FAN_OUT).reinterpretAsShorts();
        ShortVector high4 = IntVector.fromArray(INTS, highs, at + 4 * FAN_OUT).reinterpretAsShorts();
        ShortVector low5 = IntVector.fromArray(INTS, lows, at + 5 * FAN_OUT).reinterpretAsShorts();
        ShortVector high5 = IntVector.fromArray(INTS, highs, at + 5 * FAN_OUT).reinterpretAsShorts();
        ShortVector low6 = IntVector.fromArray(INTS, lows, at + 6 * FAN_OUT).reinterpretAsShorts();
        ShortVector high6 = IntVector.fromArray(INTS, highs, at + 6 * FAN_OUT).reinterpretAsShorts();
        ShortVector low7 = IntVector.fromArray(INTS, lows, at + 7 * FAN_OUT).reinterpretAsShorts();
        ShortVector high7 = IntVector.fromArray(INTS, highs, at + 7 * FAN_OUT).reinterpretAsShorts();
        for (int part = 0; part < rider.end; part += Seeker.PART) {
            ShortVector a = IntVector.broadcast(INTS, parts[part + 0]).reinterpretAsShorts();
            a = a.max(low0).sub(a.min(high0));
            ShortVector b = IntVector.broadcast(INTS, parts[part + 1]).reinterpretAsShorts();
            b = b.max(low1).sub(b.min(high1));
            ShortVector c = IntVector.broadcast(INTS, parts[part + 2]).reinterpretAsShorts();
            c = c.max(low2).sub(c.min(high2));
            ShortVector d = IntVector.broadcast(INTS, parts[part + 3]).reinterpretAsShorts();
            d = d.max(low3).sub(d.min(high3));
            ShortVector e = IntVector.broadcast(INTS, parts[part + 4]).reinterpretAsShorts();
            e = e.max(low4).sub(e.min(high4));
            ShortVector f = IntVector.broadcast(INTS, parts[part + 5]).reinterpretAsShorts();
            f = f.max(low5).sub(f.min(high5));
            ShortVector g = IntVector.broadcast(INTS, parts[part + 6]).reinterpretAsShorts();
            g = g.max(low6).sub(g.min(high6));
            ShortVector h = IntVector.broadcast(INTS, parts[part + 7]).reinterpretAsShorts();
            h = h.max(low7).sub(h.min(high7));
            IntVector gaps = a.max(b).max(c.max(d)).max(e.max(f).max(g.max(h))).reinterpretAsInts();
            IntVector firstGap = gaps.and(0xFFFF);
            IntVector otherGap = gaps.lanewise(LSHR, 16);
            IntVector sizes = IntVector.fromArray(INTS, lows, at + Rows.SIZES * FAN_OUT);
            int ticks = at + parts[part + Seeker.FIELD] * FAN_OUT;
            int low = parts[part + Seeker.LOW_TICKS];
            int high = parts[part + Seeker.HIGH_TICKS];
            int size = parts[part + Seeker.SIZE];
            IntVector first = IntVector.fromArray(INTS, lows, ticks)
                    .and(low)
                    .lanewise(BIT_COUNT)
                    .add(IntVector.fromArray(INTS, lows, ticks + 2 * FAN_OUT)
                            .and(high)
                            .lanewise(BIT_COUNT))
                    .max(sizes.and(0xFFFF).add(size - rider.window));
            IntVector other = IntVector.fromArray(INTS, lows, ticks + FAN_OUT)
                    .and(low)
                    .lanewise(BIT_COUNT)
                    .add(IntVector.fromArray(INTS, lows, ticks + 3 * FAN_OUT)
                            .and(high)
                            .lanewise(BIT_COUNT))
                    .max(sizes.lanewise(LSHR, 16).add(size - rider.window));
            IntVector rest =
                    IntVector.broadcast(INTS, size).sub(first).sub(other).and(all);
            first.mul(firstGap)
                    .add(other.mul(otherGap))
                    .add(rest.mul(firstGap.min(otherGap)))
                    .add(IntVector.fromArray(INTS, floors, child))
                    .intoArray(floors, child);
        }
    }
}
