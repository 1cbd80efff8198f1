package io.tailwatch.gateway.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollChannelOption;
import io.tailwatch.gateway.streams.Sink;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.impl.ConnectionBase;

/** Writes a stream to its HTTP response, on the connection's event loop. */
final class ResponseSink implements Sink {
    private final WriteTurns turns;
    private final HttpServerRequest request;
    private final HttpServerResponse response;

    ResponseSink(WriteTurns turns, HttpServerRequest request) {
        this.turns = turns;
        this.request = request;
        response = request.response();
        try {
            // Otherwise the kernel takes megabytes for a subscriber that reads nothing. It has no effect without epoll.
            ((ConnectionBase) request.connection())
                    .channel()
                    .config()
                    .setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, 2L * SLICE_BYTES);
        } catch (ChannelException _) {
            // The client has gone, which the response is about to report.
        }
    }

    @Override
    public void write(Write write) {
        turns.execute(() -> {
            byte[] bytes = write.begin();
            if (bytes != null) {
                writeFrom(0, bytes, write);
            }
        });
    }

    /** Other streams get their turn between slices. */
    private void writeFrom(int at, byte[] bytes, Write write) {
        if (response.closed()) {
            return;
        }
        int length = Math.min(SLICE_BYTES, bytes.length - at);
        response.write(BufferInternal.buffer(Unpooled.wrappedBuffer(bytes, at, length)))
                .onFailure(_ -> breakOff(request))
                .onSuccess(_ -> {
                    if (at + length == bytes.length) {
                        write.finished();
                    } else {
                        write.progressed();
                        turns.execute(() -> writeFrom(at + length, bytes, write));
                    }
                });
    }

    @Override
    public void keepAlive(byte[] bytes) {
        turns.execute(() -> {
            if (!response.closed() && !response.writeQueueFull()) {
                response.write(Buffer.buffer(bytes));
            }
        });
    }

    @Override
    public void end() {
        turns.execute(() -> {
            if (!response.closed()) {
                response.end();
            }
        });
    }

    @Override
    public void abort() {
        turns.execute(() -> breakOff(request));
    }

    /** An orderly close would wait for the unread bytes, so this one goes past every handler, that of TLS too. */
    static void breakOff(HttpServerRequest request) {
        ChannelHandlerContext first =
                ((ConnectionBase) request.connection()).channel().pipeline().firstContext();
        if (first != null) {
            var _ = first.close();
        }
    }
}
