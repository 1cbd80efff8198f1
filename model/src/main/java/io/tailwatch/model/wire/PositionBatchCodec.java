package io.tailwatch.model.wire;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.VehicleNames;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A batch of {@code positions.bin}, little-endian: {@code int64 tick, uint32 count}, then for each position {@code
 * uint64 vehicle, uint32 edge, uint32 offset in decimetres}. Values with the top bit set come out negative.
 */
public final class PositionBatchCodec {
    public static final String MEDIA_TYPE = "application/octet-stream";

    /** One batch, then for each of its positions a {@code uint16} length and that much UTF-8. A length of 0 is no name. */
    public static final String NAMED_MEDIA_TYPE = "application/vnd.tailwatch.named-positions";

    /** In the reply to a batch of any form: the milliseconds from its arrival until its tick's close. */
    public static final String CLOSES_IN_HEADER = "Tailwatch-Closes-In";

    public static final int HEADER_BYTES = 12;
    public static final int RECORD_BYTES = 16;

    /** The most records that fit in one array. */
    private static final long MAX_RECORDS = (Integer.MAX_VALUE - 2 * HEADER_BYTES) / RECORD_BYTES;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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

    /** The {@link #NAMED_MEDIA_TYPE named form}. Each name must have passed {@link Names#check}. */
    public static byte[] encodeNamed(PositionBatch batch) {
        var out = new ByteArrayOutputStream(HEADER_BYTES + 4 * RECORD_BYTES * batch.size());
        out.writeBytes(encode(batch));
        for (int i = 0; i < batch.size(); i++) {
            byte[] name = Objects.requireNonNullElse(batch.name(i), "").getBytes(StandardCharsets.UTF_8);
            out.write(name.length);
            out.write(name.length >>> Byte.SIZE);
            out.writeBytes(name);
        }
        return out.toByteArray();
    }

    /** Reads bytes that must hold exactly one batch. */
    public static PositionBatch decode(byte[] bytes) {
        ByteBuffer in = header(bytes);
        long tick = in.getLong();
        return records(tick, Integer.toUnsignedLong(in.getInt()), in);
    }

    /** Reads bytes that must hold exactly one batch of the named form. It does not check that a number is its name's. */
    public static PositionBatch decodeNamed(byte[] bytes) {
        PositionBatch numbers = numbersOfNamed(bytes);
        VehicleNames utf8 = namesOfNamed(bytes);
        @Nullable String[] names = new String[numbers.size()];
        Arrays.setAll(names, utf8::name);
        return new PositionBatch(numbers.tick(), numbers.vehicles(), numbers.edgeIds(), numbers.offsetsDm(), names);
    }

    /** The first part of the named form. */
    public static PositionBatch numbersOfNamed(byte[] bytes) {
        long count = countOf(bytes);
        int end = (int) Math.min(HEADER_BYTES + count * RECORD_BYTES, bytes.length);
        return records(
                tickOf(bytes), count, littleEndian(bytes).position(HEADER_BYTES).limit(end));
    }

    /** The second part, once the first has been read. The names are as they came, so perhaps no UTF-8. */
    public static VehicleNames namesOfNamed(byte[] bytes) {
        int count = (int) countOf(bytes);
        ByteBuffer in = littleEndian(bytes).position(HEADER_BYTES + count * RECORD_BYTES);
        var names = new VehicleNames.Builder(count + 1, in.remaining());
        for (int i = 0; i < count; i++) {
            int length = in.remaining() < Short.BYTES ? Integer.MAX_VALUE : Short.toUnsignedInt(in.getShort());
            if (length > in.remaining()) {
                throw new BadInputException(
                        "the batch for tick %d is cut off in its name at index %d".formatted(tickOf(bytes), i));
            }
            names.set(i, bytes, in.position(), length);
            in.position(in.position() + length);
        }
        if (in.hasRemaining()) {
            throw new BadInputException("the batch for tick %d is too long: %d bytes follow its names"
                    .formatted(tickOf(bytes), in.remaining()));
        }
        return names.build();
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

    /** In the header with which the bytes begin. */
    public static long tickOf(byte[] bytes) {
        return header(bytes).getLong();
    }

    /** In the header with which the bytes begin. */
    public static long countOf(byte[] bytes) {
        return Integer.toUnsignedLong(header(bytes).getInt(Long.BYTES));
    }

    /** The tick in a header, which must be that of the bytes that follow it. */
    public static long checkHeader(byte[] bytes, int following) {
        ByteBuffer header = header(bytes);
        long tick = header.getLong();
        checkLength(tick, Integer.toUnsignedLong(header.getInt()), following);
        return tick;
    }

    private static void checkLength(long tick, long count, int bytes) {
        if (bytes != count * RECORD_BYTES) {
            throw new BadInputException("the batch for tick %d is %s: its %d positions take %d bytes, but %d follow"
                    .formatted(
                            tick,
                            bytes < count * RECORD_BYTES ? "cut off" : "too long",
                            count,
                            count * RECORD_BYTES,
                            bytes));
        }
    }

    /** Reads so many records, from this index of the bytes, into the start of a batch's arrays. */
    public static void readRecords(byte[] bytes, int from, int count, PositionBatch into) {
        for (int i = 0; i < count; i++) {
            long place = (long) LONGS.get(bytes, from + i * RECORD_BYTES + Long.BYTES);
            into.vehicles()[i] = (long) LONGS.get(bytes, from + i * RECORD_BYTES);
            into.edgeIds()[i] = (int) place;
            into.offsetsDm()[i] = (int) (place >>> Integer.SIZE);
        }
    }

    static PositionBatch records(long tick, long count, ByteBuffer in) {
        checkLength(tick, count, in.remaining());
        var batch = new PositionBatch(tick, new long[(int) count], new int[(int) count], new int[(int) count]);
        readRecords(in.array(), in.arrayOffset() + in.position(), batch.size(), batch);
        return batch;
    }

    private static ByteBuffer littleEndian(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
