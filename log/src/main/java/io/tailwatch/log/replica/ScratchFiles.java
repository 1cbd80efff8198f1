package io.tailwatch.log.replica;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailwatch.paths.store.Scratch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps sealed ticks, or past results, in mapped files, which the kernel may page out. The files have no name once they
 * are open and nothing waits for their syncs, so every read is {@link CheckedBlocks checked}. Copies expire in the order in which they
 * came, so a file is filled from its start, and is used again when all that it held has gone. Thread-safe, with one
 * writer at a time.
 *
 * <p>Bytes go in through the channel, never the mapping, and only bytes that were written are read. So a full disk is an
 * exception here, and never a fault on a mapped page.
 */
public final class ScratchFiles implements Scratch {
    /** Copies start on a page and fill their last one, so that writing over an evicted page never reads it first. */
    private static final int PAGE_BYTES = 4096;

    private static final int WRITE_BYTES = 64 * PAGE_BYTES;

    private static final int COPIES_PER_FILE = 16;
    private static final Logger LOG = LoggerFactory.getLogger(ScratchFiles.class);

    /** Opens a new, empty file that is deleted when it is closed. */
    public interface Opener {
        FileChannel open() throws IOException;
    }

    private static final class File {
        final FileChannel channel;
        final MemorySegment mapped;
        long end;

        int copies;

        File(FileChannel channel, long bytes) throws IOException {
            this.channel = channel;
            try {
                mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, bytes, Arena.ofAuto());
            } catch (IOException e) {
                channel.close();
                throw e;
            }
        }

        void sync() {
            try {
                channel.force(false);
            } catch (IOException e) {
                LOG.debug("A scratch file is closed, or its checks will fail", e);
            }
        }

        /** The mapping lasts until it is collected, so the disk is given back by emptying the file. */
        void delete() {
            try (channel) {
                channel.truncate(0);
            } catch (IOException e) {
                LOG.debug("A scratch file keeps its room until it is collected", e);
            }
        }
    }

    private final Opener opener;
    private final Executor writeBack;
    private final ByteBuffer buffer = ByteBuffer.allocateDirect(WRITE_BYTES);
    private @Nullable File filling;
    private @Nullable File spare;
    private long heldBytes;
    private volatile @Nullable DamagedException damage;

    public ScratchFiles(Executor writeBack, Opener opener) {
        this.writeBack = writeBack;
        this.opener = opener;
    }

    /**
     * @param name each file has it for a moment
     * @param writeBack syncs each copy. The kernel would write hundreds of megabytes at once, ahead of the log's syncs.
     */
    public ScratchFiles(Path name, Executor writeBack) {
        this(writeBack, () -> {
            Files.createDirectories(name.toAbsolutePath().getParent());
            Files.deleteIfExists(name);
            return FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
        });
    }

    @Override
    public @Nullable Copy copy(byte[] bytes) {
        if (bytes.length < PAGE_BYTES) {
            return null;
        }
        int pagePayload = PAGE_BYTES / CheckedBlocks.BLOCK_BYTES * CheckedBlocks.PAYLOAD_BYTES;
        long length = Math.ceilDiv(bytes.length, pagePayload) * (long) PAGE_BYTES;
        long serial = CheckedBlocks.firstSerial(bytes);
        File file = null;
        try {
            file = fileWithRoom(length);
            write(bytes, serial, length, file);
            ByteBuffer blocks = file.mapped.asSlice(file.end, length).asByteBuffer();
            file.end += length;
            writeBack.execute(file::sync);
            File holder = file;
            return new CheckedBlocks(blocks, bytes.length, serial, this::noteDamage, () -> release(holder, length));
        } catch (IOException e) {
            if (file != null) {
                abandon(file, length);
            }
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Optional<DamagedException> damage() {
        return Optional.ofNullable(damage);
    }

    @Override
    public synchronized long heldBytes() {
        return heldBytes;
    }

    private DamagedException noteDamage() {
        var found = new DamagedException("a scratch file does not hold what was written to it; check the disk");
        damage = found;
        return found;
    }

    private void write(byte[] bytes, long serial, long length, File file) throws IOException {
        for (long at = 0; at < length; at += WRITE_BYTES) {
            buffer.clear().limit((int) Math.min(WRITE_BYTES, length - at));
            CheckedBlocks.encode(bytes, serial, (int) (at / CheckedBlocks.BLOCK_BYTES), buffer);
            while (buffer.hasRemaining()) {
                file.channel.write(buffer, file.end + at + buffer.position());
            }
        }
    }

    /** The copy counts from now, so that the file is not deleted while it is being written. */
    private synchronized File fileWithRoom(long length) throws IOException {
        if (filling == null || filling.end + length > filling.mapped.byteSize()) {
            // By all that is held too, or copies of mixed sizes would seldom find the spare file fitting.
            long wanted = Math.max(COPIES_PER_FILE * length, heldBytes / COPIES_PER_FILE);
            if (spare != null && (spare.mapped.byteSize() < wanted / 2 || spare.mapped.byteSize() > 2 * wanted)) {
                dropSpare();
            }
            filling = spare == null ? new File(opener.open(), wanted) : spare;
            filling.end = 0;
            spare = null;
        }
        filling.copies++;
        heldBytes += length;
        return filling;
    }

    private synchronized void abandon(File file, long length) {
        filling = null;
        release(file, length);
        dropSpare();
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void release(File file, long length) {
        heldBytes -= length;
        if (--file.copies == 0) {
            dropSpare();
            spare = file;
            filling = filling == file ? null : filling;
        }
        if (heldBytes == 0 || !file.channel.isOpen()) {
            dropSpare();
        }
    }

    private void dropSpare() {
        if (spare != null) {
            // Its caller may hold a table's lock, which the log's loop takes.
            writeBack.execute(spare::delete);
            spare = null;
        }
    }
}
