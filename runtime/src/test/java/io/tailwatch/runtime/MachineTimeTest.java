package io.tailwatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineTimeTest {
    @Test
    void guestsTimeIsNotCountedTwice() {
        assertThat(MachineTime.parse("cpu  1 20 300 9000000 8000000 4000 50000 600000 7 7"))
                .isEqualTo(new MachineTime(17_654_321, 600_000));
    }

    @Test
    void aKernelThatCountsNoStolenTimeTellsNothing() {
        assertThat(MachineTime.parse("cpu  1 20 300 9000")).isEqualTo(MachineTime.UNKNOWN);
    }
}
