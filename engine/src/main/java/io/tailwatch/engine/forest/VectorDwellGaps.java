package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;
import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;
import static jdk.incubator.vector.VectorOperators.BIT_COUNT;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tailwatch.roads.distance.VectorClasses;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Every vector is {@link VectorClasses cast}, also where one that is carried round a loop is used. No helper takes or returns one, as the
 * compiler runs out of room to inline so many. Either lapse has it box vectors, for the life of the process.
 */
final class VectorDwellGaps implements DwellGaps {
    private static final VectorSpecies<Integer> INTS =
            IntVector.SPECIES_PREFERRED.length() > FAN_OUT ? IntVector.SPECIES_512 : IntVector.SPECIES_PREFERRED;
    private static final boolean TWO_POINTS = INTS.length() == 2 * LANDMARKS;
    private static final Class<? extends IntVector> EXACT = VectorClasses.of(INTS);
    private static final VectorSpecies<Short> SHORTS = INTS.withLanes(short.class);
    private static final Class<? extends ShortVector> HALVES =
            ShortVector.zero(SHORTS).getClass();
    private static final DwellGaps PLAIN = new ScalarDwellGaps();
    private static final int[] LANES = IntStream.range(0, FAN_OUT).toArray();
    private static final int[] BITS =
            IntStream.range(0, FAN_OUT).map(child -> 1 << child).toArray();

    private static final int EIGHT = 8;
    private static final VectorMask<Integer> SECOND_FOURS = VectorMask.fromLong(INTS, 0xF0F0);
    private static final VectorMask<Integer> SECOND_TWOS = VectorMask.fromLong(INTS, 0xCCCC);
    private static final VectorMask<Integer> FIRST_EIGHT = VectorMask.fromLong(INTS, 0xFF);

    /** Where folding leaves each of eight points. */
    private static final int[] FOLDED = {0, 8, 4, 12, 2, 10, 6, 14, 0, 0, 0, 0, 0, 0, 0, 0};

    /** For vectors that hold at most one point. */
    private static int widest(int[] readings, int point, int[] others, int other) {
        int widest = 0;
        for (int landmark = 0; landmark < LANDMARKS; landmark += INTS.length()) {
            IntVector gap = EXACT.cast(IntVector.fromArray(INTS, readings, point * LANDMARKS + landmark));
            gap = gap.sub(EXACT.cast(IntVector.fromArray(INTS, others, other * LANDMARKS + landmark)));
            widest = Math.max(widest, EXACT.cast(EXACT.cast(gap).abs()).reduceLanes(VectorOperators.MAX));
        }
        return widest;
    }

    @Override
    public long gaps(int[] readings, int first, int end, int[] others, int other, int step, int[] gaps) {
        if (TWO_POINTS) {
            return end - first >= EIGHT && others.length > LANDMARKS
                    ? gapsByEights(readings, first, end, others, other, step, gaps)
                    : PLAIN.gaps(readings, first, end, others, other, step, gaps);
        }
        long sum = 0;
        for (int point = first; point < end; point++, other += step) {
            gaps[point] = widest(readings, point, others, other);
            sum += gaps[point];
        }
        return sum;
    }

