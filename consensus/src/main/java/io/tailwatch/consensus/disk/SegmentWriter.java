package io.tailwatch.consensus.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends entries to a segment, in the format that {@link LogTail} describes, and past the page cache where the file system
 * allows. Only a restart or a new replica reads them, and new pages cost more than all the rest of a write. See
 * journal/direct-writes.md. One thread at a time.
 */
public final class SegmentWriter implements Closeable {
    /** A direct write starts and ends on such a bound, in memory and in the file. */
    private static final int BLOCK_BYTES = 4096;

    /** Room for the largest entry behind a block that has been begun, wherever the buffer starts and ends. */
    public static final int BUFFER_BYTES = LogTail.MAX_RECORD_BYTES + 4 * BLOCK_BYTES;

    private static final Logger LOG = LoggerFactory.getLogger(SegmentWriter.class);
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    interface Opener {
        FileChannel open(Path segment) throws IOException;
    }

    private final FileChannel file;

    /** The segment from {@link #bufferedFrom} on. Its last block is written again with each entry that it gains. */
    private final ByteBuffer buffer;

    private long bufferedFrom;
    private boolean synced = true;

    /**
     * Begins the segment, or goes on at the end of one that has its header.
     *
     * @param memory direct, and this writer's until it is closed. Its position is left alone.
     */
    public SegmentWriter(Path segment, boolean goesOn, ByteBuffer memory) throws IOException {
        this(segment, goesOn, memory, path -> FileChannel.open(path, CREATE, WRITE, directly()));
    }

    SegmentWriter(Path segment, boolean goesOn, ByteBuffer memory, Opener direct) throws IOException {
        buffer = memory.alignedSlice(BLOCK_BYTES);
        if (goesOn) {
            readLastBlock(segment);
        } else {
            Files.deleteIfExists(segment);
            buffer.put(SegmentedRaftLogFormat.getHeaderBytebuffer());
        }
        file = openDirectlyIfPossible(segment, direct);
    }

    /** By name, since the compiler warns of any use of that class. */
    private static OpenOption directly() {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException e) {
            throw new UnsupportedOperationException(e);
        }
    }

    private void readLastBlock(Path segment) throws IOException {
        try (var in = new RandomAccessFile(segment.toFile(), "r")) {
            byte[] begun = new byte[(int) (in.length() % BLOCK_BYTES)];
            bufferedFrom = in.length() - begun.length;
            in.seek(bufferedFrom);
            in.readFully(begun);
            buffer.put(begun);
        }
    }

    private FileChannel openDirectlyIfPossible(Path segment, Opener direct) throws IOException {
        try {
            return tried(direct.open(segment));
        } catch (IOException | UnsupportedOperationException refused) {
            LOG.debug("{} is written through the page cache: {}", segment, refused.toString());
            return tried(FileChannel.open(segment, CREATE, WRITE));
        }
    }

    /** Only a write shows whether the file system takes blocks of this size. */
    private FileChannel tried(FileChannel opened) throws IOException {
        try {
            writeBlocks(opened);
            opened.force(false);
            return opened;
        } catch (IOException e) {
            opened.close();
            throw e;
        }
    }

    /** It is on disk after the next {@link #sync}. */
    public void append(LogEntryProto entry) throws IOException {
        int size = entry.getSerializedSize();
        int checked = CodedOutputStream.computeUInt32SizeNoTag(size) + size;
        if (checked + Integer.BYTES > buffer.remaining()) {
            drain();
        }
        if (checked + Integer.BYTES > buffer.remaining()) {
            throw new IOException("an entry of " + size + " bytes is too large for the log");
        }
        ByteBuffer record = buffer.slice(buffer.position(), checked);
        CodedOutputStream out = CodedOutputStream.newInstance(record);
        out.writeUInt32NoTag(size);
        entry.writeTo(out);
        out.flush();
        var checksum = new CRC32C();
        checksum.update(record.clear());
        buffer.position(buffer.position() + checked).putInt((int) checksum.getValue());
        synced = false;
    }

    public void sync() throws IOException {
        if (!synced) {
            drain();
            // A direct write may still be in the disk's own cache, and the file's new length is not saved at all.
            file.force(false);
            synced = true;
        }
    }

    /** Writes all, and keeps only the block that is not full. */
    private void drain() throws IOException {
        writeBlocks(file);
        int begun = buffer.position() % BLOCK_BYTES;
        int full = buffer.position() - begun;
        buffer.put(0, buffer, full, begun).position(begun);
        bufferedFrom += full;
    }

    private void writeBlocks(FileChannel to) throws IOException {
        int padding = Math.floorMod(-buffer.position(), BLOCK_BYTES);
        ByteBuffer blocks = buffer.put(buffer.position(), ZEROS, 0, padding).slice(0, buffer.position() + padding);
        while (blocks.hasRemaining()) {
            to.write(blocks, bufferedFrom + blocks.position());
        }
    }

    /** Syncs, and cuts off the last block's zeros. */
    @Override
    public void close() throws IOException {
        if (file.isOpen()) {
            try (file) {
                sync();
                file.truncate(bufferedFrom + buffer.position());
            }
        }
    }
}
