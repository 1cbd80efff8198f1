package io.tailwatch.paths.store;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A search for those of a batch's refused fixes that named no tick, by vehicle, time and place. See {@link PositionTable#findRepeats}. */
final class RepeatSearch {
    private final int[] slots;
    private final long[] points;
    private final long[] stamps;
    private final byte[] outcomes;
    private final int[] sought;
    private final long oldest;

    RepeatSearch(int[] slots, long[] points, long[] stamps, byte[] outcomes) {
        this.slots = slots;
        this.points = points;
        this.stamps = stamps;
        this.outcomes = outcomes;
        sought = IntStream.range(0, stamps.length)
                .filter(i -> slots[i] != VehicleSlots.ABSENT
                        && Stamp.namesNoTick(stamps[i])
                        && PositionTable.isRefusal(outcomes[i]))
                .toArray();
        oldest = Arrays.stream(sought)
                .mapToLong(i -> Stamp.millis(stamps[i]))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void lookIn(TickTimes tick, IntToLongFunction pointOfSlot) {
        if (tick.newest() < oldest) {
            return;
        }
        for (int i : sought) {
            if (outcomes[i] != PositionTable.REPEATED && tick.hasFix(slots[i], Stamp.millis(stamps[i]))) {
                outcomes[i] = OpenTick.repeat(pointOfSlot.applyAsLong(slots[i]), points[i]);
            }
        }
    }
}
