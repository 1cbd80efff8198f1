package io.tailwatch.server;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.HostedGroups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.log.Layout;
import io.tailwatch.log.lease.Generation;
import io.tailwatch.log.lease.Layouts;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.region.tick.TickStats;
import io.tailwatch.runtime.Build;
import io.tailwatch.server.memory.Headroom;
import io.tailwatch.server.standby.Follower;
import io.tailwatch.server.trace.CriticalPath;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The body of {@code /v1/status}: the cluster as this server sees it, and this server's own recent work. */
record ServerStatus(
        int server,
        String version,
        String commit,
        String clusterId,
        @Nullable String history,
        long restoredMs,
        String graph,
        @Nullable String tokensDigest,
        List<KeyFiles.Summary> certificates,
        boolean majority,
        long nowMs,
        List<Peer> servers,
        List<Integer> retired,
        boolean survivesZoneLoss,
        int replicas,
        boolean replicasInPlace,
        String clock,
        long tickMs,
        long closeDelayMs,
        long deadlineDelayMs,
        int window,
        long fixedThrough,
        LogDescription.Tenure tenure,
        Follower.@Nullable Status standby,
        @Nullable Integer controlLeader,
        List<Integer> controlVoters,
        List<Shard> shards,
        @Nullable Resharding resharding,
        @Nullable Regions map,
        TeamStatus teams,
        List<String> problems,
        long processCpuMs,
        long rssBytes,
        Headroom headroom,
        List<TickStats> ticks,
        List<CriticalPath> criticalPaths) {
    /**
     * @param answers also true of one that is not up because it has no majority
     * @param draining why it is giving work to the others, if it is
     */
    record Peer(
            int id,
            String url,
            String zone,
            boolean up,
            boolean answers,
            boolean retiring,
            @Nullable String draining) {}

    /** The shard's newest generation, which has its ticks from the first on. */
    record Shard(int shard, @Nullable Integer leader, List<Integer> replicas, int generation, long firstTick) {
        static Shard of(Layout layout, int shard, Generation newest, Groups groups) {
            int group = Groups.of(shard, newest.number());
            return new Shard(
                    shard,
                    ServerStatus.leader(groups, group),
                    groups.replicas(group),
                    newest.number(),
                    Math.max(newest.firstTick(), layout.firstTick()));
        }
    }

    /** So many new shards are being filled. Their first tick is null until it is decided. */
    record Resharding(int shards, @Nullable Long firstTick) {
        static @Nullable Resharding of(Layout newest) {
            return newest.isCopying()
                    ? new Resharding(newest.count(), newest.hasFirstTick() ? newest.firstTick() : null)
                    : null;
        }
    }

    /** The first team's map's number, and the servers that have a region in any team. A map's cuts are vehicles' places. */
    record Regions(long number, List<Integer> servers) {}

    static Optional<RegionMap> mapOf(ClusterState state) {
        return state.planFor(state.fixedThrough()).map(MapPlan::map);
    }

    static ServerStatus of(
            Identity identity, Liveness liveness, HostedGroups groups, Core core, Secrets secrets, String graph) {
        ClusterState clusterState = core.control().view().clusterState();
        ClusterConfig config = identity.config();
        Layouts layouts = clusterState.generations().layouts(config.shards());
        Layout layout = layouts.at(clusterState.fixedThrough());
        return new ServerStatus(
                identity.self().id(),
                Build.VERSION,
                Build.COMMIT,
                config.clusterId(),
                groups.history().orElse(null),
                // After the history, so that it is never an earlier one's.
                groups.brokenAtMillis(),
                graph,
                secrets.tokensDigest(),
                secrets.certificates(),
                liveness.hasMajority(),
                liveness.nowMillis(),
                liveness.members().stream()
                        .map(member -> new Peer(
                                member.id(),
                                identity.urlOf(member),
                                member.zone(),
                                liveness.isUp(member.id())
                                        || member.id() == identity.self().id(),
                                liveness.isUp(member.id())
                                        || !(liveness.isQuiet(member.id()) || liveness.hasEnded(member.id())),
                                clusterState.membership().retiring().contains(member.id()),
                                draining(liveness, member.id())))
                        .toList(),
                clusterState.membership().retired().stream().sorted().toList(),
                ZoneProblems.survivesAnyLoss(liveness, groups, config.shards()),
                liveness.memberList().shardReplicas(config),
                // After the count, so that it is never said of an earlier one.
                groups.current(config.shards()).allMatch(groups::isInPlace),
                config.schedule().manual() ? "manual" : "wall",
                config.schedule().tickMillis(),
                config.schedule().closeDelayMillis(),
                config.schedule().deadlineDelayMillis(),
                config.window(),
                clusterState.fixedThrough(),
                clusterState.tenure().shown(),
                core.follower().status().orElse(null),
                leader(groups, Groups.CONTROL),
                groups.replicas(Groups.CONTROL),
                layout.shards()
                        .mapToObj(shard -> Shard.of(
                                layout,
                                shard,
                                clusterState.generations().of(shard).newest(),
                                groups))
                        .toList(),
                Resharding.of(layouts.newest()),
                mapOf(clusterState)
                        .map(map -> new Regions(
                                map.number(),
                                clusterState.teams().serversAt(clusterState.fixedThrough()).stream()
                                        .flatMap(List::stream)
                                        .sorted()
                                        .toList()))
                        .orElse(null),
                TeamStatus.of(clusterState, core.teamLimit()),
                Stream.of(
                                core.problems().stream(),
                                ZoneProblems.of(liveness.members(), groups, config.shards()).stream(),
                                secrets.problems(liveness.nowMillis()))
                        .flatMap(lines -> lines)
                        .toList(),
                TickStats.processCpuNanos() / 1_000_000,
                residentBytes(),
                core.memory().headroom(),
                core.ticks().recentTicks(),
                core.criticalPaths().recent());
    }

    private static @Nullable String draining(Liveness liveness, int server) {
        Drain.Cause cause = Drain.of(liveness, server).cause();
        return cause == Drain.Cause.NONE || !liveness.isUp(server) ? null : cause.label();
    }

    private static @Nullable Integer leader(Groups groups, int group) {
        OptionalInt leader = groups.leader(group);
        return leader.isPresent() ? leader.getAsInt() : null;
    }

    /** Zero where there is no Linux to ask. */
    private static long residentBytes() {
        try (Stream<String> lines = Files.lines(Path.of("/proc/self/status"))) {
            return lines.filter(line -> line.startsWith("VmRSS:"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .sum();
        } catch (IOException notLinux) {
            return 0;
        }
    }
}
