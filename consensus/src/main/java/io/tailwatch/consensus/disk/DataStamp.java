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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a data folder to what its entries mean. Positions are stored by edge index and shard, so under another graph or
 * other settings they would be read as different positions. Servers compare these with each other, but that would miss
 * a change made to all of them at once.
 */
public record DataStamp(String graph, int shards, int window, Schedule schedule) {
    private static final Logger LOG = LoggerFactory.getLogger(DataStamp.class);

    /** With the replicas, which are all that a backup needs. */
    private static final String FILE = "raft/stamp";

    /** Where releases up to 0.3.0 kept it. */
    private static final String FORMER_FILE = "stamp";

    /** Refuses a folder that was stamped otherwise, stamps one that has no readable stamp, and makes it private. */
    public static void require(Path dataDir, ClusterConfig config, String graphFingerprint) {
        DataStamp wanted = of(config, graphFingerprint);
        var _ = wanted.isIn(dataDir, FORMER_FILE);
        if (!wanted.isIn(dataDir, FILE)) {
            wanted.write(dataDir);
        }
        try {
            PrivateFiles.restrict(
                    dataDir, name -> name.matches("raft|lock|scratch|new-cluster|(stamp|members\\.json).*"));
        } catch (IOException e) {
            throw new BadInputException("cannot make the data folder " + dataDir + " private: " + e, e);
        }
    }

    /** Refuses a folder that was stamped otherwise, and writes nothing. Says whether it has a stamp. */
    public static boolean check(Path dataDir, ClusterConfig config, String graphFingerprint) {
        DataStamp wanted = of(config, graphFingerprint);
        return wanted.isIn(dataDir, FILE) || wanted.isIn(dataDir, FORMER_FILE);
    }

    /** Fails if the folder has none that can be read. */
    static DataStamp in(Path dataDir) throws IOException {
        Path former = dataDir.resolve(FORMER_FILE);
        return read(Files.exists(former) ? former : dataDir.resolve(FILE));
    }

    private static DataStamp read(Path file) throws IOException {
        return Json.read(DurableFiles.read(file), DataStamp.class);
    }

    private static DataStamp of(ClusterConfig config, String graphFingerprint) {
        return new DataStamp(graphFingerprint, config.shards(), config.window(), config.schedule());
    }

    private boolean isIn(Path dataDir, String name) {
        try {
            DataStamp found = read(dataDir.resolve(name));
            EarlierRoads.requireSameReading(dataDir, found.graph, graph);
            if (!found.graph.equals(graph)) {
                throw new BadInputException(dataDir
                        + " holds positions on another road graph; start with that graph, or create a new cluster");
            }
            if (!found.equals(this)) {
                throw new BadInputException(dataDir + " was written with other settings: " + found + ", not " + this);
            }
            return true;
        } catch (NoSuchFileException | DurableFiles.DamagedException missingOrDamaged) {
            LOG.debug("{} has no stamp", dataDir, missingOrDamaged);
            return false;
        } catch (IOException e) {
            throw new BadInputException("cannot read the data folder " + dataDir + ": " + e, e);
        }
    }

    private void write(Path dataDir) {
        try {
            DurableFiles.createFolder(dataDir.resolve("raft"));
            DurableFiles.replace(dataDir.resolve(FILE), DurableFiles.seal(Json.write(this)));
            Files.deleteIfExists(dataDir.resolve(FORMER_FILE));
        } catch (IOException e) {
            throw new BadInputException("cannot write to the data folder " + dataDir + ": " + e, e);
        }
    }
}
