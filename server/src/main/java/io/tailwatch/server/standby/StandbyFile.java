package io.tailwatch.server.standby;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.server.standby.StandbyWatch.Standby;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's list of its cluster's standbys. They repeat their word, so a list that is lost is soon written again. */
public final class StandbyFile implements StandbyWatch.Memory {
    private record Stored(int format, List<Standby> standbys) {}

    private static final Logger LOG = LoggerFactory.getLogger(StandbyFile.class);
    private static final int FORMAT = 1;

    private final Path file;
    private final Executor diskLoop;

    public StandbyFile(Path dataDir, Executor diskLoop) {
        file = dataDir.resolve("standbys");
        this.diskLoop = diskLoop;
    }

    @Override
    public List<Standby> load() {
        if (!Files.exists(file)) {
            return List.of();
        }
        try {
            Stored stored = Json.read(DurableFiles.read(file), Stored.class);
            if (stored.format == FORMAT) {
                return stored.standbys;
            }
            LOG.warn("Ignoring {}: it has format {}", file, stored.format);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Ignoring {}: {}", file, e.getMessage());
        }
        return List.of();
    }

    @Override
    public CompletableFuture<Void> save(List<Standby> standbys) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        DurableFiles.replace(file, DurableFiles.seal(Json.write(new Stored(FORMAT, standbys))));
                    } catch (IOException e) {
                        LOG.warn("Could not write {}: {}", file, e.toString());
                        throw new UncheckedIOException(e);
                    }
                },
                diskLoop);
    }
}
