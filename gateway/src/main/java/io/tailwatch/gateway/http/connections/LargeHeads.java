package io.tailwatch.gateway.http.connections;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.tailwatch.gateway.http.request.RequestMemory;
import org.jspecify.annotations.Nullable;

/**
 * A sign-on proxy adds tens of kilobytes to a request's head, which is more than every connection can be given. So a large
 * head is charged like a body while it arrives, and its cookies, which nothing reads, are not kept for the life of a stream.
 */
final class LargeHeads {
    private static final int FREE_BYTES = 8 << 10;

    private final RequestMemory memory;
    private RequestMemory.@Nullable Share share;

    /** Those that have come since the decoder last gave anything. */
    private int heldBytes;

    LargeHeads(RequestMemory memory) {
        this.memory = memory;
    }

    ChannelInboundHandlerAdapter beforeDecoder() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext connection, Object message) {
                int bytes = message instanceof ByteBuf read ? read.readableBytes() : 0;
                heldBytes += bytes;
                connection.fireChannelRead(message);
                if (share != null) {
                    share.add(bytes);
                } else if (heldBytes > FREE_BYTES && connection.channel().isActive()) {
                    share = memory.open(() -> Connections.breakOff(connection.channel()));
                    share.add(heldBytes);
                }
            }

            @Override
            public void channelInactive(ChannelHandlerContext connection) {
                release();
                connection.fireChannelInactive();
            }
        };
    }

    ChannelInboundHandlerAdapter afterDecoder() {
        return new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext connection, Object message) {
                release();
                if (message instanceof HttpRequest request) {
                    request.headers().remove(HttpHeaderNames.COOKIE);
                }
                connection.fireChannelRead(message);
            }
        };
    }

    private void release() {
        heldBytes = 0;
        if (share != null) {
            share.release();
            share = null;
        }
    }
}
