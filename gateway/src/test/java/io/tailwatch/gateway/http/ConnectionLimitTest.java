package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    /** With epoll, Netty accepts one connection for each read, whatever it is told. */
    @Test
    void aTurnAcceptsManyEvenIfEachComesInAReadOfItsOwn() {
        EmbeddedChannel worker = new EmbeddedChannel();
        EmbeddedChannel listener = new EmbeddedChannel(new ConnectionLimit(1000, worker.eventLoop()));
        for (int turn = 1; turn <= 3; turn++) {
            while (listener.config().isAutoRead()) {
                listener.writeInbound(new EmbeddedChannel());
            }
            assertThat(listener.inboundMessages()).hasSize(128 * turn);

            worker.runPendingTasks();
            worker.advanceTimeBy(1, TimeUnit.SECONDS);
            worker.runScheduledPendingTasks();
        }
    }
}
