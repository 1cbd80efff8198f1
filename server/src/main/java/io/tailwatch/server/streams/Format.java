package io.tailwatch.server.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;
import io.vertx.core.buffer.Buffer;

/** How events are framed on the wire. */
public enum Format {
    QUERY_EVENTS,
    FEED_EVENTS,
    BINARY,
    BINARY_V1;

    String mediaType() {
        return switch (this) {
            case QUERY_EVENTS, FEED_EVENTS -> "text/event-stream";
            case BINARY -> FeedCodec.MEDIA_TYPE;
            case BINARY_V1 -> FeedCodec.MEDIA_TYPE_V1;
        };
    }

    Buffer encode(FeedEvent event) {
        return switch (this) {
            case QUERY_EVENTS -> serverSentEvent(event.tick(), ResultJson.writeQueryEvent(event));
            case FEED_EVENTS -> serverSentEvent(event.tick(), ResultJson.writeFeedEvent(event));
            case BINARY -> Buffer.buffer(FeedCodec.frame(event));
            case BINARY_V1 -> Buffer.buffer(FeedCodec.frameV1(event));
        };
    }

    Buffer keepAlive() {
        return this == BINARY || this == BINARY_V1
                ? Buffer.buffer(FeedCodec.keepAlive())
                : Buffer.buffer(": keep-alive\n\n");
    }

    private static Buffer serverSentEvent(long tick, byte[] data) {
        byte[] head = ("id: " + tick + "\ndata: ").getBytes(UTF_8);
        return Buffer.buffer(head.length + data.length + 2)
                .appendBytes(head)
                .appendBytes(data)
                .appendString("\n\n");
    }
}
