package io.tailwatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.Closes.Distance;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClosesTest {
    private static final long MILLI = 1_000_000;

    @Test
    void aTickWithNoReplyYetClosesAsTheTwoBeforeItSuggest() {
        var closes = new Closes();
        closes.learn(5, 0, Duration.ofMillis(1500));
        assertThat(closes.lastNanos(8)).isEmpty();

        closes.learn(7, 2000 * MILLI, Duration.ofMillis(1500));

        assertThat(closes.lastNanos(7)).hasValue(3500 * MILLI);
        assertThat(closes.lastNanos(8)).hasValue(4500 * MILLI);
    }

    @Test
    void theQuickestRequestTellsWhenATickCloses() {
        var closes = new Closes();
        closes.learn(7, 0, Duration.ofSeconds(1));
        closes.learn(7, 100 * MILLI, Duration.ofMillis(1400));
        closes.learn(7, 200 * MILLI, Duration.ofMillis(900));

        assertThat(closes.distance(7, 1000 * MILLI)).isEqualTo(Distance.FAR);
        assertThat(closes.distance(7, 1450 * MILLI)).isEqualTo(Distance.NEAR);
        assertThat(closes.distance(7, 1510 * MILLI)).isEqualTo(Distance.NEAR);
        assertThat(closes.distance(7, 1700 * MILLI)).isEqualTo(Distance.FAR);
        assertThat(closes.distance(8, 1450 * MILLI)).isEqualTo(Distance.UNKNOWN);
    }

    @Test
    void itLearnsTheLowerTicksOfAClusterWithLongerOnes() {
        var closes = new Closes();
        for (long tick = 2000; tick < 2300; tick++) {
            closes.learn(tick, 0, Duration.ofMillis(900));
        }

        closes.learn(1150, 0, Duration.ofNanos(7));

        assertThat(closes.lastNanos(1150)).hasValue(7);
    }
}
