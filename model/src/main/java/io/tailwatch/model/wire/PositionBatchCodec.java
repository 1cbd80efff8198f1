package io.tailwatch.model.wire;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;

/**
 * A batch of {@code positions.bin}, little-endian: {@code int64 tick, uint32 count}, then for each position {@code
 * uint64 vehicle, uint32 edge, uint32 offset in decimetres}. Values with the top bit set come out negative.
 */
public final class PositionBatchCodec {
    public static final String MEDIA_TYPE = "application/octet-stream";
    public static final int HEADER_BYTES = 12;
    public static final int RECORD_BYTES = 16;

    /** The most records that fit in one array. */
    private static final long MAX_RECORDS = (Integer.MAX_VALUE - 2 * HEADER_BYTES) / RECORD_BYTES;

    private PositionBatchCodec() {}

    public static byte[] encode(PositionBatch batch) {
        return encode(batch, 0, batch.size());
    }

    /** The positions from index {@code from} up to {@code to}, as a batch of their own. */
    public static byte[] encode(PositionBatch batch, int from, int to) {
        byte[] bytes = new byte[HEADER_BYTES + RECORD_BYTES * (to - from)];
        ByteBuffer out = littleEndian(bytes).putLong(batch.tick()).putInt(to - from);
        for (int i = from; i < to; i++) {
            out.putLong(batch.vehicles()[i]).putInt(batch.edgeIds()[i]).putInt(batch.offsetsDm()[i]);
        }
        return bytes;
    }

    /** Reads bytes that must hold exactly one batch. */
    public static PositionBatch decode(byte[] bytes) {
        ByteBuffer in = header(bytes);
        long tick = in.getLong();
        return records(tick, Integer.toUnsignedLong(in.getInt()), in);
    }

    /** Reads a stream's next batch, of any size. Empty at the stream's end. */
    public static Optional<PositionBatch> read(InputStream stream) throws IOException {
        byte[] bytes = stream.readNBytes(HEADER_BYTES);
        if (bytes.length == 0) {
            return Optional.empty();
        }
        ByteBuffer header = header(bytes);
        long tick = header.getLong();
        long count = Integer.toUnsignedLong(header.getInt());
        // readNBytes grows its buffer as data arrives, so a damaged count costs no more memory than the stream holds.
        byte[] records = stream.readNBytes((int) Math.min(count, MAX_RECORDS) * RECORD_BYTES);
        return Optional.of(records(tick, count, littleEndian(records)));
    }

    private static ByteBuffer header(byte[] bytes) {
        if (bytes.length < HEADER_BYTES) {
            throw new BadInputException(
                    "a batch is cut off: its header has %d of %d bytes".formatted(bytes.length, HEADER_BYTES));
        }
        return littleEndian(bytes);
    }

    static PositionBatch records(long tick, long count, ByteBuffer in) {
        if (in.remaining() != count * RECORD_BYTES) {
            throw new BadInputException("the batch for tick %d is %s: its %d positions take %d bytes, but %d follow"
                    .formatted(
                            tick,
                            in.remaining() < count * RECORD_BYTES ? "cut off" : "too long",
                            count,
                            count * RECORD_BYTES,
                            in.remaining()));
        }
        long[] vehicles = new long[(int) count];
        int[] edgeIds = new int[vehicles.length];
        int[] offsetsDm = new int[vehicles.length];
        for (int i = 0; i < vehicles.length; i++) {
            vehicles[i] = in.getLong();
            edgeIds[i] = in.getInt();
            offsetsDm[i] = in.getInt();
        }
        return new PositionBatch(tick, vehicles, edgeIds, offsetsDm);
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