    /** Four vectors are folded into one. The last round overlaps the one before. */
    private static long gapsByEights(
            int[] readings, int first, int end, int[] others, int other, int step, int[] gaps) {
        int start = Math.min(other * LANDMARKS, others.length - INTS.length());
        int stride = step * INTS.length();
        IntVector lanes = EXACT.cast(IntVector.fromArray(INTS, LANES, 0));
        IntVector wanted = EXACT.cast(lanes.and((step + 1) * LANDMARKS - 1));
        wanted = EXACT.cast(wanted.add(other * LANDMARKS - start));
        IntVector fourOff = EXACT.cast(lanes.lanewise(VectorOperators.XOR, 4));
        IntVector twoOff = EXACT.cast(lanes.lanewise(VectorOperators.XOR, 2));
        IntVector oneOff = EXACT.cast(lanes.lanewise(VectorOperators.XOR, 1));
        IntVector order = EXACT.cast(IntVector.fromArray(INTS, FOLDED, 0));
        for (int next = first; next < end; next += EIGHT) {
            int point = Math.min(next, end - EIGHT);
            int at = start + step * (point - first) * LANDMARKS;
            IntVector a = EXACT.cast(wanted.selectFrom(EXACT.cast(IntVector.fromArray(INTS, others, at + 0 * stride))));
            a = EXACT.cast(a.sub(EXACT.cast(IntVector.fromArray(INTS, readings, (point + 0) * LANDMARKS))));
            a = EXACT.cast(a.abs());
            IntVector b = EXACT.cast(wanted.selectFrom(EXACT.cast(IntVector.fromArray(INTS, others, at + 1 * stride))));
            b = EXACT.cast(b.sub(EXACT.cast(IntVector.fromArray(INTS, readings, (point + 2) * LANDMARKS))));
            b = EXACT.cast(b.abs());
            IntVector c = EXACT.cast(wanted.selectFrom(EXACT.cast(IntVector.fromArray(INTS, others, at + 2 * stride))));
            c = EXACT.cast(c.sub(EXACT.cast(IntVector.fromArray(INTS, readings, (point + 4) * LANDMARKS))));
            c = EXACT.cast(c.abs());
            IntVector d = EXACT.cast(wanted.selectFrom(EXACT.cast(IntVector.fromArray(INTS, others, at + 3 * stride))));
            d = EXACT.cast(d.sub(EXACT.cast(IntVector.fromArray(INTS, readings, (point + 6) * LANDMARKS))));
            d = EXACT.cast(d.abs());
            a = EXACT.cast(EXACT.cast(a.blend(b, SECOND_FOURS))
                    .max(EXACT.cast(fourOff.selectFrom(EXACT.cast(b.blend(a, SECOND_FOURS))))));
            c = EXACT.cast(EXACT.cast(c.blend(d, SECOND_FOURS))
                    .max(EXACT.cast(fourOff.selectFrom(EXACT.cast(d.blend(c, SECOND_FOURS))))));
            a = EXACT.cast(EXACT.cast(a.blend(c, SECOND_TWOS))
                    .max(EXACT.cast(twoOff.selectFrom(EXACT.cast(c.blend(a, SECOND_TWOS))))));
            a = EXACT.cast(a.max(EXACT.cast(oneOff.selectFrom(a))));
            EXACT.cast(order.selectFrom(a)).intoArray(gaps, point, FIRST_EIGHT);
        }
        long sum = 0;
        for (int point = first; point < end; point++) {
            sum += gaps[point];
        }
        return sum;
    }

    @Override
    public int firstBeyond(int[] readings, int first, int end, int other, int limit) {
        if (TWO_POINTS && first + 1 < end) {
            return firstBeyondByTwos(readings, first, end, other, limit);
        }
        return PLAIN.firstBeyond(readings, first, end, other, limit);
    }

    private static int firstBeyondByTwos(int[] readings, int first, int end, int other, int limit) {
        IntVector twice =
                EXACT.cast(EXACT.cast(IntVector.fromArray(INTS, LANES, 0)).and(LANDMARKS - 1));
        twice = EXACT.cast(twice.selectFrom(EXACT.cast(IntVector.fromArray(INTS, readings, other * LANDMARKS))));
        for (int next = first; next < end; next += 2) {
            int point = Math.min(next, end - 2);
            IntVector gap = EXACT.cast(twice.sub(EXACT.cast(IntVector.fromArray(INTS, readings, point * LANDMARKS))));
            long beyond =
                    EXACT.cast(gap.abs()).compare(VectorOperators.GT, limit).toLong();
            if (beyond != 0) {
                return point + Long.numberOfTrailingZeros(beyond) / LANDMARKS;
            }
        }
        return end;
    }

