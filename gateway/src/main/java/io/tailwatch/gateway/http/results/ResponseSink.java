package io.tailwatch.gateway.http.results;

import io.netty.buffer.Unpooled;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.streams.Sink;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.nio.ByteBuffer;

/** Writes a stream to its HTTP response, on the connection's event loop. */
final class ResponseSink implements Sink {
    private final StreamTurns turns;
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final boolean counted;

    /** The Java client of release 0.4.0 hears a comment only at a blank line, and leaves a server that seems silent. */
    private final boolean endsComments;

    /** Whether an event has been written in part. Only on the event loop. */
    private boolean inEvent;

    ResponseSink(StreamTurns turns, HttpServerRequest request) {
        this.turns = turns;
        this.request = request;
        response = request.response();
        counted = Numbers.flag("counted", request.getParam("counted", "true"));
        endsComments = request.params().contains("keepalive_ms")
                && String.valueOf(request.getHeader("User-Agent")).startsWith("Java");
    }

    /** A reader of past results says so, since they are bound to be late. */
    @Override
    public boolean isSubscriber() {
        return counted;
    }

    @Override
    public void write(Write write) {
        turns.execute(write.urgency(), () -> {
            byte[] bytes = write.begin();
            if (bytes == null) {
                return;
            }
            if (bytes.length <= SLICE_BYTES) {
                send(ByteBuffer.wrap(bytes), false, write::finished);
            } else {
                writeFrom(0, bytes, write);
            }
        });
    }

    /** The first slice is the short one, so that the last has all that may have to change. */
    private void writeFrom(int at, byte[] bytes, Write write) {
        int end = at + (bytes.length - at - 1) % SLICE_BYTES + 1;
        if (end == bytes.length) {
            writeLastSlice(write);
            return;
        }
        long startNanos = System.nanoTime();
        send(ByteBuffer.wrap(bytes, at, end - at), true, () -> {
            write.progressed(System.nanoTime() - startNanos);
            turns.resume(write.urgency(), () -> writeFrom(end, bytes, write));
        });
    }

    private void writeLastSlice(Write write) {
        long waitMillis = write.millisUntilLastSlice();
        if (waitMillis > 0 && !response.closed()) {
            turns.after(waitMillis, write.urgency(), () -> writeLastSlice(write));
        } else if (!response.closed()) {
            ByteBuffer slice = write.lastSlice();
            if (slice != null) {
                send(slice, false, write::finished);
            }
        }
    }

    private void send(ByteBuffer slice, boolean hasMore, Runnable onTaken) {
        if (!response.closed()) {
            inEvent = hasMore;
            response.write(BufferInternal.buffer(Unpooled.wrappedBuffer(slice)))
                    .onFailure(_ -> Connections.breakOff(request.connection()))
                    .onSuccess(_ -> onTaken.run());
        }
    }

    /** The next write can overtake it, if both come while the loop looks for its next turn. */
    @Override
    public void keepAlive(byte[] bytes) {
        turns.execute(Urgency.MANY_ON_TIME, () -> {
            if (!inEvent && !response.closed() && !response.writeQueueFull()) {
                response.write(Buffer.buffer(bytes).appendString(endsComments && bytes[0] == ':' ? "\n" : ""));
            }
        });
    }

    @Override
    public void end() {
        turns.execute(Urgency.LATE, () -> {
            if (!response.closed()) {
                response.end();
            }
        });
    }

    @Override
    public void abort() {
        turns.execute(Urgency.LATE, () -> Connections.breakOff(request.connection()));
    }
}
