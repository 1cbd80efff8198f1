package io.tailwatch.engine.trail;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.NE;

import io.tailwatch.roads.distance.VectorClasses;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** The same with one slot in each lane. No vector is carried round a loop, as the compiler may box one that is. */
final class VectorSlotLoops extends SlotLoops {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int[] LANES = IntStream.range(0, INTS.length()).toArray();
    private static final Class<? extends IntVector> EXACT = VectorClasses.of(INTS);
    private static final int[] PAST_END = IntStream.range(0, 2 * INTS.length())
            .map(i -> i < INTS.length() ? Integer.MIN_VALUE : Integer.MAX_VALUE)
            .toArray();

    VectorSlotLoops(Gates gates, int[] depths, int[] rows) {
        super(gates, depths, rows);
    }

    @Override
    void fillRow(int row, int count, int[] ways) {
        int gateCount = gates.count();
        if (count == 1) {
            rows[row] = leastWay(gateCount, ways);
            return;
        }
        for (int i = 0; i < count; i += INTS.length()) {
            EXACT.cast(IntVector.broadcast(INTS, Integer.MAX_VALUE)).intoArray(rows, row + i);
        }
        for (int gate = 0; gate < gateCount; gate += 2) {
            int next = Math.min(gate + 1, gateCount - 1);
            for (int i = 0; i < count; i += INTS.length()) {
                IntVector one = EXACT.cast(IntVector.fromArray(INTS, depths, gate * count + i));
                IntVector other = EXACT.cast(IntVector.fromArray(INTS, depths, next * count + i));
                one = EXACT.cast(EXACT.cast(one.add(one)).add(ways[gate]));
                other = EXACT.cast(EXACT.cast(other.add(other)).add(ways[next]));
                EXACT.cast(EXACT.cast(one.min(other)).min(EXACT.cast(IntVector.fromArray(INTS, rows, row + i))))
                        .intoArray(rows, row + i);
            }
        }
    }

    /** For a single slot, with one gate in each lane. */
    private int leastWay(int gateCount, int[] ways) {
        int least = Integer.MAX_VALUE;
        for (int gate = 0; gate < gateCount; gate += INTS.length()) {
            IntVector depth = EXACT.cast(IntVector.fromArray(INTS, depths, gate));
            IntVector way =
                    EXACT.cast(EXACT.cast(depth.add(depth)).add(EXACT.cast(IntVector.fromArray(INTS, ways, gate))));
            least = Math.min(
                    least,
                    EXACT.cast(way.max(EXACT.cast(IntVector.fromArray(INTS, PAST_END, pastEnd(gateCount - gate)))))
                            .reduceLanes(MIN));
        }
        return least;
    }

    /** Where the vector starts that raises all lanes but so many to the greatest int. */
    private static int pastEnd(int left) {
        return Math.max(0, INTS.length() - left);
    }

    @Override
    void readRun(int[] offsets, int from, int to, Road road, int firstSlot, int[] terms) {
        if (to - from == 1) {
            super.readRun(offsets, from, to, road, firstSlot, terms);
            return;
        }
        for (int i = from; i < to; i += INTS.length()) {
            IntVector toFirst = EXACT.cast(
                    EXACT.cast(EXACT.cast(IntVector.fromArray(INTS, offsets, i)).add(road.start))
                            .abs());
            IntVector first = EXACT.cast(toFirst.min(Gates.SHUT));
            IntVector last = EXACT.cast(
                    EXACT.cast(EXACT.cast(toFirst.neg()).add(road.length)).min(Gates.SHUT));
            first = EXACT.cast(
                    EXACT.cast(first.add(first)).add(EXACT.cast(IntVector.fromArray(INTS, rows, road.firstRow + i))));
            last = EXACT.cast(
                    EXACT.cast(last.add(last)).add(EXACT.cast(IntVector.fromArray(INTS, rows, road.lastRow + i))));
            EXACT.cast(EXACT.cast(first.min(last)).min(2 * Gates.SHUT)).intoArray(terms, i);
            for (int stand = road.latestStand; stand != Gates.NO_STAND; stand = gates.earlierStands[stand]) {
                // As in Gates.along.
                IntVector slots = EXACT.cast(
                        EXACT.cast(IntVector.fromArray(INTS, LANES, 0)).add(firstSlot + i));
                IntVector barred = EXACT.cast(EXACT.cast(slots.neg()).add(gates.lastSlots[stand]));
                barred = EXACT.cast(barred.or(EXACT.cast(slots.sub(gates.firstSlots[stand]))));
                barred = EXACT.cast(EXACT.cast(barred.lanewise(ASHR, 31)).lanewise(LSHR, 1));
                IntVector along = EXACT.cast(
                        EXACT.cast(toFirst.sub(gates.standWays[stand])).abs());
                along = EXACT.cast(EXACT.cast(along.or(barred)).min(Gates.SHUT));
                EXACT.cast(EXACT.cast(along.add(along)).min(EXACT.cast(IntVector.fromArray(INTS, terms, i))))
                        .intoArray(terms, i);
            }
        }
    }

    @Override
    long changes(int[] edges, int count) {
        long bits = 0;
        for (int i = 0; i < count; i += INTS.length()) {
            bits |= EXACT.cast(IntVector.fromArray(INTS, edges, i))
                            .compare(NE, EXACT.cast(IntVector.fromArray(INTS, edges, i + 1)))
                            .toLong()
                    << i;
        }
        return bits & ((1L << count) - 1);
    }

    @Override
    int gap(int[] sides, int boxes, int from, int to, int west, int east, int south, int north) {
        int least = Integer.MAX_VALUE;
        for (int at = from; at < to; at += INTS.length()) {
            IntVector inX = EXACT.cast(EXACT.cast(
                            EXACT.cast(IntVector.fromArray(INTS, sides, at)).sub(east))
                    .max(EXACT.cast(EXACT.cast(IntVector.fromArray(INTS, sides, at + boxes))
                            .add(west))));
            IntVector inY = EXACT.cast(EXACT.cast(EXACT.cast(IntVector.fromArray(INTS, sides, at + 2 * boxes))
                            .sub(north))
                    .max(EXACT.cast(EXACT.cast(IntVector.fromArray(INTS, sides, at + 3 * boxes))
                            .add(south))));
            least = Math.min(
                    least,
                    EXACT.cast(EXACT.cast(inX.max(inY))
                                    .max(EXACT.cast(IntVector.fromArray(INTS, PAST_END, pastEnd(to - at)))))
                            .reduceLanes(MIN));
        }
        return least;
    }
}
