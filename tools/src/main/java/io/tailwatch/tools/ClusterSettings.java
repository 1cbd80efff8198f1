package io.tailwatch.tools;

import io.tailwatch.control.QueryFile;
import io.tailwatch.log.ShardCount;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Schedule;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.Origin;
import io.tailwatch.transport.Zones;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The settings that a user named. A null one means the default for a new cluster, and the stored value for an old one.
 *
 * @param port the first server's HTTP port
 * @param clock {@code wall} or {@code manual}
 * @param partition {@code cost} or {@code count}
 * @param zones how many zones a cluster on this machine pretends to have
 * @param replicas of each shard
 * @param deadlineDelayMillis from a close to its deadline
 */
public record ClusterSettings(
        @Nullable Integer servers,
        @Nullable Integer port,
        @Nullable String clock,
        @Nullable Integer shards,
        @Nullable Integer window,
        @Nullable Long tickMillis,
        @Nullable Long closeDelayMillis,
        @Nullable String partition,
        @Nullable Integer zones,
        @Nullable Integer replicas,
        @Nullable Long deadlineDelayMillis) {
    public static final int DEFAULT_SERVERS = 3;
    public static final int DEFAULT_WINDOW = 60;
    public static final int MAX_WINDOW = 3600;
    public static final int DEFAULT_PORT = 7400;

    private static final int MAX_SERVERS = 1000;

    /** Servers look at the clock and at each other every 20 to 50 ms, so a shorter tick is over before its work begins. */
    private static final int MIN_TICK_MILLIS = 100;

    public ClusterSettings {
        requireRange("--servers", servers, 1, MAX_SERVERS);
        requireRange("--port", port, 1, 65_536 - Objects.requireNonNullElse(servers, DEFAULT_SERVERS));
        requireRange("--shards", shards, 1, 4096);
        requireRange("--window", window, 1, MAX_WINDOW);
        requireRange("--tick-ms", tickMillis, MIN_TICK_MILLIS, 3_600_000);
        requireRange("--close-delay-ms", closeDelayMillis, 0, 3_600_000);
        requireOneOf("--clock", clock, "wall", "manual");
        requireOneOf("--partition", partition, "cost", "count");
        requireRange("--zones", zones, 1, Objects.requireNonNullElse(servers, MAX_SERVERS));
        requireOneOf("--replicas", replicas == null ? null : replicas.toString(), "3", "5");
    }

    public ClusterSettings(
            @Nullable Integer servers,
            @Nullable Integer port,
            @Nullable String clock,
            @Nullable Integer shards,
            @Nullable Integer window,
            @Nullable Long tickMillis,
            @Nullable Long closeDelayMillis,
            @Nullable String partition,
            @Nullable Integer zones) {
        this(servers, port, clock, shards, window, tickMillis, closeDelayMillis, partition, zones, null, null);
    }

    /** This many servers, and otherwise the defaults. */
    public static ClusterSettings of(int servers) {
        return new ClusterSettings(servers, null, null, null, null, null, null, null, null);
    }

    public ClusterSettings withPort(int newPort) {
        return new ClusterSettings(
                servers,
                newPort,
                clock,
                shards,
                window,
                tickMillis,
                closeDelayMillis,
                partition,
                zones,
                replicas,
                deadlineDelayMillis);
    }

    public ClusterSettings withZones(@Nullable Integer count) {
        return new ClusterSettings(
                servers,
                port,
                clock,
                shards,
                window,
                tickMillis,
                closeDelayMillis,
                partition,
                count,
                replicas,
                deadlineDelayMillis);
    }

    public ClusterSettings withReplicas(@Nullable Integer count) {
        return new ClusterSettings(
                servers,
                port,
                clock,
                shards,
                window,
                tickMillis,
                closeDelayMillis,
                partition,
                zones,
                count,
                deadlineDelayMillis);
    }

    /** The zone of a server of a cluster on this machine. */
    public String zoneOf(int server) {
        return zones == null ? "" : "zone-" + server % zones;
    }

    /** With no more shards than this, unless a number was named. */
    public ClusterSettings withShardsAtMost(long most) {
        int few = Objects.requireNonNullElse(shards, (int) Math.min(most, defaultShards(serverCount())));
        return new ClusterSettings(
                servers,
                port,
                clock,
                few,
                window,
                tickMillis,
                closeDelayMillis,
                partition,
                zones,
                replicas,
                deadlineDelayMillis);
    }

    private int defaultShards(int servers) {
        return ShardCount.forServers(servers, replicaCount());
    }

    private int replicaCount() {
        return Objects.requireNonNullElse(replicas, ClusterConfig.USUAL_REPLICAS);
    }

    public static void requireRange(String option, @Nullable Number value, long min, long max) {
        if (value != null && (value.longValue() < min || value.longValue() > max)) {
            throw new BadInputException("%s is %s, but must be from %d to %d".formatted(option, value, min, max));
        }
    }

    private static void requireOneOf(String option, @Nullable String value, String one, String other) {
        if (value != null && !value.equals(one) && !value.equals(other)) {
            throw new BadInputException("%s is '%s', but must be %s or %s".formatted(option, value, one, other));
        }
    }

    public int serverCount() {
        return Objects.requireNonNullElse(servers, DEFAULT_SERVERS);
    }

    /** With another cluster's settings in place of the defaults. */
    ClusterSettings orElse(QueryFile.Settings theirs, int members) {
        Integer named = replicas == null ? theirs.replicas() : replicas;
        long tick = Objects.requireNonNullElse(tickMillis, theirs.tickMs());
        return new ClusterSettings(
                servers,
                port,
                Objects.requireNonNullElse(clock, theirs.clock()),
                Objects.requireNonNullElse(
                        shards,
                        ShardCount.forSuccessor(
                                theirs.shards(),
                                members,
                                Objects.requireNonNullElse(named, ClusterConfig.USUAL_REPLICAS))),
                Objects.requireNonNullElse(window, theirs.window()),
                tick,
                Objects.requireNonNullElse(closeDelayMillis, theirs.closeDelayMs()),
                Objects.requireNonNullElse(partition, theirs.partition()),
                zones,
                named,
                Objects.requireNonNullElse(deadlineDelayMillis, tick + Math.min(tick, theirs.slackMs())));
    }

    public ClusterConfig newConfig(List<Member> members) {
        return newConfig(members, null);
    }

    ClusterConfig newConfig(List<Member> members, @Nullable Origin origin) {
        if (replicaCount() > Math.max(ClusterConfig.USUAL_REPLICAS, members.size())) {
            throw new BadInputException("--replicas %d needs that many servers, not %d: add some, or name --replicas 3"
                    .formatted(replicas, members.size()));
        }
        long tick = Objects.requireNonNullElse(tickMillis, Schedule.WALL.tickMillis());
        requireRange("--deadline-ms", deadlineDelayMillis, tick, 2 * tick);
        Schedule schedule = new Schedule(
                "manual".equals(clock),
                tick,
                Objects.requireNonNullElse(closeDelayMillis, Schedule.WALL.closeDelayMillis()),
                Objects.requireNonNullElse(deadlineDelayMillis, tick) - tick);
        return new ClusterConfig(
                        schedule.slackMillis() == 0 ? ClusterConfig.FORMAT : ClusterConfig.NEWEST_FORMAT,
                        UUID.randomUUID().toString(),
                        members,
                        Objects.requireNonNullElse(shards, defaultShards(members.size())),
                        Objects.requireNonNullElse(window, DEFAULT_WINDOW),
                        schedule,
                        Objects.requireNonNullElse(partition, "cost"),
                        origin)
                .withReplicas(replicaCount());
    }

    /** Refuses a setting that differs from the one an existing cluster was created with. */
    public void requireAgreement(ClusterConfig stored, Path folder) {
        Schedule schedule = stored.schedule();
        requireSame(folder, "--servers", servers, stored.members().size());
        requireSame(folder, "--port", port, stored.members().getFirst().httpPort());
        requireSame(folder, "--clock", clock, schedule.manual() ? "manual" : "wall");
        requireSame(folder, "--shards", shards, stored.shards());
        requireSame(folder, "--replicas", replicas, stored.shardReplicas());
        requireSame(folder, "--window", window, stored.window());
        requireSame(folder, "--tick-ms", tickMillis, schedule.tickMillis());
        requireSame(folder, "--close-delay-ms", closeDelayMillis, schedule.closeDelayMillis());
        requireSame(folder, "--deadline-ms", deadlineDelayMillis, schedule.deadlineDelayMillis());
        requireSame(folder, "--partition", partition, stored.partition());
        requireSame(
                folder,
                "--zones",
                zones,
                Set.copyOf(Zones.of(stored.members()).names().values()).size());
    }

    private static void requireSame(Path folder, String option, @Nullable Object named, Object stored) {
        if (named != null && !named.equals(stored)) {
            throw new BadInputException(
                    "%s holds a cluster created with %s %s, not %s: leave it out, or use another folder"
                            .formatted(folder, option, stored, named));
        }
    }
}
