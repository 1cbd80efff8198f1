package io.tailwatch.transport;

import io.tailwatch.model.Schedule;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all servers of a cluster agree on. Written once, as JSON, when the cluster is created.
 *
 * @param format the version of this file's format; 1 has no origin
 * @param clusterId keeps servers and disks of different clusters apart
 * @param members the founding members
 * @param partition {@code cost} or {@code count}: what regions are cut by
 * @param origin null unless it was founded by a restore or as a standby
 */
public record ClusterConfig(
        int format,
        String clusterId,
        List<Member> members,
        int shards,
        int window,
        Schedule schedule,
        String partition,
        @Nullable Origin origin) {
    public static final int FORMAT = 2;

    public ClusterConfig(
            int format,
            String clusterId,
            List<Member> members,
            int shards,
            int window,
            Schedule schedule,
            String partition) {
        this(format, clusterId, members, shards, window, schedule, partition, null);
    }

    public boolean hasKnownFormat() {
        return format >= 1 && format <= FORMAT;
    }

    /** The same in all clusters that succeed each other. */
    public String lineage() {
        return origin == null ? clusterId : origin.lineage();
    }
}
