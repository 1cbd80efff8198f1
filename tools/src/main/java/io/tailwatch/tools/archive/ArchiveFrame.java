package io.tailwatch.tools.archive;

import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.WireQuery;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * One record of an archive's file, big-endian: {@code int32 length, int32 CRC32C} of what follows, then {@code byte kind,
 * int64 tick} and the contents.
 */
record ArchiveFrame(byte kind, long tick, byte[] contents) {
    /** Deflated JSON: queries that began or ended. The first of a file has all that stood. In a file of queries alone, the tick is the last that they are final for. */
    static final byte QUERIES = 'Q';

    /** One tick, from {@link TickCodec}. In a file of whole ticks, its queries are in the frames before it. */
    static final byte POSITIONS = 'P';

    /** The same for a tick that the shard sealed after a stop which the archive did not see. */
    static final byte LEAPT = 'L';

    private static final int ENVELOPE_BYTES = 2 * Integer.BYTES;
    private static final int HEAD_BYTES = 1 + Long.BYTES;

    static ArchiveFrame ofQueries(long tick, Collection<WireQuery> queries) {
        return new ArchiveFrame(QUERIES, tick, Deflation.ofText(Json.write(queries)));
    }

    boolean hasPositions() {
        return kind != QUERIES;
    }

    List<WireQuery> queries() throws IOException {
        return List.of(Json.read(Deflation.undo(contents), WireQuery[].class));
    }

    ByteBuffer bytes() {
        ByteBuffer bytes = ByteBuffer.allocate(ENVELOPE_BYTES + HEAD_BYTES + contents.length);
        bytes.putInt(HEAD_BYTES + contents.length)
                .putInt(0)
                .put(kind)
                .putLong(tick)
                .put(contents);
        return bytes.putInt(Integer.BYTES, checksum(bytes.array(), ENVELOPE_BYTES))
                .flip();
    }

    /** Gives the bytes written. */
    int writeTo(FileChannel file) throws IOException {
        ByteBuffer bytes = bytes();
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
        return bytes.limit();
    }

    /** Empty at the file's end, and at a frame that is cut off or damaged. */
    static Optional<ArchiveFrame> read(InputStream in) throws IOException {
        ByteBuffer envelope = ByteBuffer.wrap(in.readNBytes(ENVELOPE_BYTES));
        int length = envelope.remaining() < ENVELOPE_BYTES ? 0 : envelope.getInt();
        if (length < HEAD_BYTES) {
            return Optional.empty();
        }
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length || envelope.getInt() != checksum(bytes, 0)) {
            return Optional.empty();
        }
        return Optional.of(new ArchiveFrame(
                bytes[0], ByteBuffer.wrap(bytes).getLong(1), Arrays.copyOfRange(bytes, HEAD_BYTES, length)));
    }

    private static int checksum(byte[] bytes, int from) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, bytes.length - from);
        return (int) crc.getValue();
    }
}
