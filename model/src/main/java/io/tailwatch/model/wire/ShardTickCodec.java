package io.tailwatch.model.wire;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.ShardTick.Mark;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * A shard's stream of ticks: {@code positions.bin} batches, and then a frame {@code int64 tick, uint32 mark}. The mark of
 * a whole tick is 0, which makes that frame an empty batch. An instance reads one stream.
 */
public final class ShardTickCodec {
    /** Of the stream, and of the {@link LogDescription} that leads to it. */
    public static final int FORMAT = 1;

    private static final int FRAME_BYTES = PositionBatchCodec.HEADER_BYTES;

    private final DataInputStream in;
    private ByteBuffer buffer = littleEndian(FRAME_BYTES);

    public ShardTickCodec(InputStream in) {
        this.in = new DataInputStream(in);
    }

    private static int codeOf(Mark mark) {
        return switch (mark) {
            case WHOLE -> 0;
            case PART -> 0xFFFFFFFC;
            case LEAPT -> 0xFFFFFFFD;
            case AWAY -> 0xFFFFFFFE;
            case GONE -> 0xFFFFFFFF;
        };
    }

    /** Positions that are kept in another form, and written without a copy between. */
    public interface Positions {
        /** Puts the vehicle, the edge's id and the offset. */
        void put(int index, ByteBuffer out);
    }

    /** Just the batches. */
    public static byte[] encode(long tick, int count, Positions positions) {
        return batches(tick, count, positions, 0).array();
    }

    public static byte[] encode(long tick, int count, Positions positions, Mark mark) {
        return batches(tick, count, positions, FRAME_BYTES)
                .putLong(tick)
                .putInt(codeOf(mark))
                .array();
    }

    public static byte[] encode(long tick, Mark mark) {
        return encode(tick, 0, (index, out) -> {}, mark);
    }

    private static ByteBuffer batches(long tick, int count, Positions positions, int spareBytes) {
        int batches = (count + PositionBatch.MAX_SIZE - 1) / PositionBatch.MAX_SIZE;
        ByteBuffer out = littleEndian(FRAME_BYTES * batches + PositionBatchCodec.RECORD_BYTES * count + spareBytes);
        for (int from = 0; from < count; from += PositionBatch.MAX_SIZE) {
            int to = Math.min(count, from + PositionBatch.MAX_SIZE);
            out.putLong(tick).putInt(to - from);
            for (int i = from; i < to; i++) {
                positions.put(i, out);
            }
        }
        return out;
    }

    /** Fails at the stream's end too, and unless what comes is about that tick. */
    public ShardTick read(long expectedTick) throws IOException {
        List<PositionBatch> batches = new ArrayList<>();
        while (true) {
            long tick = fill(FRAME_BYTES).getLong();
            int count = buffer.getInt();
            if (tick == expectedTick && count > 0 && count <= PositionBatch.MAX_SIZE) {
                batches.add(PositionBatchCodec.records(tick, count, fill(count * PositionBatchCodec.RECORD_BYTES)));
                continue;
            }
            for (Mark mark : Mark.values()) {
                boolean fits = (mark.isWhole() || mark == Mark.PART)
                        ? tick == expectedTick
                        : tick >= expectedTick && batches.isEmpty();
                if (count == codeOf(mark) && fits) {
                    return new ShardTick(tick, mark, batches);
                }
            }
            throw new IOException(
                    "it sent tick %d with the count %x in place of tick %d".formatted(tick, count, expectedTick));
        }
    }

    private ByteBuffer fill(int bytes) throws IOException {
        if (buffer.capacity() < bytes) {
            buffer = littleEndian(bytes + bytes / 8);
        }
        in.readFully(buffer.array(), buffer.arrayOffset(), bytes);
        return buffer.clear().limit(bytes);
    }

    private static ByteBuffer littleEndian(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
