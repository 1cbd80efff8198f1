package io.tailwatch.gateway.http.connections;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.RequestMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A sender's requests on one connection all have the same head. Once a route has answered one, and made it {@link Repeatable}, this
 * takes the next ones straight from their bytes, past the decoder, Vert.x and the router. It writes only successes, and passes all
 * else on as it came. It leaves a connection for good if it cannot be sure where a request begins. See journal/small-json-requests.md.
 */
final class RepeatedRequests extends ChannelDuplexHandler {
    /** Beside more, the usual way costs little. */
    private static final int MOST_BODY_BYTES = 128 << 10;

    /** Then a request goes the usual way, and so shows Vert.x that the connection is not idle. */
    private static final long TRUSTED_NANOS = TimeUnit.SECONDS.toNanos(60);

    private static final byte[] REPLY_START =
            "HTTP/1.1 200 OK\r\nCache-Control: no-store\r\nContent-Type: application/json\r\ncontent-length: "
                    .getBytes(ISO_8859_1);

    private enum State {
        BETWEEN,
        /** The request is the decoder's, until its reply has been taken. */
        PASSING,
        READING,
        ANSWERING
    }

    private final RequestMemory memory;
    private final IdleConnections idle;
    private State state = State.BETWEEN;

    /** Of the last request that was passed on. */
    private @Nullable RequestHead head;

    private @Nullable Repeatable route;
    private long trustedFromNanos;

    /** Of the present request. */
    private int bytesToCome;

    // The request that this answers.
    private byte[] request = {};
    private int headBytes;
    private RequestMemory.@Nullable Share share;

    /** The bytes, the end of input and the promises to close that have come since. */
    private final List<Object> later = new ArrayList<>(0);

    RepeatedRequests(RequestMemory memory, IdleConnections idle) {
        this.memory = memory;
        this.idle = idle;
    }

    /** For the request that was passed on, before its reply. */
    void allow(Repeatable repeatable) {
        route = repeatable;
        trustedFromNanos = System.nanoTime();
    }

