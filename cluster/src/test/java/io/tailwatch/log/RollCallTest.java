package io.tailwatch.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RollCallTest {
    private static final long MILLIS = 1_000_000;

    @Test
    void waitsForTheGatewaysOfRecentSlotsOnly() {
        var call = new RollCall(0);
        for (int gateway = 0; gateway < 3; gateway++) {
            var _ = call.completedBy(gateway, MILLIS);
        }
        call.restart(2 * MILLIS);
        assertThat(call.completedBy(2, 31 * MILLIS)).isFalse();
        assertThat(call.completedBy(0, 31 * MILLIS)).isFalse();
        assertThat(call.completedBy(1, 32 * MILLIS)).isTrue();
        call.restart(33 * MILLIS);
        assertThat(call.completedBy(0, 61 * MILLIS)).isFalse();
        assertThat(call.completedBy(1, 61 * MILLIS)).isFalse();
        call.restart(71 * MILLIS);
        assertThat(call.completedBy(0, 121 * MILLIS)).isFalse();
        assertThat(call.completedBy(1, 121 * MILLIS))
                .as("without the one that stopped")
                .isTrue();
    }
}
