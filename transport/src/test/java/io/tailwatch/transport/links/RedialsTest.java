package io.tailwatch.transport.links;

import static io.tailwatch.transport.detector.DetectorTimes.MILLI;
import static io.tailwatch.transport.detector.DetectorTimes.STEP;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RedialsTest {
    private static final long SECOND = 1_000 * MILLI;

    private final Redials redials = new Redials(0);
    private long now;

    private int dialsInASecond(boolean portIsClosed) {
        int dials = 0;
        for (long end = now + SECOND; now < end; now += STEP) {
            if (redials.isDue(now)) {
                dials++;
                redials.failed(portIsClosed, now);
            }
        }
        return dials;
    }

    @Test
    void aPortThatStaysClosedIsSeldomDialledUntilItsServerCalls() {
        assertThat(dialsInASecond(true)).isGreaterThanOrEqualTo(10);
        assertThat(dialsInASecond(true)).isBetween(1, 2);

        redials.failed(true, now);
        redials.heard();
        assertThat(redials.isDue(now + 2 * STEP)).isTrue();
    }

    @Test
    void anyOtherFailureIsRetriedSoonSinceACutHealsWithoutACall() {
        dialsInASecond(false);
        assertThat(dialsInASecond(false)).isEqualTo(20);
    }

    @Test
    void aCallDoesNotShortenTheWaitAfterAnObjection() {
        redials.objected(0);
        redials.heard();
        assertThat(redials.isDue(SECOND - 1)).isFalse();
        assertThat(redials.isDue(SECOND)).isTrue();
    }
}
