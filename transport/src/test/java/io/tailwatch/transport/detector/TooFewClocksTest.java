package io.tailwatch.transport.detector;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs, where no majority of clocks is left to outvote a wrong one. */
class TooFewClocksTest {
    private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

    @Test
    @ExpectedToFail(value = "journal/bugs/clocks/too-few-clocks.md", withExceptions = AssertionError.class)
    void twoOfThreeStartThoughOneOfTheirClocksIsWrong() {
        var cluster = new SteppedDetectors(3, 1);
        cluster.ended.add(2);
        cluster.wallErrors[1] = HOUR_NANOS;
        cluster.restart(0);
        cluster.restart(1);

        cluster.time.advance(Duration.ofMinutes(1));

        assertThat(cluster.all.getFirst().hasMajority()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/clocks/too-few-clocks.md", withExceptions = AssertionError.class)
    void aServerAloneDoesNotFollowALeapOfItsClocks() {
        var cluster = new SteppedDetectors(1, 1);
        cluster.wallErrors[0] = HOUR_NANOS;
        cluster.monotonicErrors[0] = HOUR_NANOS;

        cluster.time.advance(Duration.ofMinutes(1));

        assertThat(cluster.all.getFirst().nowMillis())
                .isLessThan(cluster.time.wall().millis() + 1000);
    }
}
