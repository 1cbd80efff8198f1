package io.tailwatch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ConnectTimeoutException;
import java.net.ConnectException;
import org.junit.jupiter.api.Test;

class FailuresTest {
    @Test
    void onlyARefusalShowsThatAPortIsClosed() {
        assertThat(Failures.isClosedPort(new ConnectException("Connection refused: /127.0.0.1:1")))
                .isTrue();
        assertThat(Failures.isClosedPort(
                        new ConnectException("finishConnect(..) failed with error(-111): Connexion refusée")))
                .isTrue();
        assertThat(Failures.isClosedPort(
                        new ConnectException("connect(..) failed with error(-99): Cannot assign requested address")))
                .isFalse();
        assertThat(Failures.isClosedPort(new ConnectTimeoutException("connection timed out")))
                .isFalse();
    }
}
