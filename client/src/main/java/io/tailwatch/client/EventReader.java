package io.tailwatch.client;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.FeedPieces;
import io.tailwatch.model.wire.ResultJson;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Cuts a result stream into events, in either of its forms. Ends with an {@link EOFException}. */
abstract class EventReader {
    /** The next event's bytes, or none for a keep-alive. */
    abstract byte[] next() throws IOException;

    /** Null for an early piece of an event. */
    abstract @Nullable FeedEvent decode(byte[] bytes);

    static String mediaType(boolean json) {
        return json
                ? "text/event-stream"
                : String.join(
                        ", ",
                        FeedPieces.MEDIA_TYPE,
                        FeedCodec.MEDIA_TYPE,
                        FeedCodec.MEDIA_TYPE_V3,
                        FeedCodec.MEDIA_TYPE_V2);
    }

    /** @param type the media type that the server chose */
    static EventReader of(InputStream stream, boolean json, String type) {
        return json ? new ServerSent(stream) : new Framed(stream, type);
    }

    private static final class Framed extends EventReader {
        private final InputStream stream;
        private final String type;
        private final FeedPieces pieces = new FeedPieces();

        Framed(InputStream stream, String type) {
            this.type = type;
            this.stream = stream;
        }

        @Override
        byte[] next() throws IOException {
            return exactly(FeedCodec.payloadLength(exactly(FeedCodec.LENGTH_BYTES)));
        }

        private byte[] exactly(int length) throws IOException {
            byte[] bytes = new byte[length];
            if (stream.readNBytes(bytes, 0, length) < length) {
                throw new EOFException("the stream ended");
            }
            return bytes;
        }

        @Override
        @Nullable
        FeedEvent decode(byte[] bytes) {
            if (type.startsWith(FeedPieces.MEDIA_TYPE)) {
                return pieces.take(bytes);
            }
            return type.startsWith(FeedCodec.MEDIA_TYPE_V2) ? FeedCodec.decodeV2(bytes) : FeedCodec.decode(bytes);
        }
    }

    private static final class ServerSent extends EventReader {
        private static final String DATA = "data:";

        private final BufferedReader lines;

        ServerSent(InputStream stream) {
            lines = new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8));
        }

        /** An event counts only once its blank line has come, so a cut-off one is never decoded. */
        @Override
        byte[] next() throws IOException {
            String data = "";
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.isEmpty() || (line.startsWith(":") && data.isEmpty())) {
                    return data.getBytes(StandardCharsets.UTF_8);
                }
                if (line.startsWith(DATA)) {
                    data = line.substring(DATA.length());
                }
            }
            throw new EOFException("the stream ended");
        }

        @Override
        FeedEvent decode(byte[] bytes) {
            return ResultJson.readEvent(bytes);
        }
    }
}
