package io.tailwatch.transport.links;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.MemberList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the newest member list with the replicas. Peers repeat it if it is lost. */
final class MemberFile {
    private record Stored(int format, String clusterId, MemberList list, long checksum) {}

    private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
    private static final int FORMAT = 1;

    private final Path folder;
    private final Path file;

    /** Release 0.4.0 searched for added servers that had moved, and kept here where it found them. */
    private final Path movedFile;

    /** Where releases up to 0.3.0 kept it. */
    private final Path formerFile;

    private final ClusterConfig config;
    private long savedVersion;

    MemberFile(Path dataDir, ClusterConfig config) {
        folder = dataDir.resolve("raft");
        file = folder.resolve("members.json");
        movedFile = folder.resolve("moved-servers.json");
        formerFile = dataDir.resolve("members.json");
        this.config = config;
    }

    MemberList load() {
        if (Files.exists(file)) {
            return read(file);
        }
        MemberList former = read(formerFile);
        save(former);
        return former;
    }

    List<Member> moved() {
        return readIfSound(movedFile).map(MemberList::members).orElse(List.of());
    }

    private MemberList read(Path from) {
        return readIfSound(from).orElseGet(() -> new MemberList(0, config.members()));
    }

    private Optional<MemberList> readIfSound(Path from) {
        try {
            Stored stored = Json.read(Files.readAllBytes(from), Stored.class);
            if (stored.list() != null && stored.equals(stored(stored.list()))) {
                return Optional.of(stored.list());
            }
            LOG.warn("Ignoring {}: it is damaged or belongs to another cluster", from);
        } catch (NoSuchFileException _) {
            LOG.debug("No {} yet: the founding members stand", from);
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Ignoring {}: {}", from, e.getMessage());
        }
        return Optional.empty();
    }

    synchronized void save(MemberList list) {
        if (list.version() <= savedVersion) {
            return;
        }
        try {
            DurableFiles.createFolder(folder);
            DurableFiles.replace(file, Json.write(stored(list)));
            savedVersion = list.version();
            Files.deleteIfExists(formerFile);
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
