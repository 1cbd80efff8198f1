package io.tailwatch.transport;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the newest member list across restarts. Peers repeat it, so a lost file is no worse than an old one. */
final class MemberFile {
    private record Stored(int format, String clusterId, MemberList list, long checksum) {}

    private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
    private static final int FORMAT = 1;

    private final Path dataDir;
    private final Path file;
    private final ClusterConfig config;
    private long savedVersion;

    MemberFile(Path dataDir, ClusterConfig config) {
        this.file = dataDir.resolve("members.json");
        this.dataDir = dataDir;
        this.config = config;
    }

    MemberList load() {
        try {
            Stored stored = Json.read(Files.readAllBytes(file), Stored.class);
            if (stored.list() != null && stored.equals(stored(stored.list()))) {
                return stored.list();
            }
            LOG.warn("Ignoring {}: it is damaged or belongs to another cluster", file);
        } catch (NoSuchFileException _) {
            LOG.debug("No {} yet: the founding members stand", file);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Ignoring {}: {}", file, e.getMessage());
        }
        return new MemberList(0, config.members());
    }

    synchronized void save(MemberList list) {
        if (list.version() <= savedVersion) {
            return;
        }
        try {
            DurableFiles.createFolder(dataDir);
            DurableFiles.replace(file, Json.write(stored(list)));
            savedVersion = list.version();
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", file, e.toString());
        }
    }

    private Stored stored(MemberList list) {
        var checksum = new CRC32C();
        checksum.update(Json.write(list));
        return new Stored(FORMAT, config.clusterId(), list, checksum.getValue());
    }
}
