package io.tailwatch.model.wire;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The binary form of a result stream. A frame is a little-endian uint32 length, then that many bytes: the tick, the
 * deadline (0 if none), one more than the tick's positions (0 if unknown) and a count as {@link ByteWriter} integers, then that many {@link ResultCodec} records, then a count and
 * that many ids of queries that started, a 1 if the event is partial or else a 0, and last the {@link FeedNames}. A frame
 * of length zero is a keep-alive.
 */
public final class FeedCodec {
    public static final String MEDIA_TYPE = "application/vnd.tailwatch.feed.v4";

    /** The same without names, and without that 0. */
    public static final String MEDIA_TYPE_V3 = "application/vnd.tailwatch.feed.v3";

    /** Also without lags and positions. */
    public static final String MEDIA_TYPE_V2 = "application/vnd.tailwatch.feed.v2";

    /** Also without each match's silent ticks and the queries that started. */
    public static final String MEDIA_TYPE_V1 = "application/vnd.tailwatch.feed";

    public static final int LENGTH_BYTES = 4;

    private FeedCodec() {}

    /** A whole frame, its length included. */
    public static byte[] frame(FeedEvent event) {
        ByteWriter out = new ByteWriter(0);
        write(PackedEvent.of(event), out);
        return out.toArray();
    }

    /** Adds a frame. The records are copied as they are. */
    public static void write(PackedEvent event, ByteWriter out) {
        int start = out.extend(LENGTH_BYTES);
        writePayload(event, out);
        end(start, out);
    }

    static void writePayload(PackedEvent event, ByteWriter out) {
        writeRecords(event, writeHead(event, out));
        writeStarted(event, out);
        out.unsigned(event.partial() ? 1 : 0);
        FeedNames.write(event, out);
    }

    public static void writeV3(PackedEvent event, ByteWriter out) {
        int start = begin(event, out);
        writeRecords(event, out);
        endWithMarks(event, start, out);
    }

    private static void writeRecords(PackedEvent event, ByteWriter out) {
        out.unsigned(event.positions() + 1).unsigned(event.results());
        out.raw(event.records(), 0, event.records().length);
    }

    public static void writeV2(PackedEvent event, ByteWriter out) {
        int start = begin(event, out);
        out.unsigned(event.results());
        if (event.hasLags()) {
            event.decoded().results().forEach(result -> ResultCodec.write(result, true, false, out));
        } else {
            out.raw(event.records(), 0, event.records().length);
        }
        endWithMarks(event, start, out);
    }

    private static void writeStarted(PackedEvent event, ByteWriter out) {
        out.unsigned(event.started().size());
        event.started().forEach(out::unsigned);
    }

    private static void endWithMarks(PackedEvent event, int start, ByteWriter out) {
        writeStarted(event, out);
        if (event.partial()) {
            out.unsigned(1);
        }
        end(start, out);
    }

    public static void writeV1(PackedEvent event, ByteWriter out) {
        int start = begin(event, out);
        out.unsigned(event.results());
        event.decoded().results().forEach(result -> ResultCodec.write(result, false, false, out));
        end(start, out);
    }

    private static int begin(PackedEvent event, ByteWriter out) {
        int start = out.extend(LENGTH_BYTES);
        writeHead(event, out);
        return start;
    }

    private static ByteWriter writeHead(PackedEvent event, ByteWriter out) {
        return out.unsigned(event.tick()).unsigned(event.deadlineMillis());
    }

    static void end(int start, ByteWriter out) {
        ByteBuffer.wrap(out.array()).order(ByteOrder.LITTLE_ENDIAN).putInt(start, out.size() - start - LENGTH_BYTES);
    }

    public static byte[] keepAlive() {
        return new byte[LENGTH_BYTES];
    }

    /** How many bytes follow the first {@link #LENGTH_BYTES} of a frame. */
    public static int payloadLength(byte[] frameStart) {
        return ByteBuffer.wrap(frameStart).order(ByteOrder.LITTLE_ENDIAN).getInt();
    }

    /** Reads the bytes that follow a frame's length, if there are any. {@link #MEDIA_TYPE_V3} only ends sooner. */
    public static FeedEvent decode(byte[] payload) {
        return decode(new ByteReader(payload), true);
    }

    /** The same for {@link #MEDIA_TYPE_V2}. */
    public static FeedEvent decodeV2(byte[] payload) {
        return decode(new ByteReader(payload), false);
    }

    static FeedEvent decode(ByteReader in, boolean hasPositions) {
        long tick = in.unsigned();
        long deadlineMillis = in.unsigned();
        long positions = hasPositions ? in.unsigned() - 1 : FeedEvent.UNCOUNTED;
        Result[] results = new Result[in.unsignedInt()];
        Arrays.setAll(results, i -> ResultCodec.read(tick, in));
        Long[] started = new Long[in.unsignedInt()];
        Arrays.setAll(started, i -> in.unsigned());
        boolean partial = in.hasMore() && in.unsigned() == 1;
        if (in.hasMore()) {
            FeedNames.read(in, results);
        }
        return new FeedEvent(tick, deadlineMillis, List.of(results), List.of(started), partial, positions);
    }
}
