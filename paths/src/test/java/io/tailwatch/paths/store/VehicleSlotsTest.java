package io.tailwatch.paths.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class VehicleSlotsTest {
    @Test
    void equalsAMapAsFleetsGrowAndShrink() {
        var random = new SplittableRandom(1);
        long[] ids = random.longs(3000, 0, Long.MAX_VALUE)
                .map(id -> id >>> random.nextInt(Long.SIZE))
                .toArray();
        var slots = new VehicleSlots();
        Map<Long, Integer> expected = new HashMap<>();
        for (int round = 0; round < 300; round++) {
            random.ints(random.nextInt(1 << random.nextInt(13)), 0, ids.length).forEach(i -> {
                int slot = slots.findOrAdd(ids[i]);
                assertThat(expected.computeIfAbsent(ids[i], _ -> slot)).isEqualTo(slot);
            });
            double leaving = random.nextDouble() / (random.nextBoolean() ? 1 : 20);
            expected.values().removeIf(_ -> random.nextDouble() < leaving);
            var kept = new BitSet();
            expected.values().forEach(kept::set);
            slots.keepOnly(kept);

            assertThat(slots.findAll(ids, ids.length))
                    .isEqualTo(Arrays.stream(ids)
                            .mapToInt(id -> expected.getOrDefault(id, VehicleSlots.ABSENT))
                            .toArray());
            assertThat(slots.size()).isEqualTo(expected.size()).isEqualTo(kept.cardinality());
            expected.forEach((id, slot) -> assertThat(slots.vehicles()[slot]).isEqualTo(id));
        }
    }
}
