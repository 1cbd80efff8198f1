package io.tailwatch.gateway.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.model.wire.PackedEvent;
import io.tailwatch.model.wire.ResultJsonWriter;
import java.util.function.Consumer;

/** How events are framed on the wire. */
public enum Format {
    QUERY_EVENTS,
    FEED_EVENTS,
    BINARY_IN_PIECES,
    BINARY,
    BINARY_V3,
    BINARY_V2,
    BINARY_V1;

    private static final int JSON_BYTES_PER_MATCH = 104;
    private static final int BINARY_BYTES_PER_MATCH = 24;
    private static final byte[] EVENT_END = {'\n', '\n'};

    public String mediaType() {
        return switch (this) {
            case QUERY_EVENTS, FEED_EVENTS -> "text/event-stream";
            case BINARY_IN_PIECES -> FeedPieces.MEDIA_TYPE;
            case BINARY -> FeedCodec.MEDIA_TYPE;
            case BINARY_V3 -> FeedCodec.MEDIA_TYPE_V3;
            case BINARY_V2 -> FeedCodec.MEDIA_TYPE_V2;
            case BINARY_V1 -> FeedCodec.MEDIA_TYPE_V1;
        };
    }

    /** About what events of that {@link Order#weight} take, if their ids are long. */
    long bytesOf(long weight) {
        return weight * (isBinary() ? BINARY_BYTES_PER_MATCH : JSON_BYTES_PER_MATCH);
    }

    /** @param piece which of its event it is. Only one form has any but the last. */
    void encode(PackedEvent event, FeedPieces.Kind piece, ByteWriter out) {
        switch (this) {
            case QUERY_EVENTS -> serverSent(event, out, ResultJsonWriter::queryEvent);
            case FEED_EVENTS -> serverSent(event, out, ResultJsonWriter::feedEvent);
            case BINARY_IN_PIECES -> FeedPieces.write(event, piece, out);
            case BINARY -> FeedCodec.write(event, out);
            case BINARY_V3 -> FeedCodec.writeV3(event, out);
            case BINARY_V2 -> FeedCodec.writeV2(event, out);
            case BINARY_V1 -> FeedCodec.writeV1(event, out);
        }
    }

    private static void serverSent(PackedEvent event, ByteWriter out, Consumer<ResultJsonWriter> data) {
        byte[] head = ("id: " + event.tick() + "\ndata: ").getBytes(UTF_8);
        data.accept(new ResultJsonWriter(event, out.raw(head, 0, head.length)));
        out.raw(EVENT_END, 0, EVENT_END.length);
    }

    /** With no blank line after the comment, for which some libraries deliver an empty message. */
    byte[] keepAlive() {
        return isBinary() ? FeedCodec.keepAlive() : ": keep-alive\n".getBytes(UTF_8);
    }

    public boolean isBinary() {
        return this != QUERY_EVENTS && this != FEED_EVENTS;
    }

    boolean hasNames() {
        return this == BINARY_IN_PIECES || this == BINARY || !isBinary();
    }
}
