package io.tailwatch.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Accepts the next few connections only when every event loop has had a turn since the last few. Thousands that arrive
 * at once then wait in the kernel, and their handshakes never stand between an open connection and its next request.
 */
final class AcceptPace extends ChannelInboundHandlerAdapter {
    /** Their handshakes take the loops some tens of milliseconds. With fewer, a new sender waits long in the kernel. */
    private static final int ACCEPTED_A_TURN = 128;

    private final List<EventExecutor> eventLoops = new ArrayList<>();
    private final AtomicBoolean installed = new AtomicBoolean();

    /** Vert.x shows the listening socket only as the parent of a connection. */
    void installBy(HttpConnection connection) {
        if (!installed.getAndSet(true)) {
            Channel channel = ((ConnectionBase) connection).channel();
            channel.eventLoop().parent().forEach(eventLoops::add);
            channel.parent()
                    .config()
                    .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                    .maxMessagesPerRead(ACCEPTED_A_TURN);
            channel.parent().pipeline().addFirst(this);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext listener) {
        listener.channel().config().setAutoRead(false);
        AtomicInteger busy = new AtomicInteger(eventLoops.size());
        Runnable hadTurn = () -> {
            if (busy.decrementAndGet() == 0) {
                listener.channel().config().setAutoRead(true);
            }
        };
        // Behind the new connections' registration, and then behind the loop's next look at its sockets.
        for (EventExecutor loop : eventLoops) {
            loop.execute(() -> {
                var _ = loop.schedule(hadTurn, 1, TimeUnit.MILLISECONDS);
            });
        }
        listener.fireChannelReadComplete();
    }
}
