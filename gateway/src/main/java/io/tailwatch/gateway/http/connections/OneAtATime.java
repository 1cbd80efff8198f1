package io.tailwatch.gateway.http.connections;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.tailwatch.gateway.http.request.RequestMemory;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Starts a connection's next request only once the network has taken the last reply, and charges both the request that
 * waits and the reply that is not taken. A connection that has to give up its share is closed. It also says
 * when the connection is idle.
 */
final class OneAtATime extends ChannelDuplexHandler {
    /** What a decoded head or chunk takes besides its content. */
    private static final int MESSAGE_BYTES = 1024;

    private final RequestMemory memory;
    private final IdleConnections idle;
    private final ArrayDeque<Object> pipelined = new ArrayDeque<>(0);
    private RequestMemory.@Nullable Share pipelinedShare;
    private boolean answering;

    /** A reply can be written before its request's last part is passed on. */
    private boolean owesReply;

    private boolean requestIsWhole;
    private boolean replyHasBegun;

    // The reply that has been written and not flushed yet.
    private @Nullable ChannelPromise reply;
    private int replyBytes;

    OneAtATime(RequestMemory memory, IdleConnections idle) {
        this.idle = idle;
        this.memory = memory;
    }

    @Override
    public void channelRead(ChannelHandlerContext connection, Object message) {
        if (pipelined.isEmpty() && mayPass(message)) {
            pass(connection, message);
            return;
        }
        if (pipelinedShare == null) {
            pipelinedShare = openShare(connection);
            connection.channel().config().setAutoRead(false);
        }
        pipelined.add(message);
        pipelinedShare.add(MESSAGE_BYTES + headBytes(message) + contentBytes(message));
    }

    @Override
    public void write(ChannelHandlerContext connection, Object message, ChannelPromise promise) {
        ChannelPromise taken = promise;
        boolean interim = message instanceof HttpResponse head && head.status().equals(HttpResponseStatus.CONTINUE);
        replyHasBegun |= !interim;
        if (message instanceof LastHttpContent && !interim) {
            // Later, since the server may be in the middle of this write.
            taken = promise.unvoid().addListener(_ -> connection.executor().execute(() -> startNext(connection)));
            reply = taken;
            replyBytes = contentBytes(message);
            owesReply = false;
            idle.add(connection.channel());
        }
        var _ = connection.write(message, taken);
    }

    /** The server's silence, as before an export's first tick, is no reason to close. */
    @Override
    public void userEventTriggered(ChannelHandlerContext connection, Object event) {
        if (!(event instanceof IdleStateEvent && requestIsWhole && !replyHasBegun)) {
            connection.fireUserEventTriggered(event);
        }
    }

    @Override
    public void flush(ChannelHandlerContext connection) {
        connection.flush();
        if (reply != null && !reply.isDone()) {
            RequestMemory.Share share = openShare(connection);
            reply.addListener(_ -> share.release());
            share.add(replyBytes);
        }
        reply = null;
    }

    @Override
    public void channelInactive(ChannelHandlerContext connection) {
        pipelined.forEach(ReferenceCountUtil::release);
        pipelined.clear();
        readOn(connection);
        connection.fireChannelInactive();
    }

    private void startNext(ChannelHandlerContext connection) {
        answering = false;
        if (!pipelined.isEmpty() && connection.channel().isActive()) {
            while (!pipelined.isEmpty() && mayPass(pipelined.element())) {
                pass(connection, pipelined.remove());
            }
            connection.fireChannelReadComplete();
            readOn(connection);
        }
    }

    private void readOn(ChannelHandlerContext connection) {
        if (pipelined.isEmpty() && pipelinedShare != null) {
            pipelinedShare.release();
            pipelinedShare = null;
            connection.channel().config().setAutoRead(true);
        }
    }

    private boolean mayPass(Object message) {
        return !(answering && message instanceof HttpRequest);
    }

    private void pass(ChannelHandlerContext connection, Object message) {
        answering |= message instanceof HttpRequest;
        owesReply |= message instanceof HttpRequest;
        replyHasBegun &= !(message instanceof HttpRequest);
        requestIsWhole = message instanceof LastHttpContent;
        if (owesReply && message instanceof LastHttpContent) {
            idle.remove(connection.channel());
        } else {
            idle.add(connection.channel());
        }
        connection.fireChannelRead(message);
    }

    private RequestMemory.Share openShare(ChannelHandlerContext connection) {
        return memory.open(() -> Connections.breakOff(connection.channel()));
    }

    private static int headBytes(Object message) {
        return message instanceof HttpRequest head
                ? head.uri().length()
                        + head.headers().entries().stream()
                                .mapToInt(header -> header.getKey().length()
                                        + header.getValue().length())
                                .sum()
                : 0;
    }

    private static int contentBytes(Object message) {
        return message instanceof HttpContent chunk ? chunk.content().readableBytes() : 0;
    }
}
