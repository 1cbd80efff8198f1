package io.tailwatch.gateway.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;
import java.util.List;

/** How events are framed on the wire. */
public enum Format {
    QUERY_EVENTS,
    FEED_EVENTS,
    BINARY,
    BINARY_V1;

    private static final byte[] EVENT_END = {'\n', '\n'};

    public String mediaType() {
        return switch (this) {
            case QUERY_EVENTS, FEED_EVENTS -> "text/event-stream";
            case BINARY -> FeedCodec.MEDIA_TYPE;
            case BINARY_V1 -> FeedCodec.MEDIA_TYPE_V1;
        };
    }

    /** The event's bytes, in pieces. */
    List<byte[]> encode(FeedEvent event) {
        return switch (this) {
            case QUERY_EVENTS -> serverSentEvent(event.tick(), ResultJson.writeQueryEvent(event));
            case FEED_EVENTS -> serverSentEvent(event.tick(), ResultJson.writeFeedEvent(event));
            case BINARY -> List.of(FeedCodec.frame(event));
            case BINARY_V1 -> List.of(FeedCodec.frameV1(event));
        };
    }

    byte[] keepAlive() {
        return this == BINARY || this == BINARY_V1 ? FeedCodec.keepAlive() : ": keep-alive\n\n".getBytes(UTF_8);
    }

    private static List<byte[]> serverSentEvent(long tick, byte[] data) {
        return List.of(("id: " + tick + "\ndata: ").getBytes(UTF_8), data, EVENT_END);
    }
}
