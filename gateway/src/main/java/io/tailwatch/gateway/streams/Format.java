package io.tailwatch.gateway.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;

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

    /** Decodes the records only if the format is not theirs. */
    void encode(EncodedEvents.Event event, ByteWriter out) {
        byte[] data = switch (this) {
            case QUERY_EVENTS -> ResultJson.writeQueryEvent(event.decoded());
            case FEED_EVENTS -> ResultJson.writeFeedEvent(event.decoded());
            case BINARY -> FeedCodec.frame(event.tick(), event.deadlineMillis(), event.records(), event.started());
            case BINARY_V1 -> FeedCodec.frameV1(event.decoded());
        };
        if (isBinary()) {
            out.raw(data, 0, data.length);
        } else {
            byte[] head = ("id: " + event.tick() + "\ndata: ").getBytes(UTF_8);
            out.reserve(head.length + data.length + EVENT_END.length);
            out.raw(head, 0, head.length).raw(data, 0, data.length).raw(EVENT_END, 0, EVENT_END.length);
        }
    }

    byte[] keepAlive() {
        return isBinary() ? FeedCodec.keepAlive() : ": keep-alive\n\n".getBytes(UTF_8);
    }

    private boolean isBinary() {
        return this == BINARY || this == BINARY_V1;
    }
}
