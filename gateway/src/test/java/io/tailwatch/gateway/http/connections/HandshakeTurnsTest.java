package io.tailwatch.gateway.http.connections;

import static io.tailwatch.gateway.http.connections.HandshakeTurns.TURN_NANOS;
import static io.tailwatch.gateway.http.connections.HandshakeTurns.YIELDING_SHARE;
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

/** On a clock that only handshakes and rests move. */
class HandshakeTurnsTest {
    private static final int IN_A_TURN = 4;
    private static final long HANDSHAKE_NANOS = TURN_NANOS / IN_A_TURN;

    private record Turn(Runnable task, long afterNanos) {}

    private final Queue<Turn> planned = new ArrayDeque<>();
    private final List<Integer> greeted = new ArrayList<>();
    private long nanos;
    private boolean yields;
    private final HandshakeTurns turns = new HandshakeTurns(loop(), () -> nanos, () -> yields);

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
        assertThat(nanos).as("with no rest").isEqualTo(101 * HANDSHAKE_NANOS);
    }

    @Test
    void duringASearchACrowdGetsOnlyItsShare() {
        yields = true;
        IntStream.range(0, 1000).forEach(this::greet);

        takeAllTurns();

        assertThat(nanos / (1000.0 * HANDSHAKE_NANOS)).isBetween(YIELDING_SHARE - 0.1, (double) YIELDING_SHARE);
    }

    @Test
    void butAFewConnectionsDoNotWait() {
        yields = true;
        for (int client = 0; client < IN_A_TURN; client++) {
            greet(client);
            takeAllTurns();
        }

        assertThat(nanos).isEqualTo(TURN_NANOS);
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
        Turn turn = planned.remove();
        nanos += turn.afterNanos;
        turn.task.run();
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
                    planned.add(new Turn((Runnable) arguments[0], (long) arguments[1]));
                    return null;
                });
    }
}
