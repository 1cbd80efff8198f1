package io.tailwatch.transport;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.IsoTimes;
import io.tailwatch.model.Schedule;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What all servers of a cluster agree on. Written once, as JSON, when the cluster is created.
 *
 * @param format the version of this file's format; 1 has no origin, and 3 has replicas and the schedule's slack
 * @param clusterId keeps servers and disks of different clusters apart
 * @param members the founding members
 * @param partition {@code cost} or {@code count}: what regions are cut by
 * @param origin null unless it was founded by a restore or as a standby
 * @param foundAt ISO 8601: the founders that are running then found the cluster, and none does before. Null for no such order
 * @param replicas of each shard at the founding; null for three
 */
public record ClusterConfig(
        int format,
        String clusterId,
        List<Member> members,
        int shards,
        int window,
        Schedule schedule,
        String partition,
        @Nullable Origin origin,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String foundAt,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer replicas) {
    /** Release 0.6.0 reads this one too, so it is written unless the cluster needs more. */
    public static final int FORMAT = 2;

    public static final int NEWEST_FORMAT = 3;
    public static final int USUAL_REPLICAS = 3;
    public static final int MOST_REPLICAS = 5;

    public ClusterConfig {
        if (replicas != null) {
            requireReplicas(replicas);
        }
    }

    public static void requireReplicas(long count) {
        if (count != USUAL_REPLICAS && count != MOST_REPLICAS) {
            throw new BadInputException("a shard has 3 or 5 replicas, not " + count);
        }
    }

    public ClusterConfig(
            int format,
            String clusterId,
            List<Member> members,
            int shards,
            int window,
            Schedule schedule,
            String partition,
            @Nullable Origin origin) {
        this(format, clusterId, members, shards, window, schedule, partition, origin, null, null);
    }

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

    public ClusterConfig withFoundingTime(Instant time) {
        return new ClusterConfig(
                format, clusterId, members, shards, window, schedule, partition, origin, time.toString(), replicas);
    }

    public ClusterConfig withReplicas(int count) {
        boolean usual = count == USUAL_REPLICAS;
        return new ClusterConfig(
                usual ? format : NEWEST_FORMAT,
                clusterId,
                members,
                shards,
                window,
                schedule,
                partition,
                origin,
                foundAt,
                usual ? null : count);
    }

    /** At the founding: see {@link MemberList#shardReplicas}. A shard has fewer only if the cluster has fewer servers. */
    public int shardReplicas() {
        return replicas == null ? USUAL_REPLICAS : replicas;
    }

    public Optional<Instant> foundingTime() {
        return Optional.ofNullable(foundAt)
                .map(time -> IsoTimes.parse(time)
                        .orElseThrow(() ->
                                new BadInputException("found_at in config.json must be like 2027-01-15T08:00Z, not "
                                        + BadInputException.quote(time))));
    }

    public boolean hasKnownFormat() {
        return format >= 1 && format <= NEWEST_FORMAT;
    }

    /** The same in all clusters that succeed each other. */
    public String lineage() {
        return origin == null ? clusterId : origin.lineage();
    }
}
