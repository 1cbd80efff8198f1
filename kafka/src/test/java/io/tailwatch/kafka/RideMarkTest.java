package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RideMarkTest {
    private static void assertOrder(RideMark first, RideMark second) {
        assertThat(RideMark.later(first, second)).isEqualTo(second);
        assertThat(RideMark.later(second, first)).isEqualTo(second);
    }

    @Test
    void statedTimesComeBeforeOffsets() {
        assertOrder(new RideMark("r", false, 10, true, "t", 0, 9), new RideMark("r", true, 20, true, "t", 0, 5));
    }

    @Test
    void offsetsComeBeforeProducersClocksAndBreakTies() {
        assertOrder(new RideMark("r", false, 20, false, "t", 0, 1), new RideMark("r", true, 10, false, "t", 0, 2));
        assertOrder(new RideMark("r", true, 10, true, "t", 0, 1), new RideMark("r", false, 10, true, "t", 0, 2));
    }

    @Test
    void acrossTopicsAnEndFollowsAStartOfTheSameTime() {
        assertOrder(
                new RideMark("r", false, 10, false, "starts", 0, 9), new RideMark("r", true, 10, false, "ends", 0, 1));
    }
}
