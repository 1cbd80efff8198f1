package io.tailwatch.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SuspicionTest {
    private final Suspicion suspicion = new Suspicion();

    @Test
    void whatStaysInSightBecomesSure() {
        for (long now = 0; now < 4_500; now += 500) {
            assertThat(suspicion.isSure(true, 3, now)).isFalse();
        }
        assertThat(suspicion.isSure(true, 3, 4_500)).isTrue();
        assertThat(suspicion.isSure(true, 4, 4_600)).isFalse();
    }

    @Test
    void twoGlimpsesWithAPauseBetweenThemDoNot() {
        assertThat(suspicion.isSure(true, 3, 0)).isFalse();
        assertThat(suspicion.isSure(true, 3, 60_000)).isFalse();
    }
}
