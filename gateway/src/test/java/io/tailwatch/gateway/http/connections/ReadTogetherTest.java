package io.tailwatch.gateway.http.connections;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import org.junit.jupiter.api.Test;

class ReadTogetherTest {
    private long nanos;
    private int pauses;
    private final ReadTogether strategy = new ReadTogether(() -> nanos, length -> {
        nanos += length;
        pauses++;
    });

    @Test
    void pausesOnlyWhileRequestsComeByTheThousandAndNoTaskWaits() throws Exception {
        assertThat(pausesInASecond(500)).isZero();
        assertThat(pausesInASecond(4000)).isGreaterThan(300);

        pauses = 0;
        assertThat(strategy.calculateStrategy(() -> 7, true)).isEqualTo(7);
        assertThat(pauses).isZero();

        pausesInASecond(500);
        assertThat(pausesInASecond(500)).isZero();
    }

    private int pausesInASecond(int requests) throws Exception {
        pauses = 0;
        long gap = 1_000_000_000L / requests;
        for (long end = nanos + 1_000_000_000L; nanos < end; ) {
            long before = nanos;
            if (strategy.calculateStrategy(() -> (int) ((nanos - before) / gap), false) == SelectStrategy.SELECT) {
                nanos += gap;
            }
        }
        return pauses;
    }
}
