package io.tailwatch.gateway.http.connections;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs one event loop's TLS handshakes in short turns with its open connections. The loop itself would run all that have
 * come before it read another position. See journal/a-lost-servers-streams.md. On the loop.
 */
final class HandshakeTurns {
    static final long TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** No handshake needs more before it has had an answer. */
    private static final int MOST_HELD_BYTES = 16 << 10;

    private final EventExecutor loop;
    private final LongSupplier nanos;
    private final Arrivals<Held> greetings = new Arrivals<>();
    private final Queue<Held> begun = new ArrayDeque<>();
    private boolean due;

    HandshakeTurns(EventExecutor loop, LongSupplier nanos) {
        this.loop = loop;
        this.nanos = nanos;
    }

    private void add(Held held, ChannelHandlerContext connection) {
        if (held.hasBegun) {
            begun.add(held);
        } else {
            greetings.add(connection.channel(), held);
        }
        if (!due) {
            planTurn();
        }
    }

    /** Unlike a plain task, a scheduled one waits for the loop's next look at its sockets. */
    private void planTurn() {
        due = true;
        var _ = loop.schedule(this::turn, 0, TimeUnit.NANOSECONDS);
    }

    private void turn() {
        long start = nanos.getAsLong();
        while (isAnyWaiting() && nanos.getAsLong() - start < TURN_NANOS) {
            (begun.isEmpty() ? greetings.take() : begun.remove()).pass();
        }
        due = false;
        if (isAnyWaiting()) {
            planTurn();
        }
    }

    private boolean isAnyWaiting() {
        return !begun.isEmpty() || !greetings.isEmpty();
    }

    /** Sits before a connection's TLS handler until the handshake has ended, and keeps what comes for its turn. */
    static final class Held extends ChannelInboundHandlerAdapter {
        private final Function<EventExecutor, HandshakeTurns> turnsOf;
        private final Queue<ByteBuf> received = new ArrayDeque<>(2);
        private @Nullable ChannelHandlerContext waiting;
        private int bytes;
        private boolean hasBegun;

        Held(Function<EventExecutor, HandshakeTurns> turnsOf) {
            this.turnsOf = turnsOf;
        }

        @Override
        public void channelRead(ChannelHandlerContext connection, Object message) {
            received.add((ByteBuf) message);
            bytes += ((ByteBuf) message).readableBytes();
            if (waiting == null) {
                waiting = connection;
                // A health check may close its side as soon as it has asked.
                connection.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
                turnsOf.apply(connection.executor()).add(this, connection);
            }
            if (bytes > MOST_HELD_BYTES) {
                pass();
            }
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext connection, Object event) {
            boolean hasEnded = event instanceof ChannelInputShutdownEvent;
            if (hasEnded && hasBegun) {
                pass();
            }
            if (hasEnded && !connection.isRemoved()) {
                var _ = connection.close();
            } else {
                connection.fireUserEventTriggered(event);
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext connection) {
            waiting = null;
            received.forEach(ByteBuf::release);
            received.clear();
        }

        private void pass() {
            ChannelHandlerContext connection = waiting;
            if (connection == null) {
                return;
            }
            waiting = null;
            hasBegun = true;
            bytes = 0;
            while (!received.isEmpty()) {
                connection.fireChannelRead(received.remove());
            }
            connection.fireChannelReadComplete();
            SslHandler tls = connection.pipeline().get(SslHandler.class);
            if (!connection.isRemoved() && (tls == null || tls.handshakeFuture().isDone())) {
                connection.pipeline().remove(this);
            }
        }
    }
}
