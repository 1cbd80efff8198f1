package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ChaseTest {
    private final Chase chase = new Chase();

    private boolean isLostAt(long millis, long saved, long late) {
        return chase.isLostAt(millis * 1_000_000, Duration.ofSeconds(1), saved, late);
    }

    @Test
    void aTaskThatIsLateForAWholeTickGivesUp() {
        assertThat(isLostAt(0, 9000, 0)).isFalse();
        assertThat(isLostAt(300, 9000, 500)).isFalse();
        assertThat(isLostAt(1300, 9100, 2000)).isTrue();
    }

    @Test
    void oneThatSavesMostOfEachTickOrMeetsAnotherOutageDoesNot() {
        for (long tick = 0; tick < 5; tick++) {
            assertThat(isLostAt(1000 * tick, 900 * tick, 100 * tick)).isFalse();
        }
        assertThat(isLostAt(60_000, 4000, 100_000)).isFalse();
    }
}
