package io.tailwatch.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class PositionCountsTest {
    @Test
    void aFleetThatShrankEarlierHidesNoHole() {
        NavigableMap<Long, Integer> earlier = new TreeMap<>();
        for (long tick = 0; tick < 2200; tick += tick < 2040 ? 120 : 1) {
            earlier.put(tick, Math.clamp(100 - (tick - 600) / 15, 40, 100));
        }
        int[] ride = new int[100];
        Arrays.fill(ride, 40);
        Arrays.fill(ride, 50, 55, 2);

        assertThat(Hole.among(2200, ride, PositionCounts.weighed(earlier), List.of()))
                .containsExactly(new Hole(2250, 2254, 2, 40));
    }
}
