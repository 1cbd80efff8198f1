package io.tailwatch.transport;

import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the newest member list with the replicas, which are all that a backup needs. Peers repeat it if it is lost. */
final class MemberFile {
    private record Stored(int format, String clusterId, MemberList list, long checksum) {}

    private static final Logger LOG = LoggerFactory.getLogger(MemberFile.class);
    private static final int FORMAT = 1;

    private final Path folder;
    private final Path file;

    /** Every server that has been in a list, for {@link RollCall}. */
    private final Path knownFile;

    /** The added servers that were found at other addresses than the list's, for {@link Whereabouts}. */
    private final Path movedFile;

    /** Where releases up to 0.3.0 kept it. */
    private final Path formerFile;

    private final ClusterConfig config;
    private long savedVersion;

    MemberFile(Path dataDir, ClusterConfig config) {
        folder = dataDir.resolve("raft");
        file = folder.resolve("members.json");
        knownFile = folder.resolve("known-servers.json");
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

    /** The founders, and the servers of every list that was saved, retired or not. */
    List<Member> everyKnown() {
        return knownWith(List.of());
    }

    List<Member> moved() {
        return readIfSound(movedFile).map(MemberList::members).orElse(List.of());
    }

    synchronized void saveMoved(List<Member> servers) {
        try {
            DurableFiles.createFolder(folder);
            DurableFiles.replace(movedFile, Json.write(stored(new MemberList(0, servers))));
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", movedFile, e.toString());
        }
    }

    private List<Member> knownWith(List<Member> later) {
        Map<Integer, Member> byId = new TreeMap<>();
        List.of(read(knownFile).members(), read(file).members(), later, config.members())
                .forEach(members -> members.forEach(member -> byId.put(member.id(), member)));
        return List.copyOf(byId.values());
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
            List<Member> known = knownWith(list.members());
            if (known.size() > list.members().size()) {
                DurableFiles.replace(knownFile, Json.write(stored(new MemberList(list.version(), known))));
            }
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
