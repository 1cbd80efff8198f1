package io.tailwatch.consensus.disk;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.EarlierRoads;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a data folder to what its entries mean. Positions are stored by edge index and shard, so under another graph or
 * other settings they would be read as different positions. Servers compare these with each other, but that would miss
 * a change made to all of them at once.
 */
public record DataStamp(String graph, int shards, int window, Schedule schedule) {
    /** Replicas whose stamp is lost. They must not be used until a server that has its own has agreed to {@code wanted}. */
    public record Lost(Path dataDir, DataStamp wanted) {
        public void restore() throws IOException {
            wanted.write(dataDir);
        }
    }

    public static final String CURE = "Put back raft/stamp from a copy (up to release 0.3.0 it was stamp, beside raft),"
            + " or from a new cluster with the graph and settings that this one had";

    private static final Logger LOG = LoggerFactory.getLogger(DataStamp.class);

    /** With the replicas, which are all that a backup needs. */
    private static final List<String> COPIES = List.of("raft/stamp", "raft/stamp.spare");

    /** Where releases up to 0.3.0 kept it. */
    private static final String FORMER_FILE = "stamp";

    /** Refuses a folder that was stamped otherwise, stamps a new one, mends a damaged copy, and makes the folder private. */
    public static Optional<Lost> require(Path dataDir, ClusterConfig config, String graphFingerprint) {
        DataStamp wanted = of(config, graphFingerprint);
        boolean isUsed = check(dataDir, config, graphFingerprint);
        try {
            boolean isLost = isUsed && allIn(dataDir).isEmpty();
            if (!isUsed) {
                wanted.write(dataDir);
            } else if (!isLost) {
                wanted.mend(dataDir);
            }
            PrivateFiles.restrict(dataDir, name -> name.matches("raft|lock|scratch|(stamp|members\\.json).*"));
            return isLost ? Optional.of(new Lost(dataDir, wanted)) : Optional.empty();
        } catch (IOException e) {
            throw new BadInputException("cannot write to the data folder " + dataDir + ", or make it private: " + e, e);
        }
    }

    /** Refuses a folder that was stamped otherwise, and writes nothing. Says whether it has ever been stamped. */
    public static boolean check(Path dataDir, ClusterConfig config, String graphFingerprint) {
        try {
            List<DataStamp> found = allIn(dataDir);
            found.forEach(stamp -> of(config, graphFingerprint).requireEqual(stamp, dataDir));
            boolean isLost = found.isEmpty() && hasReplicas(dataDir);
            if (isLost && config.members().size() == 1) {
                throw new BadInputException(dataDir
                        + " has lost its stamp, so nothing shows which road graph its positions are on. " + CURE);
            }
            return isLost || !found.isEmpty();
        } catch (IOException e) {
            throw new BadInputException("cannot read the data folder " + dataDir + ": " + e, e);
        }
    }

    /** Fails if the folder has none that can be read. */
    static DataStamp in(Path dataDir) throws IOException {
        return allIn(dataDir).stream()
                .findFirst()
                .orElseThrow(() -> new IOException(dataDir.resolve(COPIES.getFirst()) + " is missing or damaged"));
    }

    private static boolean hasReplicas(Path dataDir) throws IOException {
        Path replicas = dataDir.resolve("raft");
        return Files.exists(replicas) && !ReplicaFolder.allIn(replicas).isEmpty();
    }

    private static List<Path> filesIn(Path dataDir) {
        return Stream.concat(Stream.of(FORMER_FILE), COPIES.stream())
                .map(dataDir::resolve)
                .toList();
    }

    private static List<DataStamp> allIn(Path dataDir) throws IOException {
        List<DataStamp> found = new ArrayList<>();
        for (Path file : filesIn(dataDir)) {
            read(file).ifPresent(found::add);
        }
        return found;
    }

    private static Optional<DataStamp> read(Path file) throws IOException {
        try {
            return Optional.of(Json.read(DurableFiles.read(file), DataStamp.class));
        } catch (NoSuchFileException | DurableFiles.DamagedException lost) {
            return Optional.empty();
        }
    }

    private static DataStamp of(ClusterConfig config, String graphFingerprint) {
        return new DataStamp(graphFingerprint, config.shards(), config.window(), config.schedule());
    }

    private void requireEqual(DataStamp found, Path dataDir) {
        EarlierRoads.requireSameReading(dataDir, found.graph, graph);
        if (!found.graph.equals(graph)) {
            throw new BadInputException(
                    dataDir + " holds positions on another road graph; start with that graph, or create a new cluster");
        }
        if (!found.equals(this)) {
            throw new BadInputException(dataDir + " was written with other settings: " + found + ", not " + this);
        }
    }

    /** One copy is enough to start with, as on a full disk. */
    private void mend(Path dataDir) {
        try {
            write(dataDir);
        } catch (IOException e) {
            LOG.warn("Cannot write a second copy of the stamp in {}: {}", dataDir, e.toString());
        }
    }

    private void write(Path dataDir) throws IOException {
        DurableFiles.createFolder(dataDir.resolve("raft"));
        for (String copy : COPIES) {
            if (read(dataDir.resolve(copy)).isEmpty()) {
                DurableFiles.replace(dataDir.resolve(copy), DurableFiles.seal(Json.write(this)));
            }
        }
        Files.deleteIfExists(dataDir.resolve(FORMER_FILE));
    }
}
