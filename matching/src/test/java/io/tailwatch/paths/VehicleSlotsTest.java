package io.tailwatch.paths;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VehicleSlotsTest {
    @Test
    void aBatchFindsTheSameSlotsInAnyOrder() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 200; round++) {
            var slots = new VehicleSlots();
            long[] fleet = random.longs(1 + random.nextInt(1000), 0, 5000).toArray();
            random.longs(500, 0, 5000).forEach(slots::findOrAdd);
            slots.expect(new IntArrayList(
                    Arrays.stream(fleet).mapToInt(slots::findOrAdd).toArray()));
            var used = new BitSet();
            used.set(0, slots.limit());
            random.ints(round % 20, 0, slots.limit()).forEach(used::clear);
            slots.keepOnly(used);
            // Others take the freed slots.
            random.longs(round % 10, 0, 5000).forEach(slots::findOrAdd);
            // Strangers, vehicles out of turn, and the id that marks a free slot.
            random.ints(round, 0, fleet.length).forEach(i -> fleet[i] = i % 5 == 0 ? -1 : random.nextInt(5000));

            int[] found = new int[fleet.length];
            slots.findAll(fleet, fleet.length, found);
            assertThat(found)
                    .isEqualTo(Arrays.stream(fleet).mapToInt(slots::find).toArray());
        }
    }
}
