package io.tailwatch.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BalanceTest {
    @Test
    void namesTheWorstRunAndLeavesIdleServersOutOfTheMean() {
        Balance balance = new Balance(Stream.of(
                        Balance.Span.of(60, new double[] {11, 9, 0}),
                        Balance.Span.of(61, new double[] {5, 15, 0}),
                        Balance.Span.of(62, new double[] {8, 10, 12}),
                        Balance.Span.of(63, new double[] {0, 0, 0}))
                .flatMap(Optional::stream)
                .toList());

        assertThat(balance.worst()).isEqualTo(1.5);
        assertThat(balance.describe(2)).isEqualTo("median 1.20; worst on server 1 from tick 61; in turn 1.10 1.20");
    }
}
