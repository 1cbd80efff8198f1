package io.tailwatch.transport.links;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the {@link Incarnations} with the replicas, in a sealed file. Peers repeat them if it is lost. */
final class IncarnationFile {
    private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);
    private static final int FORMAT = 1;

    private final Path folder;
    private final Path file;
    private final Executor writer;
    private final AtomicReference<byte @Nullable []> unwritten = new AtomicReference<>();

    /** @param writer runs one task at a time, and may wait for the disk */
    IncarnationFile(Path dataDir, Executor writer) {
        folder = dataDir.resolve("raft");
        file = folder.resolve("processes");
        this.writer = writer;
    }

    byte[] load() {
        try {
            var in = new ByteReader(DurableFiles.read(file));
            int format = in.unsignedInt();
            if (format == FORMAT) {
                return in.block();
            }
            LOG.warn("Ignoring {}: it has format {}, and this release reads {}", file, format, FORMAT);
        } catch (NoSuchFileException _) {
            LOG.debug("No {} yet", file);
        } catch (IOException e) {
            LOG.warn("Ignoring {}: {}", file, e.getMessage());
        }
        return new byte[0];
    }

    /** Never waits. */
    void save(byte[] contents) {
        if (unwritten.getAndSet(contents) == null) {
            writer.execute(this::write);
        }
    }

    private void write() {
        byte[] contents = unwritten.getAndSet(null);
        try {
            if (contents != null) {
                DurableFiles.createFolder(folder);
                DurableFiles.replace(
                        file,
                        DurableFiles.seal(new ByteWriter(64)
                                .unsigned(FORMAT)
                                .block(contents)
                                .toArray()));
            }
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", file, e.toString());
        }
    }
}
