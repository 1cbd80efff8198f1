package io.tailwatch.gateway.http.connections;

import static io.tailwatch.gateway.http.connections.HandshakeTurns.TURN_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.util.concurrent.EventExecutor;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** On a clock that only handshakes move. */
class HandshakeTurnsTest {
    private static final int IN_A_TURN = 4;
    private static final long HANDSHAKE_NANOS = TURN_NANOS / IN_A_TURN;

    private final Queue<Runnable> planned = new ArrayDeque<>();
    private final List<Integer> greeted = new ArrayList<>();
    private long nanos;
    private final HandshakeTurns turns = new HandshakeTurns(loop(), () -> nanos);

    @Test
    void aCrowdThatGreetsAtOnceLeavesTheLoopToItsSocketsAfterEachTurn() {
        IntStream.range(0, 100).forEach(this::greet);
        assertThat(greeted).isEmpty();

        takeTurn();
        assertThat(greeted).containsExactly(99, 98, 97, 96);

        greet(100);
        takeTurn();
        assertThat(greeted.get(IN_A_TURN)).isEqualTo(100);

        takeAllTurns();
        assertThat(greeted).hasSize(101);
    }

    @Test
    void oneThatGivesUpWhileItWaitsCostsNothing() {
        ByteBuf greeting = Unpooled.buffer().writeByte(0);
        EmbeddedChannel connection = connection(0);
        connection.writeInbound(greeting);

        connection.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        takeAllTurns();

        assertThat(connection.isOpen()).isFalse();
        assertThat(greeted).isEmpty();
        assertThat(greeting.refCnt()).isZero();
    }

    private void greet(int client) {
        connection(client).writeInbound(Unpooled.buffer().writeByte(0));
    }

    private EmbeddedChannel connection(int client) {
        return new EmbeddedChannel(new HandshakeTurns.Held(_ -> turns), new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext connection, ByteBuf greeting) {
                greeted.add(client);
                nanos += HANDSHAKE_NANOS;
            }
        });
    }

    private void takeTurn() {
        planned.remove().run();
    }

    private void takeAllTurns() {
        while (!planned.isEmpty()) {
            takeTurn();
        }
    }

    /** It only schedules. */
    private EventExecutor loop() {
        return (EventExecutor) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventExecutor.class}, (_, _, arguments) -> {
                    assertThat(arguments[1]).as("its rest").isEqualTo(0L);
                    planned.add((Runnable) arguments[0]);
                    return null;
                });
    }
}
