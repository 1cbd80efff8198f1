package io.tailwatch.roads.distance;

import io.tailwatch.model.BadInputException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Keeps an {@link IndexFile} made from one graph in a folder. Of the processes that start together, one builds it under a lock.
 * It appears by a rename and is never changed in place, so a process that mapped an older one is undisturbed.
 */
final class IndexCache {
    private static final Logger LOG = LoggerFactory.getLogger(IndexCache.class);

    static final IndexCache INDEX = new IndexCache("roads", IndexFile.VERSION, "road index", Level.INFO);
    static final IndexCache GRAPH = new IndexCache("graph", 1, "graph's image", Level.DEBUG);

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

    /** Uses the user's cache only if the graph's folder has no sound file and cannot be written. */
    Map<Section, MemorySegment> load(Path graphFolder, Path userCache, String fingerprint, Consumer<Store> contents) {
        Path folder = graphFolder.resolve("index");
        Path used = folder;
        try {
            var cached = IndexFile.read(folder.resolve(name), fingerprint);
            if (cached.isPresent()) {
                return cached.get();
            }
            used = isWritable(folder) ? folder : userCache.resolve("tailwatch").resolve(fingerprint);
            synchronized (PROCESS_LOCK) {
                return readOrBuild(used, fingerprint, contents);
            }
        } catch (IOException e) {
            throw new BadInputException("Cannot keep the " + title + " in " + used + ": " + e, e);
        }
    }

    /** Frees the disk that other versions, or a build that was killed, still hold. */
    private void deleteIndexes(Path folder) throws IOException {
        try (var files = Files.newDirectoryStream(folder, family + "-v*.{bin,part}")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }
    }

    private static boolean isWritable(Path folder) {
        return Files.exists(folder)
                ? Files.isDirectory(folder) && Files.isWritable(folder)
                : Files.isWritable(folder.resolveSibling(""));
    }

    private Map<Section, MemorySegment> readOrBuild(Path folder, String fingerprint, Consumer<Store> contents)
            throws IOException {
        Path file = Files.createDirectories(folder).resolve(name);
        try (FileChannel lock =
                        FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = lock.lock()) {
            var cached = IndexFile.read(file, fingerprint);
            if (cached.isPresent()) {
                return cached.get();
            }
            LOG.atLevel(level).log("Building the {} in {}. Later starts will reuse it.", title, folder);
            long began = System.nanoTime();
            Path partial = folder.resolve(name + ".part");
            try {
                deleteIndexes(folder);
                IndexFile.write(partial, fingerprint, contents);
                Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(partial);
            }
            LOG.atLevel(level)
                    .log(
                            "Built the {}: {} MB in {} s",
                            title,
                            Files.size(file) / 1_000_000,
                            Duration.ofNanos(System.nanoTime() - began).toSeconds());
            return IndexFile.read(file, fingerprint)
                    .orElseThrow(() -> new IOException("it was damaged as it was written"));
        }
    }
}
