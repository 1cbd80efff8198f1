package io.tailwatch.gateway.http.connections;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.TimeUnit;

/**
 * Answers a client that closes its sending half after its request, as {@code nc -N} does. One that has gone looks the same.
 * So this waits only a few seconds, and not at all with a stream or a cut request.
 */
final class HalfClosure extends ChannelDuplexHandler {
    private static final int GRACE_SECONDS = 5;

    private int unanswered;
    private boolean isInRequest;
    private boolean isInReply;
    private boolean inputHasEnded;

    @Override
    public void handlerAdded(ChannelHandlerContext connection) {
        connection.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    }

    @Override
    public void channelRead(ChannelHandlerContext connection, Object message) {
        unanswered += message instanceof HttpRequest ? 1 : 0;
        isInRequest = !(message instanceof LastHttpContent);
        connection.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext connection, Object message, ChannelPromise promise) {
        ChannelPromise written = promise;
        if (!(message instanceof HttpResponse head && head.status().equals(HttpResponseStatus.CONTINUE))) {
            isInReply = !(message instanceof LastHttpContent);
            if (!isInReply) {
                written = promise.unvoid().addListener(_ -> answered(connection));
            }
        }
        var _ = connection.write(message, written);
    }

    private void answered(ChannelHandlerContext connection) {
        if (--unanswered == 0 && inputHasEnded) {
            var _ = connection.close();
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext connection, Object event) {
        if (!(event instanceof ChannelInputShutdownEvent)) {
            connection.fireUserEventTriggered(event);
        } else if (unanswered == 0 || isInRequest || isInReply) {
            Connections.breakOff(connection.channel());
        } else {
            inputHasEnded = true;
            var end = connection
                    .executor()
                    .schedule(() -> Connections.breakOff(connection.channel()), GRACE_SECONDS, TimeUnit.SECONDS);
            connection.channel().closeFuture().addListener(_ -> end.cancel(false));
        }
    }
}
