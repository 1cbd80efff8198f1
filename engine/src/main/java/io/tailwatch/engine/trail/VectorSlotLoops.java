package io.tailwatch.engine.trail;

import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/** The same with one slot in each lane. */
final class VectorSlotLoops extends SlotLoops {
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final int[] LANES = IntStream.range(0, INTS.length()).toArray();

    VectorSlotLoops(Gates gates, int[] depths, int[] rows) {
        super(gates, depths, rows);
    }

    @Override
    void fillRow(int row, int count, int[] ways) {
        if (count == 1) {
            super.fillRow(row, count, ways);
            return;
        }
        for (int i = 0; i < count; i += INTS.length()) {
            IntVector least = IntVector.broadcast(INTS, Integer.MAX_VALUE);
            for (int gate = 0; gate < gates.count(); gate++) {
                IntVector depth = IntVector.fromArray(INTS, depths, gate * count + i);
                least = least.min(depth.add(depth).add(ways[gate]));
            }
            least.intoArray(rows, row + i);
        }
    }

    @Override
    void readRun(int[] offsets, int from, int to, Road road, int firstSlot, int[] terms) {
        if (to - from == 1) {
            super.readRun(offsets, from, to, road, firstSlot, terms);
            return;
        }
        for (int i = from; i < to; i += INTS.length()) {
            IntVector toFirst =
                    IntVector.fromArray(INTS, offsets, i).add(road.start).abs();
            IntVector slots = IntVector.fromArray(INTS, LANES, 0).add(firstSlot + i);
            IntVector along = IntVector.broadcast(INTS, Gates.SHUT);
            for (int stand = road.latestStand; stand != Gates.NO_STAND; stand = gates.earlierStands[stand]) {
                // As in Gates.along.
                IntVector barred = slots.sub(gates.firstSlots[stand])
                        .or(IntVector.broadcast(INTS, gates.lastSlots[stand]).sub(slots))
                        .lanewise(ASHR, 31)
                        .lanewise(LSHR, 1);
                along = along.min(toFirst.sub(gates.standWays[stand]).abs().or(barred));
            }
            IntVector first = toFirst.min(Gates.SHUT);
            IntVector last = IntVector.broadcast(INTS, road.length).sub(toFirst).min(Gates.SHUT);
            along.add(along)
                    .min(first.add(first).add(IntVector.fromArray(INTS, rows, road.firstRow + i)))
                    .min(last.add(last).add(IntVector.fromArray(INTS, rows, road.lastRow + i)))
                    .intoArray(terms, i);
        }
    }
}