    /** Narrower vectors would gain little here. */
    @Override
    public long box(int[] lows, int[] highs, int at, int children, int toSecond, int deep) {
        if (children != FAN_OUT || INTS.length() != FAN_OUT) {
            return PLAIN.box(lows, highs, at, children, toSecond, deep);
        }
        IntVector low = EXACT.cast(IntVector.fromArray(INTS, lows, at));
        IntVector high = EXACT.cast(IntVector.fromArray(INTS, highs, at));
        IntVector second = EXACT.cast(IntVector.fromArray(INTS, lows, deep == 0 ? at : at + toSecond));
        IntVector third = EXACT.cast(second.and(0xFFFF));
        IntVector fourth = EXACT.cast(second.lanewise(LSHR, 16));
        VectorMask<Integer> shallow = EXACT.cast(
                        EXACT.cast(IntVector.fromArray(INTS, BITS, 0)).and(deep))
                .compare(VectorOperators.EQ, 0);
        IntVector otherLow = EXACT.cast(EXACT.cast(third.min(fourth)).blend(0xFFFF, shallow));
        IntVector otherHigh = EXACT.cast(EXACT.cast(third.max(fourth)).blend(0, shallow));
        return ScalarDwellGaps.pack(
                EXACT.cast(low.and(0xFFFF)).reduceLanes(VectorOperators.MIN),
                EXACT.cast(otherLow.min(EXACT.cast(low.lanewise(LSHR, 16)))).reduceLanes(VectorOperators.MIN),
                EXACT.cast(high.and(0xFFFF)).reduceLanes(VectorOperators.MAX),
                EXACT.cast(otherHigh.max(EXACT.cast(high.lanewise(LSHR, 16)))).reduceLanes(VectorOperators.MAX));
    }

    @Override
    public int shared(int[] cells, int at, int children) {
        return children == INTS.length()
                ? EXACT.cast(IntVector.fromArray(INTS, cells, at)).reduceLanes(VectorOperators.AND)
                : PLAIN.shared(cells, at, children);
    }

    @Override
    public int siftRows(
            RiderParts rider, int[] cells, int at, int pairs, int pairSize, int bar, int[] lowerBounds, int out) {
        int passed = 0;
        for (int child = 0; child < FAN_OUT; child += INTS.length()) {
            passed |= weighRows(rider, cells, at + child, pairs, pairSize, bar, lowerBounds, out + child) << child;
        }
        return passed;
    }

    @Override
    public int siftBoxes(RiderParts rider, int[] lows, int[] highs, int at, int bar, int[] lowerBounds, int out) {
        int passed = 0;
        for (int child = 0; child < FAN_OUT; child += INTS.length()) {
            passed |= weighBoxes(rider, lows, highs, at + child, bar, lowerBounds, out + child) << child;
        }
        return passed;
    }

