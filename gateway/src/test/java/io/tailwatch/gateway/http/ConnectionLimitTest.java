package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tailwatch.testkit.SimulatedTime;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    @Test
    void aSenderGoesAheadOfACrowdThatWaitsForItsHandshakes() {
        SimulatedTime time = new SimulatedTime(1, Instant.EPOCH);
        ConnectionLimit limit = new ConnectionLimit(1000, time, () -> false);
        EmbeddedChannel listener = new EmbeddedChannel(limit);
        limit.favour("10.0.0.2");
        for (int i = 0; i < 100; i++) {
            listener.writeInbound(from("10.0.0.1"));
        }
        EmbeddedChannel sender = from("10.0.0.2");
        listener.writeInbound(sender);
        assertThat(listener.inboundMessages()).hasSize(40);

        for (int admitted : new int[] {80, 101}) {
            time.advance(Duration.ofSeconds(1));
            listener.advanceTimeBy(1, TimeUnit.SECONDS);
            listener.runScheduledPendingTasks();
            assertThat(listener.inboundMessages()).hasSize(admitted).element(40).isSameAs(sender);
        }
    }

    private static EmbeddedChannel from(String address) {
        return new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.ofLiteral(address), 1);
            }
        };
    }
}
