package io.tailwatch.roads.distance;

import io.tailwatch.model.BadInputException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps an {@link IndexFile} made from one graph. A mapping shows every later write to its file, so nothing in the graph
 * folder, which people copy over, is ever mapped. The mapped file is in the user's cache under the graph's fingerprint,
 * where it appears by a rename and is never changed. The graph folder holds a spare, which saves building it again.
 */
final class IndexCache {
    private static final Logger LOG = LoggerFactory.getLogger(IndexCache.class);

    static final IndexCache INDEX = new IndexCache("roads", IndexFile.VERSION, "road index", Level.INFO);
    static final IndexCache GRAPH = new IndexCache("graph", 5, "graph's image", Level.DEBUG);

    /** Room for a few cities besides the graph being opened. */
    private static final long CACHE_BYTES = 4_000_000_000L;

    /** A file lock belongs to the whole process, so its threads must take turns first. */
    private static final Object PROCESS_LOCK = new Object();

    private final String family;
    private final String name;
    private final String title;
    private final Level level;

    private IndexCache(String family, int version, String title, Level level) {
        this.family = family;
        name = family + "-v" + version + ".bin";
        this.title = title;
        this.level = level;
    }

    /** Of the processes that start together, one fills the cache under a lock, and all map the same file. */
    Map<Section, MemorySegment> load(Path graphFolder, Path userCache, String fingerprint, Consumer<Store> contents) {
        Path spare = graphFolder.resolve("index").resolve(name);
        Path shared = userCache.resolve("tailwatch").resolve(fingerprint);
        try {
            var cached = IndexFile.read(shared.resolve(name), fingerprint);
            if (cached.isPresent()) {
                var _ = shared.toFile().setLastModified(System.currentTimeMillis());
                saveSpare(shared.resolve(name), spare, false);
                return cached.get();
            }
            synchronized (PROCESS_LOCK) {
                try (var _ = lock(shared)) {
                    trim(shared, CACHE_BYTES);
                    return readOrFill(shared, spare, fingerprint, contents);
                }
            }
        } catch (IOException e) {
            LOG.atLevel(level)
                    .log(
                            "Cannot keep the {} in {}, so this process maps its own copy: {}",
                            title,
                            shared,
                            e.toString());
            return loadUnshared(spare, fingerprint, contents);
        }
    }

    /** The file loses its name once it is mapped, and its space when the process ends. */
    private Map<Section, MemorySegment> loadUnshared(Path spare, String fingerprint, Consumer<Store> contents) {
        try {
            Path own = Files.createTempDirectory("tailwatch-index");
            try {
                return readOrFill(own, spare, fingerprint, contents);
            } finally {
                deleteIndexes(own);
                Files.delete(own);
            }
        } catch (IOException e) {
            throw new BadInputException(
                    "Cannot keep the %s in the cache or the temporary folder; set XDG_CACHE_HOME to a folder with room: %s"
                            .formatted(title, e),
                    e);
        }
    }

    private Map<Section, MemorySegment> readOrFill(
            Path folder, Path spare, String fingerprint, Consumer<Store> contents) throws IOException {
        Path file = folder.resolve(name);
        var sections = IndexFile.read(file, fingerprint);
        if (sections.isPresent()) {
            return sections.get();
        }
        Path partial = folder.resolve(name + ".part");
        try {
            deleteIndexes(folder);
            sections = copySpare(spare, partial, fingerprint);
            if (sections.isEmpty()) {
                sections = build(partial, fingerprint, contents);
                saveSpare(partial, spare, true);
            }
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
        return sections.orElseThrow(() -> new IOException("it was damaged as it was written"));
    }

    /** It is the copy that is checked, since the spare may change at any moment. */
    private static Optional<Map<Section, MemorySegment>> copySpare(Path spare, Path copy, String fingerprint)
            throws IOException {
        if (!Files.isReadable(spare)) {
            return Optional.empty();
        }
        Files.copy(spare, copy);
        return IndexFile.read(copy, fingerprint);
    }

    private Optional<Map<Section, MemorySegment>> build(Path file, String fingerprint, Consumer<Store> contents)
            throws IOException {
        LOG.atLevel(level).log("Building the {} in {}. Later starts will reuse it.", title, file.getParent());
        long began = System.nanoTime();
        Files.deleteIfExists(file);
        IndexFile.write(file, fingerprint, contents);
        long seconds = Duration.ofNanos(System.nanoTime() - began).toSeconds();
        LOG.atLevel(level).log("Built the {}: {} MB in {} s", title, Files.size(file) / 1_000_000, seconds);
        return IndexFile.read(file, fingerprint);
    }

    /** A graph folder may be read-only, and everything works without a spare. */
    private void saveSpare(Path file, Path spare, boolean knownBad) {
        Path partial = spare.resolveSibling(name + ".part");
        try {
            if (!knownBad && looksAlike(file, spare)) {
                return;
            }
            synchronized (PROCESS_LOCK) {
                try (var _ = lock(spare.resolveSibling(""))) {
                    if (knownBad || !looksAlike(file, spare)) {
                        deleteIndexes(spare.resolveSibling(""));
                        try {
                            Files.move(Files.copy(file, partial), spare, StandardCopyOption.ATOMIC_MOVE);
                        } finally {
                            Files.deleteIfExists(partial);
                        }
                    }
                }
            }
        } catch (IOException e) {
            LOG.debug("Cannot keep a spare {} in {}", title, spare, e);
        }
    }

    /** The first bytes are the checksum of the rest. */
    private static boolean looksAlike(Path file, Path spare) throws IOException {
        if (!Files.exists(spare) || Files.size(file) != Files.size(spare)) {
            return false;
        }
        try (InputStream one = Files.newInputStream(file);
                InputStream other = Files.newInputStream(spare)) {
            return Arrays.equals(one.readNBytes(Long.BYTES), other.readNBytes(Long.BYTES));
        }
    }

    /** Closing the channel releases the lock. */
    private static FileChannel lock(Path folder) throws IOException {
        FileChannel channel = FileChannel.open(
                Files.createDirectories(folder).resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            var _ = channel.lock();
            return channel;
        } catch (IOException e) {
            channel.close();
            throw e;
        }
    }

    /** Frees the disk that other versions, or a build that was killed, still hold. */
    private void deleteIndexes(Path folder) throws IOException {
        try (var files = Files.newDirectoryStream(folder, family + "-v*.{bin,part}")) {
            for (Path file : files) {
                Files.deleteIfExists(file);
            }
        }
    }

    /** Keeps the other graphs that were opened last, up to a size. A process that has mapped a deleted file keeps it. */
    static void trim(Path opening, long maxBytes) {
        record Entry(File folder, long opened) {}
        List<Entry> others = children(opening.resolveSibling("").toFile()).stream()
                .filter(folder -> folder.getName().matches("[0-9a-f]{32}")
                        && !folder.toPath().equals(opening))
                .map(folder -> new Entry(folder, folder.lastModified()))
                .sorted(Comparator.comparingLong(Entry::opened).reversed())
                .toList();
        long bytes = 0;
        for (Entry other : others) {
            List<File> files = children(other.folder());
            bytes += files.stream().mapToLong(File::length).sum();
            if (bytes > maxBytes) {
                files.forEach(File::delete);
                var _ = other.folder().delete();
            }
        }
    }

    /** None if another process has just deleted the folder. */
    private static List<File> children(File folder) {
        return List.of(Objects.requireNonNullElse(folder.listFiles(), new File[0]));
    }
}
