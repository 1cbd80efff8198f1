package io.tailwatch.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.transport.ClusterConfig;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's queries as of one version, in JSON lines: a backup, or what a standby is fed. It has no secrets.
 *
 * <pre>
 * {"format":3,…}                        the header
 * {"query":7,"rider":5,…}               each life of each id, in order of id, the oldest life first
 * {"rows":"AQAh…"}                      before every few lives: the rows of those ids and the ones between, packed
 * {"feed_row":{"feed":"app",…}}         the rows of feeds
 * {"changed":7,"version":…,"tick":…}    each recent change
 * {"end":2}                             how many lines lie between the header and this one
 * </pre>
 *
 * <p>Except in format 1, the last line also has a {@code checksum}: the CRC32C of the lines before it, as they were written and without
 * their ends. A reader takes it of the values, so a file may be saved with another layout.
 */
public final class QueryFile {
    public static final int FORMAT = 3;

    /** What the servers of releases up to 0.6.0 give. It has no rows. */
    public static final int FORMAT_WITHOUT_ROWS = 1;

    /** A backup of such a file. */
    public static final int BACKUP_FORMAT_WITHOUT_ROWS = 2;

    /** Of a reply, in any format. */
    public static final String CONTENT_TYPE = "application/x-ndjson";

    /** Release 0.7.0 gives {@link #FORMAT_WITHOUT_ROWS} to a reader that does not name this in {@code Accept}. */
    public static final String MEDIA_TYPE = CONTENT_TYPE + ";format=" + FORMAT;

    /** What a reader of this release accepts. */
    public static final String ACCEPT = MEDIA_TYPE + ", " + CONTENT_TYPE;

    /**
     * The first line.
     *
     * @param lead how far the cluster's versions are ahead of the time
     * @param forgotten the newest version whose changes are not listed
     * @param forgottenThrough no query that ended after this tick is left out for its age
     * @param since null if it has all queries; else it has those of the ids that were changed after this version
     * @param restored null in a format without rows
     */
    public record Header(
            int format,
            String cluster,
            String lineage,
            long takenAtMs,
            long version,
            long lead,
            long fixedThrough,
            long forgotten,
            long forgottenThrough,
            @Nullable Long since,
            Tenure tenure,
            String graph,
            Settings settings,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Restored restored) {
        boolean hasRows() {
            return format == FORMAT;
        }
    }

    /** The clock is {@code wall} or {@code manual}. Three replicas are not named, nor is a {@link Schedule#slackMillis slack} of 0. */
    public record Settings(
            int shards,
            int window,
            long tickMs,
            long closeDelayMs,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long slackMs,
            String clock,
            String partition,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Integer replicas) {
        public static Settings of(ClusterConfig config) {
            return of(config.shards(), config.window(), config.schedule(), config.partition())
                    .withReplicas(config.shardReplicas());
        }

        public static Settings of(int shards, int window, Schedule schedule, String partition) {
            String clock = schedule.manual() ? "manual" : "wall";
            return new Settings(
                    shards,
                    window,
                    schedule.tickMillis(),
                    schedule.closeDelayMillis(),
                    schedule.slackMillis(),
                    clock,
                    partition,
                    null);
        }

        public Settings withShards(int count) {
            return new Settings(count, window, tickMs, closeDelayMs, slackMs, clock, partition, replicas);
        }

        public Settings withReplicas(int count) {
            Integer named = count == ClusterConfig.USUAL_REPLICAS ? null : count;
            return new Settings(shards, window, tickMs, closeDelayMs, slackMs, clock, partition, named);
        }

        public Schedule schedule() {
            return new Schedule(clock.equals("manual"), tickMs, closeDelayMs, slackMs);
        }
    }

    /** What a file says of the cluster besides its queries. */
    public record Source(String cluster, String lineage, String graph, Settings settings) {
        public static Source of(ClusterConfig config, String graph) {
            return new Source(config.clusterId(), config.lineage(), graph, Settings.of(config));
        }
    }

    /** One of the queries that have had an id. */
    public record Life(Query query, long addedVersion, long firstTick, long lastTick, boolean deleted, long asOf) {
        public Life(Query query, long addedVersion, long firstTick, long lastTick, boolean deleted) {
            this(query, addedVersion, firstTick, lastTick, deleted, StandingQuery.NO_TIME);
        }
    }

    /**
     * All that is known of an id, which may be nothing.
     *
     * @param lives oldest first
     */
    public record OfId(long id, List<Life> lives, List<Row> rows) {}

    /** Any line but the header. What a line of another kind would have is null. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Line(
            @JsonUnwrapped WireQuery life,
            @Nullable Boolean deleted,
            byte @Nullable [] rows,
            @Nullable FeedRow feedRow,
            @Nullable Long changed,
            @Nullable Long version,
            @Nullable Long tick,
            @Nullable Long end,
            @Nullable Long checksum) {
        static Line of(Life life) {
            var standing = new StandingQuery(
                    life.query(), life.firstTick(), life.lastTick(), life.addedVersion(), life.asOf());
            return new Line(WireQuery.shown(standing), life.deleted(), null, null, null, null, null, null, null);
        }
    }

    private QueryFile() {}
}
