package io.tailwatch.server;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.tailwatch.control.steering.TeamLimit;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.region.tick.TickStats;
import io.tailwatch.runtime.Build;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.tls.KeyFiles;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/** The parts of a server's status that an operator should chart and alert on. */
final class ServerGauges {
    /** Planning falls on one tick of each epoch, so single ticks say little. */
    private static final int AVERAGED_TICKS = 10;

    private final MeterRegistry registry;
    private final Supplier<ServerStatus> status;

    private final long startNanos = System.nanoTime();

    private ServerGauges(MeterRegistry registry, Supplier<ServerStatus> status) {
        this.registry = registry;
        this.status = status;
    }

    /** A server that has not heard of any tick has waited since its start. */
    private long pausedMillis(ServerStatus now) {
        return now.fixedThrough() < 0
                ? Duration.ofNanos(System.nanoTime() - startNanos).toMillis()
                : Math.max(0, now.nowMs() - (now.fixedThrough() + 1) * now.tickMs());
    }

    private static boolean isOwner(ServerStatus now) {
        return now.tenure().role().equals("owning");
    }

    static void register(
            MeterRegistry registry, Supplier<ServerStatus> status, Core core, Liveness liveness, int self) {
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        Gauge.builder("tailwatch.build.info", () -> 1)
                .description("The release that this server runs")
                .tags("version", Build.VERSION, "commit", Build.COMMIT)
                .register(registry);
        ServerGauges gauges = new ServerGauges(registry, status);
        gauges.add(
                "servers.down",
                "Members that this server cannot reach",
                now -> now.servers().stream().filter(peer -> !peer.up()).count());
        gauges.add(
                "paused.seconds",
                "How long streams have waited for the control group to begin a tick; 0 on the manual clock, or if it is not the owner",
                now -> now.clock().equals("manual") || !isOwner(now) ? 0 : gauges.pausedMillis(now) / 1000.0);
        gauges.add("owner", "0 in a standby, and in a cluster that has handed over", now -> isOwner(now) ? 1 : 0);
        gauges.add(
                "problems",
                "Lines in the problems list of /v1/status",
                now -> now.problems().size());
        gauges.add(
                "shards.leaderless",
                "Shards with no known leader",
                now -> now.shards().stream()
                        .filter(shard -> shard.leader() == null)
                        .count());
        gauges.add(
                "shards.renewals",
                "New generations that the present shards have been given",
                // Only the founding shards, whose numbers begin at 0, have a generation 0.
                now -> now.shards().stream()
                        .mapToInt(shard -> shard.generation()
                                - Math.min(1, now.shards().getFirst().shard()))
                        .sum());
        gauges.add(
                "shards",
                "Shards that take the current tick",
                now -> now.shards().size());
        gauges.add(
                "shards.filling",
                "New shards that the log is being copied into, since the cluster has grown",
                now -> now.resharding() == null ? 0 : now.resharding().shards());
        gauges.add(
                "shards.lagging",
                "Shards with a replica that is missing or behind",
                now -> now.shards().stream()
                        .filter(shard -> shard.replicas().size()
                                < Math.min(now.replicas(), now.servers().size()))
                        .count());
        gauges.add(
                "vehicles",
                "Vehicles with a position in the log",
                now -> now.headroom().vehicles());
        gauges.add(
                "certificate.remaining.seconds",
                "Until the first of the certificates that this server depends on expires; infinite without TLS",
                now -> now.certificates().stream()
                        .filter(KeyFiles.Summary::matters)
                        .mapToDouble(certificate -> (certificate.expiresMs() - now.nowMs()) / 1000.0)
                        .min()
                        .orElse(Double.POSITIVE_INFINITY));
        Gauge.builder(
                        "tailwatch.problems.elsewhere",
                        () -> core.sharedProblems()
                                .filter(line -> !line.startsWith("server " + self + " "))
                                .count())
                .description(
                        "Those lines in the problems list that every server shows, and that are not about this one")
                .register(registry);
        for (Drain.Cause cause : EnumSet.complementOf(EnumSet.of(Drain.Cause.NONE))) {
            Gauge.builder("tailwatch.draining", () -> Drain.of(liveness, self).cause() == cause ? 1 : 0)
                    .description("1 while this server gives its work to the others for that cause")
                    .tag("cause", cause.label())
                    .register(registry);
        }
        gauges.add(
                "teams",
                "Teams of servers, each of which computes every result",
                now -> now.teams().count());
        for (TeamLimit limit : TeamLimit.values()) {
            Gauge.builder("tailwatch.teams.limit", () -> core.teamLimit() == limit ? 1 : 0)
                    .description("1 while that is why there are no more teams")
                    .tag("cause", limit.label())
                    .register(registry);
        }
        gauges.add("queries", "Standing queries", now -> now.headroom().queries());
        gauges.add(
                "room.vehicles",
                "Further vehicles that would be admitted",
                now -> now.headroom().roomForVehicles());
        gauges.add(
                "room.queries",
                "Further queries with k = 10 that would be admitted",
                now -> now.headroom().roomForQueries());
        gauges.add(
                "tick.positions.least",
                "The fewest positions that the cluster saved in one of the last 120 ticks, so no hole falls between two scrapes",
                now -> positionsQuantile(now.ticks(), 0));
        gauges.add(
                "tick.positions.usual",
                "The positions that a tenth of the last 120 ticks reached, so that holes which recur do not pass for the usual",
                now -> positionsQuantile(now.ticks(), 0.9));
        // A rate misses a counter's first rise unless it was there before.
        for (String code : List.of("429", "500", "503", "504")) {
            var _ = registry.counter("tailwatch.refused.requests", "status", code);
        }
        gauges.add("region.paths", "Paths in this server's region", now -> perTick(now, TickStats::paths));
        gauges.add(
                "region.match.cpu.seconds",
                "Matching CPU time a tick; compare servers for balance",
                now -> perTick(now, TickStats::matchCpuMs) / 1000);
        gauges.add("region.lookups", "Exact distances read a tick", now -> perTick(now, TickStats::lookups));
        gauges.add(
                "region.migrated",
                "Paths taken over from other regions a tick",
                now -> perTick(now, TickStats::migrated));
    }

    private void add(String name, String description, ToDoubleFunction<ServerStatus> value) {
        Gauge.builder("tailwatch." + name, () -> value.applyAsDouble(status.get()))
                .description(description)
                .register(registry);
    }

    private static double perTick(ServerStatus now, ToDoubleFunction<TickStats> value) {
        return now.ticks().reversed().stream()
                .limit(AVERAGED_TICKS)
                .mapToDouble(value)
                .average()
                .orElse(0);
    }

    private static double positionsQuantile(List<TickStats> ticks, double share) {
        double[] counts = ticks.stream()
                .filter(tick -> tick.positions() != FeedEvent.UNCOUNTED)
                .mapToDouble(TickStats::positions)
                .sorted()
                .toArray();
        return counts.length == 0 ? Double.NaN : counts[(int) (share * counts.length)];
    }
}
