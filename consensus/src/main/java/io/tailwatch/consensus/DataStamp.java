package io.tailwatch.consensus;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.runtime.disk.PrivateFiles;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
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
    private static final String FILE = "stamp";

    /** Refuses a folder that was stamped otherwise, stamps one that has no readable stamp, and makes it private. */
    public static void require(Path dataDir, ClusterConfig config, String graphFingerprint) {
        DataStamp wanted = of(config, graphFingerprint);
        if (!wanted.isOn(dataDir)) {
            wanted.write(dataDir.resolve(FILE), dataDir);
        }
        try {
            PrivateFiles.restrict(dataDir, name -> name.matches("raft|scratch|(stamp|members\\.json).*"));
        } catch (IOException e) {
            throw new BadInputException("cannot make the data folder " + dataDir + " private: " + e, e);
        }
    }

    /** Refuses a folder that was stamped otherwise, and writes nothing. Says whether it has a stamp. */
    public static boolean check(Path dataDir, ClusterConfig config, String graphFingerprint) {
        return of(config, graphFingerprint).isOn(dataDir);
    }

    private static DataStamp of(ClusterConfig config, String graphFingerprint) {
        return new DataStamp(graphFingerprint, config.shards(), config.window(), config.schedule());
    }

    private boolean isOn(Path dataDir) {
        try {
            DataStamp found = Json.read(DurableFiles.read(dataDir.resolve(FILE)), DataStamp.class);
            if (!found.graph.equals(graph)) {
                throw new BadInputException(dataDir
                        + " holds positions on another road graph; start with that graph, or create a new cluster");
            }
            if (!found.equals(this)) {
                throw new BadInputException(dataDir + " was written with other settings: " + found + ", not " + this);
            }
            return true;
        } catch (IOException missingOrDamaged) {
            LOG.debug("{} has no stamp", dataDir, missingOrDamaged);
            return false;
        }
    }

    private void write(Path file, Path dataDir) {
        try {
            DurableFiles.createFolder(dataDir);
            DurableFiles.replace(file, DurableFiles.seal(Json.write(this)));
        } catch (IOException e) {
            throw new BadInputException("cannot write to the data folder " + dataDir + ": " + e, e);
        }
    }
}
