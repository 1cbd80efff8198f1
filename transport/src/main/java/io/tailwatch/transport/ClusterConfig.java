package io.tailwatch.transport;

import io.tailwatch.model.Schedule;
import java.util.List;

/**
 * What all servers of a cluster agree on. Written once, as JSON, when the cluster is created.
 *
 * @param format the version of this file's format
 * @param clusterId keeps servers and disks of different clusters apart
 * @param members the founding members
 * @param partition {@code cost} or {@code count}: what regions are cut by
 */
public record ClusterConfig(
        int format,
        String clusterId,
        List<Member> members,
        int shards,
        int window,
        Schedule schedule,
        String partition) {
    public static final int FORMAT = 1;
}
