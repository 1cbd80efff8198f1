package io.tailwatch.engine.prediction;

import static io.tailwatch.roads.distance.Landmarks.LANDMARKS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tailwatch.roads.distance.VectorClasses;
import java.util.Arrays;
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

    private static final VectorShuffle<Integer> SWAP_NEIGHBOURS = VectorShuffle.fromOp(INTS, i -> i ^ 1);
    private static final VectorMask<Integer> SECOND_QUARTERS = VectorMask.fromLong(INTS, 0xCCCC);
    private static final VectorShuffle<Integer> FIRST_POINT = VectorShuffle.fromOp(INTS, i -> i % LANDMARKS);
    private static final Class<? extends IntVector> EXACT = VectorClasses.of(INTS);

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

    @Override
    public void sumUnwrapped(AnchoredBounds.Lanes rider, Sketches sketches, AnchoredBounds.Batch batch) {
        Arrays.fill(batch.lowerBounds, 0, batch.size, 0);
        for (int i = 0; i < Sketches.SIZE; i += 2 * INTS.length()) {
            sumTwoUnwrapped(rider.sums, rider.ticks, i, sketches, batch);
        }
        for (int n = 0; n < batch.size; n++) {
            batch.lowerBounds[n] = Math.max(0, batch.lowerBounds[n]);
        }
    }

    /** A path that may have wrapped gets a negative sum. */
    private static void sumTwoUnwrapped(int[] sums, int[] ticks, int i, Sketches sketches, AnchoredBounds.Batch batch) {
        int j = i + INTS.length();
        for (int n = 0; n < batch.size; n++) {
            int[] paths = sketches.slab(batch.addresses[n]);
            int at = Sketches.start(batch.addresses[n]);
            IntVector readings = EXACT.cast(IntVector.fromArray(INTS, batch.readings, batch.anchors[n] * LANDMARKS));
            readings = EXACT.cast(readings.rearrange(FIRST_POINT));
            IntVector farthest = EXACT.cast(IntVector.zero(INTS));
            IntVector anchor;
            IntVector off;
            IntVector pairs = EXACT.cast(IntVector.fromArray(INTS, paths, at + i));
            anchor = EXACT.cast(readings.mul(EXACT.cast(IntVector.fromArray(INTS, ticks, i))));
            off = EXACT.cast(EXACT.cast(pairs.sub(anchor)).lanewise(LSHL, Short.SIZE));
            off = EXACT.cast(off.lanewise(ASHR, Short.SIZE));
            farthest = EXACT.cast(farthest.max(EXACT.cast(off.abs())));
            off = EXACT.cast(EXACT.cast(off.add(anchor)).sub(EXACT.cast(IntVector.fromArray(INTS, sums, i))));
            IntVector even = EXACT.cast(off.abs());
            anchor = EXACT.cast(readings.mul(EXACT.cast(IntVector.fromArray(INTS, ticks, Sketches.SIZE + i))));
            off = EXACT.cast(pairs.sub(EXACT.cast(anchor.lanewise(LSHL, Short.SIZE))));
            off = EXACT.cast(off.lanewise(ASHR, Short.SIZE));
            farthest = EXACT.cast(farthest.max(EXACT.cast(off.abs())));
            off = EXACT.cast(
                    EXACT.cast(off.add(anchor)).sub(EXACT.cast(IntVector.fromArray(INTS, sums, Sketches.SIZE + i))));
            IntVector odd = EXACT.cast(off.abs());
            IntVector next = EXACT.cast(IntVector.fromArray(INTS, paths, at + j));
            anchor = EXACT.cast(readings.mul(EXACT.cast(IntVector.fromArray(INTS, ticks, j))));
            off = EXACT.cast(EXACT.cast(next.sub(anchor)).lanewise(LSHL, Short.SIZE));
            off = EXACT.cast(off.lanewise(ASHR, Short.SIZE));
            farthest = EXACT.cast(farthest.max(EXACT.cast(off.abs())));
            off = EXACT.cast(EXACT.cast(off.add(anchor)).sub(EXACT.cast(IntVector.fromArray(INTS, sums, j))));
            IntVector evenNext = EXACT.cast(off.abs());
            anchor = EXACT.cast(readings.mul(EXACT.cast(IntVector.fromArray(INTS, ticks, Sketches.SIZE + j))));
            off = EXACT.cast(next.sub(EXACT.cast(anchor.lanewise(LSHL, Short.SIZE))));
            off = EXACT.cast(off.lanewise(ASHR, Short.SIZE));
            farthest = EXACT.cast(farthest.max(EXACT.cast(off.abs())));
            off = EXACT.cast(
                    EXACT.cast(off.add(anchor)).sub(EXACT.cast(IntVector.fromArray(INTS, sums, Sketches.SIZE + j))));
            IntVector oddNext = EXACT.cast(off.abs());
            off = EXACT.cast(EXACT.cast(evenNext.blend(even, SECOND_HALVES)).rearrange(SWAP_HALVES));
            even = EXACT.cast(off.max(EXACT.cast(even.blend(evenNext, SECOND_HALVES))));
            off = EXACT.cast(EXACT.cast(oddNext.blend(odd, SECOND_HALVES)).rearrange(SWAP_HALVES));
            odd = EXACT.cast(off.max(EXACT.cast(odd.blend(oddNext, SECOND_HALVES))));
            off = EXACT.cast(EXACT.cast(odd.blend(even, SECOND_QUARTERS)).rearrange(SWAP_QUARTERS));
            IntVector widest = EXACT.cast(off.max(EXACT.cast(even.blend(odd, SECOND_QUARTERS))));
            widest = EXACT.cast(widest.max(EXACT.cast(widest.rearrange(SWAP_NEIGHBOURS))));
            long unsure = farthest.compare(VectorOperators.GE, batch.slacks[n]).toLong();
            int twice = EXACT.cast(widest.min(WIDEST)).reduceLanes(VectorOperators.ADD);
            batch.lowerBounds[n] += (twice >> 1) - (unsure << Integer.SIZE);
        }
    }
}
