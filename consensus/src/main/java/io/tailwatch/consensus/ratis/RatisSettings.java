package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.disk.LogTail;
import io.tailwatch.consensus.repair.CatchUpPace;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;

/** How Ratis is set up. The reasons and measurements are in journal/consensus.md. */
final class RatisSettings {
    private RatisSettings() {}

    static RaftProperties of(Path storage, Tuning tuning) {
        RaftProperties properties = new RaftProperties();
        properties.set("raft.rpc.type", PeerRpcType.class.getName());
        RaftServerConfigKeys.setStorageDir(properties, List.of(storage.toFile()));
        Map.ofEntries(
                        // Only a backstop: Succession starts most elections, and sooner.
                        Map.entry("rpc.timeout.min", "1000ms"),
                        Map.entry("rpc.timeout.max", "1500ms"),
                        Map.entry("leaderelection.leader.step-down.wait-time", "1s"),
                        // By default a pause of 60 s closes the server.
                        Map.entry("close.threshold", "3650d"),
                        Map.entry("staging.catchup.gap", CatchUpPace.NEAR_ENTRIES),
                        Map.entry("staging.timeout", "5s"),
                        Map.entry("write.byte-limit", "32MB"),
                        // Proposals are never retried under the same id.
                        Map.entry("retrycache.expirytime", "1s"),
                        Map.entry("log.segment.size.max", tuning.segmentBytes()),
                        // What the cache holds, the collector copies. The newest closed segment still stays.
                        Map.entry("log.segment.cache.num.max", 0),
                        Map.entry("log.segment.cache.size.max", "16MB"),
                        Map.entry("log.preallocated.size", "4KB"),
                        Map.entry("log.appender.buffer.byte-limit", LogTail.MAX_RECORD_BYTES),
                        Map.entry("log.write.buffer.size", LogTail.MAX_RECORD_BYTES + 8),
                        // When composed, one failed append fails all later ones.
                        Map.entry("log.append-entries.compose.enabled", false),
                        Map.entry("log.log-metadata.enabled", false),
                        Map.entry("log.purge.gap", 1))
                .forEach((key, value) -> properties.set("raft.server." + key, value.toString()));
        return properties;
    }
}