    private static int weighRows(
            RiderParts rider, int[] cells, int first, int pairs, int pairSize, int bar, int[] lowerBounds, int out) {
        int[] parts = rider.parts;
        IntVector sum = EXACT.cast(IntVector.zero(INTS));
        IntVector ownWhole = sum;
        IntVector oneWhole = sum;
        IntVector otherWhole = sum;
        for (int left = pairs; left != 0; left >>= 1) {
            int at = first + (PathRows.FIRST_PAIR + (left - 1) * pairSize) * FAN_OUT;
            ownWhole = oneWhole = otherWhole = EXACT.cast(IntVector.zero(INTS));
            for (int part = 0; part < rider.end; part += RiderParts.PART) {
                ShortVector widest = HALVES.cast(ShortVector.zero(SHORTS));
                for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                    IntVector own = EXACT.cast(IntVector.broadcast(INTS, parts[part + landmark]));
                    IntVector theirs = EXACT.cast(IntVector.fromArray(INTS, cells, at + landmark * FAN_OUT));
                    ShortVector gap =
                            HALVES.cast(own.reinterpretAsShorts()).sub(HALVES.cast(theirs.reinterpretAsShorts()));
                    widest = HALVES.cast(
                            HALVES.cast(widest).max(HALVES.cast(HALVES.cast(gap).abs())));
                }
                IntVector gaps = EXACT.cast(HALVES.cast(widest).reinterpretAsInts());
                IntVector oneGap = EXACT.cast(gaps.and(0xFFFF));
                IntVector otherGap = EXACT.cast(gaps.lanewise(LSHR, 16));
                int ticks = at + parts[part + RiderParts.FIELD] * FAN_OUT;
                IntVector low = EXACT.cast(IntVector.broadcast(INTS, parts[part + RiderParts.LOW_TICKS]));
                IntVector high = EXACT.cast(IntVector.broadcast(INTS, parts[part + RiderParts.HIGH_TICKS]));
                IntVector one = EXACT.cast(low.and(EXACT.cast(IntVector.fromArray(INTS, cells, ticks))));
                IntVector more =
                        EXACT.cast(high.and(EXACT.cast(IntVector.fromArray(INTS, cells, ticks + 2 * FAN_OUT))));
                one = EXACT.cast(EXACT.cast(one.lanewise(BIT_COUNT)).add(EXACT.cast(more.lanewise(BIT_COUNT))));
                IntVector other = EXACT.cast(low.and(EXACT.cast(IntVector.fromArray(INTS, cells, ticks + FAN_OUT))));
                more = EXACT.cast(high.and(EXACT.cast(IntVector.fromArray(INTS, cells, ticks + 3 * FAN_OUT))));
                other = EXACT.cast(EXACT.cast(other.lanewise(BIT_COUNT)).add(EXACT.cast(more.lanewise(BIT_COUNT))));
                sum = EXACT.cast(EXACT.cast(sum).add(EXACT.cast(one.mul(oneGap))));
                sum = EXACT.cast(EXACT.cast(sum).add(EXACT.cast(other.mul(otherGap))));
                ownWhole = EXACT.cast(EXACT.cast(ownWhole).add(EXACT.cast(one.max(other))));
                oneWhole = EXACT.cast(EXACT.cast(oneWhole).max(one));
                otherWhole = EXACT.cast(EXACT.cast(otherWhole).max(other));
            }
        }
        IntVector spare =
                EXACT.cast(EXACT.cast(EXACT.cast(ownWhole).sub(rider.window)).mul(2 * rider.radius));
        sum = EXACT.cast(EXACT.cast(sum)
                .add(EXACT.cast(EXACT.cast(spare.add(rider.spare)).max(0))));
        IntVector both = EXACT.cast(IntVector.fromArray(INTS, cells, first + PathRows.SPARE * FAN_OUT));
        spare = EXACT.cast(
                EXACT.cast(EXACT.cast(oneWhole).add(EXACT.cast(otherWhole))).sub(rider.window));
        spare = EXACT.cast(EXACT.cast(spare.add(spare)).mul(EXACT.cast(both.and(0xFFFF))));
        spare = EXACT.cast(spare.add(EXACT.cast(both.lanewise(LSHR, 16))));
        sum = EXACT.cast(sum.add(EXACT.cast(spare.max(0))));
        sum = EXACT.cast(EXACT.cast(sum)
                .sub(EXACT.cast(IntVector.fromArray(INTS, cells, first + PathRows.SLACK * FAN_OUT))));
        sum.intoArray(lowerBounds, out);
        return (int) sum.compare(VectorOperators.LE, bar).toLong();
    }

    private static int weighBoxes(
            RiderParts rider, int[] lows, int[] highs, int first, int bar, int[] lowerBounds, int out) {
        int[] parts = rider.parts;
        int at = first + PathRows.FIRST_PAIR * FAN_OUT;
        IntVector sum = EXACT.cast(IntVector.zero(INTS));
        IntVector sizes = EXACT.cast(IntVector.fromArray(INTS, lows, at + PathRows.SIZES * FAN_OUT));
        for (int part = 0; part < rider.end; part += RiderParts.PART) {
            ShortVector widest = HALVES.cast(ShortVector.zero(SHORTS));
            for (int landmark = 0; landmark < LANDMARKS; landmark++) {
                IntVector both = EXACT.cast(IntVector.broadcast(INTS, parts[part + landmark]));
                ShortVector own = HALVES.cast(both.reinterpretAsShorts());
                both = EXACT.cast(IntVector.fromArray(INTS, lows, at + landmark * FAN_OUT));
                widest = HALVES.cast(HALVES.cast(widest)
                        .max(HALVES.cast(HALVES.cast(both.reinterpretAsShorts()).sub(own))));
                both = EXACT.cast(IntVector.fromArray(INTS, highs, at + landmark * FAN_OUT));
                widest = HALVES.cast(
                        HALVES.cast(widest).max(HALVES.cast(own.sub(HALVES.cast(both.reinterpretAsShorts())))));
            }
            IntVector gaps = EXACT.cast(HALVES.cast(widest).reinterpretAsInts());
            IntVector oneGap = EXACT.cast(gaps.and(0xFFFF));
            IntVector otherGap = EXACT.cast(gaps.lanewise(LSHR, 16));
            int ticks = at + parts[part + RiderParts.FIELD] * FAN_OUT;
            IntVector low = EXACT.cast(IntVector.broadcast(INTS, parts[part + RiderParts.LOW_TICKS]));
            IntVector high = EXACT.cast(IntVector.broadcast(INTS, parts[part + RiderParts.HIGH_TICKS]));
            IntVector one = EXACT.cast(low.and(EXACT.cast(IntVector.fromArray(INTS, lows, ticks))));
            IntVector more = EXACT.cast(high.and(EXACT.cast(IntVector.fromArray(INTS, lows, ticks + 2 * FAN_OUT))));
            one = EXACT.cast(EXACT.cast(one.lanewise(BIT_COUNT)).add(EXACT.cast(more.lanewise(BIT_COUNT))));
            IntVector other = EXACT.cast(low.and(EXACT.cast(IntVector.fromArray(INTS, lows, ticks + FAN_OUT))));
            more = EXACT.cast(high.and(EXACT.cast(IntVector.fromArray(INTS, lows, ticks + 3 * FAN_OUT))));
            other = EXACT.cast(EXACT.cast(other.lanewise(BIT_COUNT)).add(EXACT.cast(more.lanewise(BIT_COUNT))));
            int size = parts[part + RiderParts.SIZE];
            one = EXACT.cast(one.max(EXACT.cast(EXACT.cast(sizes.and(0xFFFF)).add(size - rider.window))));
            other = EXACT.cast(
                    other.max(EXACT.cast(EXACT.cast(sizes.lanewise(LSHR, 16)).add(size - rider.window))));
            IntVector rest =
                    EXACT.cast(EXACT.cast(IntVector.broadcast(INTS, size)).sub(EXACT.cast(one.add(other))));
            sum = EXACT.cast(EXACT.cast(sum).add(EXACT.cast(one.mul(oneGap))));
            sum = EXACT.cast(EXACT.cast(sum).add(EXACT.cast(other.mul(otherGap))));
            sum = EXACT.cast(EXACT.cast(sum).add(EXACT.cast(rest.mul(EXACT.cast(oneGap.min(otherGap))))));
        }
        sum = EXACT.cast(EXACT.cast(sum)
                .sub(EXACT.cast(IntVector.fromArray(INTS, lows, first + PathRows.SLACK * FAN_OUT))));
        sum.intoArray(lowerBounds, out);
        return (int) sum.compare(VectorOperators.LE, bar).toLong();
    }
}
