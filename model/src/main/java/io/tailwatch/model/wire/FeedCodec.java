package io.tailwatch.model.wire;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * The binary form of a result stream. A frame is a little-endian uint32 length, then that many bytes: the tick, the
 * deadline (0 if none) and a count as {@link ByteWriter} integers, then that many {@link ResultCodec} records, then a count and
 * that many ids of queries that started. A frame
 * of length zero is a keep-alive.
 */
public final class FeedCodec {
    public static final String MEDIA_TYPE = "application/vnd.tailwatch.feed.v2";

    /** The same without each match's silent ticks and the queries that started. */
    public static final String MEDIA_TYPE_V1 = "application/vnd.tailwatch.feed";

    public static final int LENGTH_BYTES = 4;

    private static final int USUAL_RESULT_BYTES = 144;

    private FeedCodec() {}

    /** A whole frame, its length included. */
    public static byte[] frame(FeedEvent event) {
        List<byte[]> records = event.results().stream().map(ResultCodec::record).toList();
        return frame(event.tick(), event.deadlineMillis(), records, event.started());
    }

    /** The same from records, which are copied as they are. */
    public static byte[] frame(long tick, long deadlineMillis, List<byte[]> records, List<Long> started) {
        ByteWriter out = begin(tick, deadlineMillis, records.size());
        records.forEach(record -> out.raw(record, 0, record.length));
        out.unsigned(started.size());
        started.forEach(out::unsigned);
        return end(out);
    }

    public static byte[] frameV1(FeedEvent event) {
        ByteWriter out =
                begin(event.tick(), event.deadlineMillis(), event.results().size());
        event.results().forEach(result -> ResultCodec.write(result, false, out));
        return end(out);
    }

    private static ByteWriter begin(long tick, long deadlineMillis, int results) {
        return new ByteWriter(USUAL_RESULT_BYTES * (results + 1))
                .raw(keepAlive(), 0, LENGTH_BYTES)
                .unsigned(tick)
                .unsigned(deadlineMillis)
                .unsigned(results);
    }

    private static byte[] end(ByteWriter out) {
        byte[] frame = out.toArray();
        ByteBuffer.wrap(frame).order(ByteOrder.LITTLE_ENDIAN).putInt(frame.length - LENGTH_BYTES);
        return frame;
    }

    public static byte[] keepAlive() {
        return new byte[LENGTH_BYTES];
    }

    /** How many bytes follow the first {@link #LENGTH_BYTES} of a frame. */
    public static int payloadLength(byte[] frameStart) {
        return ByteBuffer.wrap(frameStart).order(ByteOrder.LITTLE_ENDIAN).getInt();
    }

    /** Reads the bytes that follow a frame's length, if there are any. */
    public static FeedEvent decode(byte[] payload) {
        ByteReader in = new ByteReader(payload);
        long tick = in.unsigned();
        long deadlineMillis = in.unsigned();
        Result[] results = new Result[in.unsignedInt()];
        Arrays.setAll(results, i -> ResultCodec.read(tick, in));
        Long[] started = new Long[in.unsignedInt()];
        Arrays.setAll(started, i -> in.unsigned());
        return new FeedEvent(tick, deadlineMillis, List.of(results), List.of(started));
    }
}
