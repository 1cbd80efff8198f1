package io.tailwatch.log;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tailwatch.paths.Scratch;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica's sealed ticks in mapped files, which the kernel may page out. The files have no name once they are
 * open and are never synced: the Raft log is what lasts. Ticks expire in the order in which they came, so a file is
 * filled from its start, and is used again when all that it held has gone. Thread-safe, with one writer at a time.
 *
 * <p>Bytes go in through the channel, never the mapping, and only bytes that were written are read. So a full disk is an
 * exception here, which leaves the tick on the heap, and never a fault on a mapped page.
 */
public final class ScratchFiles implements Scratch {
    /** Copies start on a page and fill their last one, so that writing over an evicted page never reads it first. */
    private static final int PAGE_BYTES = 4096;

    /** A channel copies through a buffer of this size, which its thread then keeps. */
    private static final int WRITE_BYTES = 64 * PAGE_BYTES;

    private static final int COPIES_PER_FILE = 16;
    private static final Logger LOG = LoggerFactory.getLogger(ScratchFiles.class);

    /** Opens a new, empty file that is deleted when it is closed. */
    interface Opener {
        FileChannel open() throws IOException;
    }

    private static final class File {
        final FileChannel channel;
        final MemorySegment mapped;
        long end;
        long written;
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
    private final Supplier<DiskWatch.Disk> disk;
    private @Nullable File filling;
    private @Nullable File spare;
    private int copies;
    private boolean failing;

    ScratchFiles(Opener opener, Supplier<DiskWatch.Disk> disk) {
        this.opener = opener;
        this.disk = disk;
    }

    /** Each file has this name for a moment. */
    public ScratchFiles(Path name) {
        this(
                () -> {
                    Files.createDirectories(name.toAbsolutePath().getParent());
                    Files.deleteIfExists(name);
                    return FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
                },
                () -> DiskWatch.Disk.of(name.resolveSibling(".")));
    }

    @Override
    public @Nullable Copy copy(byte[] bytes) {
        if (bytes.length < PAGE_BYTES) {
            return null;
        }
        long length = Math.ceilDiv(bytes.length, PAGE_BYTES) * (long) PAGE_BYTES;
        File file = null;
        try {
            file = fileWithRoom(length);
            long start = file.end;
            if (start + length > file.written) {
                requireRoom(length);
            }
            write(file.channel, bytes, start);
            file.end += length;
            file.written = Math.max(file.written, file.end);
            failing = false;
            File holder = file;
            return new Copy(file.mapped.asSlice(start, bytes.length), () -> release(holder));
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("Sealed ticks stay on the heap while they cannot be written to disk: {}", e.toString());
            }
            failing = true;
            if (file != null) {
                abandon(file);
            }
            return null;
        }
    }

    /** The Raft log comes first: it must be able to go on sealing, so that old ticks leave. */
    private void requireRoom(long length) throws IOException {
        DiskWatch.Disk space = disk.get();
        if (space.free() - length < space.reserve() / 2) {
            throw new IOException("the disk is nearly full");
        }
    }

    private static void write(FileChannel channel, byte[] bytes, long start) throws IOException {
        int whole = bytes.length - bytes.length % PAGE_BYTES;
        for (int at = 0; at < whole; ) {
            at += channel.write(ByteBuffer.wrap(bytes, at, Math.min(WRITE_BYTES, whole - at)), start + at);
        }
        ByteBuffer last =
                ByteBuffer.allocate(whole < bytes.length ? PAGE_BYTES : 0).put(0, bytes, whole, bytes.length - whole);
        while (last.hasRemaining()) {
            channel.write(last, start + whole + last.position());
        }
    }

    /** The copy counts from now, so that the file is not deleted while it is being written. */
    private synchronized File fileWithRoom(long length) throws IOException {
        if (filling == null || filling.end + length > filling.mapped.byteSize()) {
            long wanted = COPIES_PER_FILE * length;
            if (spare != null && (spare.mapped.byteSize() < wanted / 2 || spare.mapped.byteSize() > 2 * wanted)) {
                dropSpare();
            }
            filling = spare == null ? new File(opener.open(), wanted) : spare;
            filling.end = 0;
            spare = null;
        }
        filling.copies++;
        copies++;
        return filling;
    }

    private synchronized void abandon(File file) {
        filling = null;
        release(file);
        dropSpare();
    }

    @SuppressWarnings("ReferenceEquality")
    private synchronized void release(File file) {
        copies--;
        if (--file.copies == 0) {
            dropSpare();
            spare = file;
            filling = filling == file ? null : filling;
        }
        if (copies == 0 || !file.channel.isOpen()) {
            dropSpare();
        }
    }

    private void dropSpare() {
        if (spare != null) {
            spare.delete();
            spare = null;
        }
    }
}
