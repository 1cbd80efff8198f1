package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.ListedQuery;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Appends ticks to an archive. A crash can cut off the last frame, which readers and the next run ignore. */
final class ArchiveWriter implements AutoCloseable {
    /** Each file repeats every vehicle's id and every query, and is deleted or lost as a whole. */
    static final int TICKS_A_FILE = 120;

    /** A power cut loses what is not synced. The cluster still has those ticks when the archive comes back soon. */
    private static final Duration SYNC_EVERY = Duration.ofSeconds(1);

    private record Key(long query, long firstTick) {}

    private final ArchiveFolder folder;
    private final Map<Key, ListedQuery> queries = new LinkedHashMap<>();
    private final List<ListedQuery> unwritten = new ArrayList<>();
    private TickCodec codec = new TickCodec();
    private @Nullable FileChannel file;
    private long firstTick;
    private long nextTick;
    private long syncedNanos = System.nanoTime();
    private long bytes;
    private long positions;

    ArchiveWriter(ArchiveFolder folder) {
        this.folder = folder;
    }

    /** Queries that have begun or ended. They must be told before any tick that they bear on. */
    void note(List<ListedQuery> changed) {
        for (ListedQuery query : changed) {
            if (!query.equals(
                    queries.put(new Key(query.query(), query.standing().firstTick()), query))) {
                unwritten.add(query);
            }
        }
    }

    /** For when an end may have been missed: the next file says only what is noted from now on. */
    void forgetQueries() throws IOException {
        close();
        queries.clear();
    }

    void append(PositionBatch tick) throws IOException {
        FileChannel out = file;
        if (out == null || tick.tick() != nextTick || nextTick - firstTick == TICKS_A_FILE) {
            out = startFile(tick.tick());
        }
        long before = out.position();
        if (!unwritten.isEmpty()) {
            Frame.ofQueries(tick.tick(), unwritten).writeTo(out);
            unwritten.clear();
        }
        new Frame(Frame.POSITIONS, tick.tick(), codec.encode(tick)).writeTo(out);
        nextTick = tick.tick() + 1;
        bytes += out.position() - before;
        positions += tick.size();
        if (System.nanoTime() - syncedNanos >= SYNC_EVERY.toNanos()) {
            out.force(false);
            syncedNanos = System.nanoTime();
        }
    }

    /** A file of that name can only be one that a crash left without a whole tick. */
    private FileChannel startFile(long tick) throws IOException {
        close();
        Path path = folder.fileFrom(tick);
        Files.deleteIfExists(path);
        DurableFiles.writeNew(path, new byte[0]);
        FileChannel opened = FileChannel.open(path, StandardOpenOption.APPEND);
        file = opened;
        codec = new TickCodec();
        firstTick = tick;
        unwritten.clear();
        unwritten.addAll(queries.values());
        queries.values().removeIf(query -> query.standing().lastTick() < tick);
        return opened;
    }

    Optional<Path> openFile() {
        return file == null ? Optional.empty() : Optional.of(folder.fileFrom(firstTick));
    }

    String describeSize() {
        String each = positions == 0 ? "" : String.format(Locale.ROOT, ", %.2f each", (double) bytes / positions);
        return String.format(Locale.ROOT, "%,d positions in %,d bytes%s", positions, bytes, each);
    }

    @Override
    public void close() throws IOException {
        try (FileChannel open = file) {
            file = null;
            if (open != null) {
                open.force(false);
            }
        }
    }
}
