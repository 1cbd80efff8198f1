package io.tailwatch.tools.archive;

import io.tailwatch.runtime.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Appends to a series. A crash can cut off the last frame, which readers and the next run ignore. Thread-safe. */
final class SeriesWriter implements Closeable {
    /** A power cut loses what is not synced. The cluster still has those ticks when the archive comes back soon. */
    private static final Duration SYNC_EVERY = Duration.ofSeconds(2);

    private final ArchiveFolder folder;
    private final String series;
    private @Nullable FileChannel file;
    private long firstTick;
    private long nextTick;
    private long syncedNanos = System.nanoTime();

    SeriesWriter(ArchiveFolder folder, String series) {
        this.folder = folder;
        this.series = series;
    }

    /**
     * Gives the bytes written.
     *
     * @param frame makes the frame of the ticks from that one through its own, and is told whether it begins a file
     */
    synchronized long append(long fromTick, Function<Boolean, ArchiveFrame> frame) throws IOException {
        FileChannel out = file;
        boolean begins = out == null
                || fromTick != nextTick
                || fromTick / Series.TICKS_A_FILE != firstTick / Series.TICKS_A_FILE;
        if (out == null || begins) {
            out = startFile(fromTick);
        } else {
            // One that a crash left without a whole frame would hide the rest of this file.
            Files.deleteIfExists(folder.file(series, fromTick));
        }
        ArchiveFrame made = frame.apply(begins);
        long bytes = made.writeTo(out);
        nextTick = made.tick() + 1;
        if (System.nanoTime() - syncedNanos >= SYNC_EVERY.toNanos()) {
            out.force(false);
            syncedNanos = System.nanoTime();
        }
        return bytes;
    }

    /** A file of that name can only be one that a crash left without a whole frame. */
    private FileChannel startFile(long tick) throws IOException {
        close();
        Path path = folder.file(series, tick);
        Files.deleteIfExists(path);
        DurableFiles.writeNew(path, new byte[0]);
        FileChannel opened = FileChannel.open(path, StandardOpenOption.APPEND);
        file = opened;
        firstTick = tick;
        return opened;
    }

    /** A manual clock may stand still for days, and the newest file must expire too. */
    synchronized void closeIfAmong(List<Path> expired) throws IOException {
        if (file != null && expired.contains(folder.file(series, firstTick))) {
            close();
        }
    }

    /** The next frame begins a file. */
    @Override
    public synchronized void close() throws IOException {
        try (FileChannel open = file) {
            file = null;
            if (open != null && open.isOpen()) {
                open.force(false);
            }
        }
    }
}
