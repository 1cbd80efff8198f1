package io.tailwatch.model.wire;

import io.tailwatch.model.Names;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.ShardTick.Mark;
import io.tailwatch.model.VehicleNames;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A shard's stream of ticks: {@code positions.bin} batches, and then a frame {@code int64 tick, uint32 mark}. The mark of
 * a whole tick is 0, which makes that frame an empty batch. An instance reads one stream.
 *
 * <p>If names were asked for, these frames come before the batches that need them: {@code int64 tick, uint32 0xFFFFFFFB,
 * uint32 count}, and then for each name {@code uint64 vehicle, uint16 bytes} and the UTF-8.
 *
 * <p>In {@link #TIMED_MEDIA_TYPE format 2}, a tick whose fixes have times begins with a frame for each of its batches: {@code int64 tick,
 * uint32 0xFFFFFFFA, uint32 count, int64 base}, and for each position an {@code int32}: its Unix milliseconds less the base, or 0 for none.
 */
public final class ShardTickCodec {
    /** Of the stream, and of the {@link LogDescription} that leads to it. */
    public static final int FORMAT = 1;

    /** A reader that accepts this gets format 2. Release 0.7.0 overlooks the header, and its format is the same without times. */
    public static final String TIMED_MEDIA_TYPE = "application/vnd.tailwatch.shard-ticks.v2";

    private static final int FRAME_BYTES = PositionBatchCodec.HEADER_BYTES;

    /** A name that was sent holds for its number to the end of its run of so many ticks, which starts at a multiple of this. */
    public static final int NAME_TICKS = 16;

    private static final int NAMES = 0xFFFFFFFB;
    private static final int TIMES = 0xFFFFFFFA;

    private final DataInputStream in;
    private final NamesByNumber known = new NamesByNumber();
    private long knownRun = -1;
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

    /** The frames that give these vehicles' names, if any has one. They go before the vehicles' batches. */
    public static byte[] encodeNames(long tick, long[] vehicles, VehicleNames names) {
        int[] named = IntStream.range(0, names.isEmpty() ? 0 : vehicles.length)
                .filter(names::has)
                .toArray();
        int frames = (named.length + PositionBatch.MAX_SIZE - 1) / PositionBatch.MAX_SIZE;
        byte[] bytes = new byte
                [(FRAME_BYTES + Integer.BYTES) * frames + (Long.BYTES + Short.BYTES) * named.length + names.bytes()];
        ByteBuffer out = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < named.length; i++) {
            if (i % PositionBatch.MAX_SIZE == 0) {
                out.putLong(tick).putInt(NAMES).putInt(Math.min(PositionBatch.MAX_SIZE, named.length - i));
            }
            int length = names.length(named[i]);
            out.putLong(vehicles[named[i]]).putShort((short) length).put(names.array(), names.start(named[i]), length);
        }
        return bytes;
    }

    /** The frames that give a tick's fix times, which lie within days of each other. */
    public static byte[] encodeTimes(long tick, long[] millis) {
        int frames = (millis.length + PositionBatch.MAX_SIZE - 1) / PositionBatch.MAX_SIZE;
        long base = Arrays.stream(millis).filter(each -> each != 0).min().orElse(1) - 1;
        byte[] bytes = new byte[(FRAME_BYTES + Integer.BYTES + Long.BYTES) * frames + Integer.BYTES * millis.length];
        ByteBuffer out = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        for (int i = 0; i < millis.length; i++) {
            if (i % PositionBatch.MAX_SIZE == 0) {
                out.putLong(tick)
                        .putInt(TIMES)
                        .putInt(Math.min(PositionBatch.MAX_SIZE, millis.length - i))
                        .putLong(base);
            }
            out.putInt(millis[i] == 0 ? 0 : Math.toIntExact(millis[i] - base));
        }
        return bytes;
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
        List<long[]> times = new ArrayList<>();
        if (knownRun != expectedTick / NAME_TICKS) {
            knownRun = expectedTick / NAME_TICKS;
            known.clear();
        }
        while (true) {
            long tick = fill(FRAME_BYTES).getLong();
            int count = buffer.getInt();
            if (tick == expectedTick && count > 0 && count <= PositionBatch.MAX_SIZE) {
                batches.add(known.name(
                        PositionBatchCodec.records(tick, count, fill(count * PositionBatchCodec.RECORD_BYTES))));
                continue;
            }
            if (tick == expectedTick && count == NAMES) {
                readNames();
                continue;
            }
            if (tick == expectedTick && count == TIMES) {
                times.add(readTimes());
                continue;
            }
            for (Mark mark : Mark.values()) {
                boolean fits = (mark.isWhole() || mark == Mark.PART)
                        ? tick == expectedTick
                        : tick >= expectedTick && batches.isEmpty();
                if (count == codeOf(mark) && fits) {
                    checkTimes(times, batches);
                    return new ShardTick(tick, mark, batches, times);
                }
            }
            throw new IOException(
                    "it sent tick %d with the count %x in place of tick %d".formatted(tick, count, expectedTick));
        }
    }

    private int readCount(String ofWhat) throws IOException {
        int count = fill(Integer.BYTES).getInt();
        if (count <= 0 || count > PositionBatch.MAX_SIZE) {
            throw new IOException("it sent a frame of " + Integer.toUnsignedString(count) + " " + ofWhat);
        }
        return count;
    }

    private long[] readTimes() throws IOException {
        long[] millis = new long[readCount("times")];
        long base = fill(Long.BYTES + Integer.BYTES * millis.length).getLong();
        for (int i = 0; i < millis.length; i++) {
            int excess = buffer.getInt();
            millis[i] = excess == 0 ? 0 : base + excess;
        }
        return millis;
    }

    private static void checkTimes(List<long[]> times, List<PositionBatch> batches) throws IOException {
        if (!times.isEmpty()
                && !times.stream()
                        .map(own -> own.length)
                        .toList()
                        .equals(batches.stream().map(PositionBatch::size).toList())) {
            throw new IOException("it sent times that do not match its batches");
        }
    }

    private void readNames() throws IOException {
        int count = readCount("names");
        for (int i = 0; i < count; i++) {
            long vehicle = fill(Long.BYTES + Short.BYTES).getLong();
            int length = buffer.getShort();
            if (length <= 0 || length > Names.MAX_BYTES) {
                throw new IOException("it sent a name of " + (length & 0xFFFF) + " bytes");
            }
            known.put(vehicle, new String(fill(length).array(), 0, length, StandardCharsets.UTF_8));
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