    /** The network has taken the reply to a request that was passed on. */
    void replyTaken(ChannelHandlerContext connection) {
        if (state == State.PASSING && bytesToCome == 0) {
            state = State.BETWEEN;
        } else {
            leave(connection);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext connection, Object message) {
        ByteBuf read = (ByteBuf) message;
        if (!read.isReadable()) {
            read.release();
            return;
        }
        switch (state) {
            case BETWEEN -> begin(connection, read);
            case PASSING -> pass(connection, read);
            case READING -> gather(connection, read);
            case ANSWERING -> keepForLater(connection, read);
        }
    }

    private void begin(ChannelHandlerContext connection, ByteBuf read) {
        byte[] first = ByteBufUtil.getBytes(read, read.readerIndex(), Math.min(read.readableBytes(), MOST_BODY_BYTES));
        RequestHead.Frame frame = head == null || route == null ? null : head.frameOf(first);
        if (frame == null
                || frame.bodyBytes() > MOST_BODY_BYTES
                || read.readableBytes() > Math.min(first.length, frame.headBytes() + frame.bodyBytes())
                || System.nanoTime() - trustedFromNanos > TRUSTED_NANOS) {
            beginToPass(connection, first, read);
            return;
        }
        read.release();
        state = State.READING;
        headBytes = frame.headBytes();
        int size = headBytes + frame.bodyBytes();
        bytesToCome = size - first.length;
        request = bytesToCome == 0 ? first : Arrays.copyOf(first, size);
        share = memory.open(() -> connection.executor().execute(() -> giveWay(connection)));
        if (!share.add(Bodies.OVERHEAD_BYTES + (long) size)) {
            passInstead(connection);
        } else if (bytesToCome == 0) {
            answer(connection);
        } else {
            idle.add(connection.channel());
        }
    }

    private void beginToPass(ChannelHandlerContext connection, byte[] first, ByteBuf read) {
        route = null;
        head = RequestHead.at(first);
        RequestHead.Frame frame = head == null ? null : head.frameOf(first);
        bytesToCome = frame == null ? 0 : frame.headBytes() + frame.bodyBytes();
        state = State.PASSING;
        pass(connection, read);
    }

    private void pass(ChannelHandlerContext connection, ByteBuf read) {
        bytesToCome -= read.readableBytes();
        if (bytesToCome < 0) {
            leave(connection);
        }
        connection.fireChannelRead(read);
    }

    private void leave(ChannelHandlerContext connection) {
        if (!connection.isRemoved()) {
            connection.pipeline().remove(this);
        }
    }

    private void gather(ChannelHandlerContext connection, ByteBuf read) {
        int length = read.readableBytes();
        if (length > bytesToCome) {
            later.add(read);
            passInstead(connection);
            return;
        }
        read.readBytes(request, request.length - bytesToCome, length).release();
        bytesToCome -= length;
        if (bytesToCome == 0) {
            answer(connection);
        }
    }

    private void giveWay(ChannelHandlerContext connection) {
        if (state == State.READING) {
            passInstead(connection);
        }
    }

    private void answer(ChannelHandlerContext connection) {
        RequestMemory.Share held = Objects.requireNonNull(share);
        if (!held.settle()) {
            passInstead(connection);
            return;
        }
        state = State.ANSWERING;
        idle.remove(connection.channel());
        try {
            var _ = Objects.requireNonNull(route)
                    .answer(Body.of(request, headBytes), held)
                    .whenCompleteAsync(
                            (reply, failure) -> {
                                if (failure == null) {
                                    send(connection, reply);
                                } else {
                                    passInstead(connection);
                                }
                            },
                            connection.executor());
        } catch (RuntimeException _) {
            passInstead(connection);
        }
    }

    private void send(ChannelHandlerContext connection, Repeatable.Reply reply) {
        forgetRequest();
        String rest = reply.json().length + "\r\n" + reply.headerLines() + "\r\n";
        int size = REPLY_START.length + rest.length() + reply.json().length;
        ByteBuf out = connection.alloc().ioBuffer(size).writeBytes(REPLY_START);
        out.writeCharSequence(rest, ISO_8859_1);
        idle.add(connection.channel());
        ChannelFuture taken = connection.writeAndFlush(out.writeBytes(reply.json()));
        if (taken.isDone()) {
            goOn(connection);
        } else {
            RequestMemory.Share unread = memory.open(() -> Connections.breakOff(connection.channel()));
            share = unread;
            unread.add(size);
            taken.addListener(_ -> goOn(connection));
        }
    }

    private void goOn(ChannelHandlerContext connection) {
        forgetRequest();
        state = State.BETWEEN;
        takeUpLater(connection);
    }

    private void passInstead(ChannelHandlerContext connection) {
        byte[] soFar = Arrays.copyOf(request, request.length - bytesToCome);
        forgetRequest();
        state = State.PASSING;
        if (connection.channel().isActive()) {
            beginToPass(connection, soFar, Unpooled.wrappedBuffer(soFar));
            connection.fireChannelReadComplete();
        }
        takeUpLater(connection);
    }

    private void forgetRequest() {
        request = new byte[0];
        if (share != null) {
            share.release();
            share = null;
        }
    }

    private void keepForLater(ChannelHandlerContext connection, ByteBuf read) {
        later.add(read);
        connection.channel().config().setAutoRead(false);
        if (!Objects.requireNonNull(share).add(read.capacity())) {
            Connections.breakOff(connection.channel());
        }
    }

    private void takeUpLater(ChannelHandlerContext connection) {
        if (later.isEmpty()) {
            return;
        }
        List<Object> all = List.copyOf(later);
        later.clear();
        // A client that sends ahead is left to the handlers that are made for it.
        leave(connection);
        connection.channel().config().setAutoRead(true);
        for (Object next : all) {
            if (next instanceof ChannelInputShutdownEvent) {
                connection.fireUserEventTriggered(next);
            } else if (next instanceof ChannelPromise closed) {
                var _ = connection.close(closed);
            } else if (connection.channel().isActive()) {
                connection.fireChannelRead(next).fireChannelReadComplete();
            } else {
                ((ByteBuf) next).release();
            }
        }
    }

    /** No handler beyond this has heard of what was read. */
    @Override
    public void channelReadComplete(ChannelHandlerContext connection) {
        if (state == State.PASSING || state == State.BETWEEN) {
            connection.fireChannelReadComplete();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext connection, Object event) {
        if (event instanceof ChannelInputShutdownEvent && state == State.ANSWERING) {
            later.add(event);
        } else {
            connection.fireUserEventTriggered(event);
        }
    }

    /** A server that stops takes the connection for idle. */
    @Override
    public void close(ChannelHandlerContext connection, ChannelPromise closed) {
        if (state == State.ANSWERING && request.length > 0) {
            later.add(closed);
        } else {
            var _ = connection.close(closed);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext connection) {
        if (state == State.READING) {
            forgetRequest();
            state = State.PASSING;
        }
        connection.fireChannelInactive();
    }
}
