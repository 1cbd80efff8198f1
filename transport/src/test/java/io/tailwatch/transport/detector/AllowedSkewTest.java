package io.tailwatch.transport.detector;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Only two servers are up, and server 1's wall clock is wrong by no more than is allowed. */
@ParameterizedClass
@ValueSource(ints = {-240, -205, 190, 205, 225, 240})
class AllowedSkewTest {
    private final SteppedDetectors cluster = new SteppedDetectors(3, 1);
    private final int skewMillis;

    AllowedSkewTest(int skewMillis) {
        this.skewMillis = skewMillis;
        cluster.wallErrors[1] = skewMillis * MILLI;
        cluster.time.advance(Duration.ofSeconds(1));
        cluster.ended.add(2);
        cluster.time.advance(Duration.ofSeconds(1));
    }

    @Test
    void theyServeAfterBothRestart() {
        cluster.restart(0);
        cluster.restart(1);
        assertBothServeWithin(Math.abs(skewMillis) + 5);
    }

    @Test
    void oneThatRestartsKeepsTheRightTime() {
        cluster.restart(0);
        assertBothServeWithin(10);
        cluster.restart(1);
        assertBothServeWithin(Math.abs(skewMillis) > 200 ? 10 : 200);
    }

    private void assertBothServeWithin(long millis) {
        cluster.time.advance(Duration.ofSeconds(5));
        for (FailureDetector server : List.of(cluster.all.get(0), cluster.all.get(1))) {
            assertThat(server.hasMajority()).isTrue();
            assertThat(server.nowMillis()).isCloseTo(cluster.time.wall().millis(), within(millis));
        }
    }
}
