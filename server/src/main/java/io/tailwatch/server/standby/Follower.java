package io.tailwatch.server.standby;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tailwatch.consensus.Groups;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Control;
import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryLimit;
import io.tailwatch.log.PositionLog;
import io.tailwatch.log.lease.Lease;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.server.standby.ShardCopier.Progress;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One server's part in following another cluster. It rests unless the cluster's {@link Tenure} has ticks to copy. */
public final class Follower {
    /**
     * How this cluster and others know each other.
     *
     * @param graph the fingerprint of this one's
     * @param tls whether this one's URLs are https
     */
    public record Abroad(String graph, boolean tls, OtherCluster.Finder others) {
        /** For a cluster that never follows another. */
        public static final Abroad ALONE = new Abroad("", false, (cluster, _) -> {
            throw new IllegalStateException("there is no way to cluster " + cluster);
        });
    }

    /**
     * What a follower needs of its server.
     *
     * @param ready whether this server could serve, and every region has room for its paths
     */
    public record Parts(
            Platform platform,
            ClusterConfig config,
            RoadGraph graph,
            Peers peers,
            Liveness liveness,
            Groups groups,
            Control control,
            QueryBook queries,
            Supplier<QueryLimit> queryLimit,
            PositionLog log,
            BooleanSupplier ready,
            Abroad abroad) {
        Tenure tenure() {
            return control.view().clusterState().tenure();
        }

        long nowTick() {
            return config.schedule().tickAt(liveness.nowMillis());
        }

        <T> CompletableFuture<T> callOnce(
                String cluster, List<String> urls, Function<OtherCluster, CompletableFuture<T>> call) {
            OtherCluster other = abroad.others.at(cluster, urls);
            return Futures.after(call.apply(other), (_, _) -> other.close());
        }

        /** Of this cluster's servers. */
        List<String> urls() {
            return liveness.members().stream()
                    .map(member -> member.url(abroad.tls()))
                    .toList();
        }
    }

    /**
     * A standby as one of its servers sees it.
     *
     * @param of the other cluster's id
     * @param lagMs from a tick's close there until it is here; null until one is
     * @param ticksToWhole how many more it needs before a result would be exact
     * @param offMapPercent of the positions that this server has copied, those on roads that its graph lacks
     * @param whole whether it could take over now at no cost
     */
    public record Status(
            String of,
            @Nullable Long copiedThrough,
            @Nullable Long lagMs,
            long ticksToWhole,
            long offMapPercent,
            boolean whole) {}

    /** When a tick was first seen to be copied. */
    private record Arrival(long tick, long millis) {}

    static final Duration PERIOD = Duration.ofMillis(20);

    /** Two commits and a few calls take no less with shorter ticks. */
    private static final long LEAST_LAG_ALLOWED_MILLIS = 250;

    private static final long STALLED_MILLIS = 3000;

    private final Parts parts;
    private final Loop loop;
    private final Copiers copiers;
    private final OtherClusterMonitor monitor;
    private final LastTicks lastTicks;
    private final MissingRoads missingRoads;
    private Loop.@Nullable Timer steps;

    private volatile @Nullable SourceCluster source;
    private volatile @Nullable StandbyDriver leading;
    private volatile @Nullable String objection;
    private volatile Arrival arrival = new Arrival(-1, 0);

    /** Where the copies began when this server first saw any. They begin later once a tick is given up. */
    private volatile long firstKnownFrom = Long.MAX_VALUE;

    public Follower(Parts parts, MeterRegistry registry) {
        this.parts = parts;
        loop = parts.platform.newLoop("follower");
        monitor = new OtherClusterMonitor(parts, loop, this::hear);
        lastTicks = new LastTicks(parts);
        missingRoads = new MissingRoads(parts);
        copiers = new Copiers(parts, loop, () -> Objects.requireNonNull(source));
        parts.peers.serve(Topic.COPY_REPORT, (_, message) -> {
            Progress[] reports = Json.read(message, Progress[].class);
            loop.execute(() -> note(reports));
            return CompletableFuture.completedFuture(new byte[0]);
        });
        Gauge.builder(
                        "tailwatch.standby.lag.seconds",
                        () -> status().map(Status::lagMs)
                                .map(millis -> millis / 1000.0)
                                .orElse(Double.NaN))
                .description("From a tick's close in the cluster that this one follows until it is here")
                .register(registry);
        Gauge.builder("tailwatch.standby.whole", () -> isWhole() ? 1 : 0)
                .description("Whether this standby could take over now at no cost")
                .register(registry);
        FunctionCounter.builder("tailwatch.standby.off.map.positions", copiers, Copiers::offTheMap)
                .description("The other cluster's positions on roads that this graph lacks")
                .register(registry);
    }

    public void start() {
        parts.control.view().onChange(() -> loop.execute(this::step));
    }

    public Switchover switchover() {
        return new Switchover(parts, this, lastTicks, missingRoads);
    }

    CompletableFuture<Switch.Report> release() {
        return new Enlisted(parts).release(monitor, new Waits(loop));
    }

    /** Whether this server cannot reach the source of the copies, though another can. For any thread. */
    public boolean cannotCopy() {
        return monitor.lacksRoute() && parts.tenure().copies();
    }

    /** Empty unless the cluster is a standby. For any thread. */
    public Optional<Status> status() {
        ClusterState state = parts.control.view().clusterState();
        Tenure.Copy copy = state.tenure().copy();
        if (copy == null || state.tenure().role() != Tenure.Role.FOLLOWING) {
            return Optional.empty();
        }
        long needed = ticksNeeded();
        SourceCluster known = source;
        Arrival last = arrival;
        if (copy.through() < 0) {
            return Optional.of(new Status(copy.source(), null, null, needed, 0, false));
        }
        long missing = Math.clamp(wholeFrom(state.lease()) + needed - 1 - copy.through(), 0, Long.MAX_VALUE);
        var schedule = known == null ? parts.config.schedule() : known.schedule();
        long lag = Math.max(
                last.millis - schedule.closeMillis(last.tick),
                parts.liveness.nowMillis() - schedule.closeMillis(last.tick + 1));
        boolean whole = missing == 0
                && known != null
                && parts.queries.snapshot().copiedThrough().isPresent()
                && lag < Math.max(schedule.tickMillis() / 2, LEAST_LAG_ALLOWED_MILLIS)
                && parts.ready.getAsBoolean();
        return Optional.of(new Status(
                copy.source(),
                copy.through(),
                last.tick < 0 ? null : Math.max(0, lag),
                missing,
                copiers.offMapPercent(),
                whole));
    }

    /** A query of either measure may be added at any moment. */
    private long ticksNeeded() {
        return Measure.TRAIL.ticksNeeded(parts.config.window());
    }

    /** Of the ticks that the next result would be made from. */
    static long wholeFrom(Lease lease) {
        return Math.max(lease.tenure().knownFrom(), lease.generations().wholeFrom(TickClock.NEVER));
    }

    /** Null until the other cluster has answered. */
    @Nullable
    SourceCluster source() {
        return source;
    }

    private boolean isWhole() {
        return status().filter(Status::whole).isPresent();
    }

    /** For any thread. */
    public Optional<String> problem() {
        return stranding()
                .or(this::stall)
                .or(this::offMap)
                .or(this::givingUp)
                .or(() -> lastTicks.problem(ownTrouble()))
                .or(new Enlisted(parts)::problem)
                .or(() -> lostRoute().filter(_ -> cannotCopy()));
    }

    Optional<String> lostRoute() {
        return monitor.trouble()
                .filter(_ -> monitor.lacksRoute())
                .map(cause -> "server %d cannot reach the other cluster, though other servers can: %s"
                        .formatted(parts.peers.self(), cause));
    }

    Optional<String> offMap() {
        Tenure tenure = parts.tenure();
        Tenure.Copy copy = tenure.role() == Tenure.Role.FOLLOWING ? tenure.copy() : null;
        if (copy == null || copy.dropsOffMap()) {
            return Optional.empty();
        }
        return Optional.ofNullable(copy.offMapTick())
                .filter(tick -> copy.through() - tick < ticksNeeded())
                .map(tick ->
                        ("this standby is not whole: its graph lacks roads on which cluster %s has accepted positions,"
                                        + " last in tick %d. To do without those positions, give switch --drop-off-map")
                                .formatted(copy.source(), tick));
    }

    private Optional<String> givingUp() {
        long knownFrom = parts.tenure().knownFrom();
        return status().filter(now -> now.ticksToWhole > 0 && knownFrom > firstKnownFrom)
                .map(now -> "this standby is not whole: it has given up ticks of cluster %s, last tick %d%s"
                        .formatted(
                                now.of,
                                knownFrom - 1,
                                ownTrouble().map(text -> ": " + text).orElse("")));
    }

    Optional<String> ownTrouble() {
        return monitor.trouble()
                .or(() -> Optional.ofNullable(objection))
                .or(() -> Optional.ofNullable(leading).flatMap(StandbyDriver::trouble));
    }

    Optional<String> stranding() {
        // A server that is starting may show an old handover, but then ticks still come.
        return status().filter(_ -> !hasJustCopied())
                .map(_ -> source)
                .flatMap(known -> known.strands(parts.config.clusterId()));
    }

    private Optional<String> stall() {
        long patience = STALLED_MILLIS + parts.config.schedule().tickMillis();
        Optional<String> cause = ownTrouble();
        return status().filter(now -> now.lagMs == null ? cause.isPresent() : now.lagMs > patience)
                .map(now -> "this standby is not keeping up with cluster " + now.of
                        + cause.map(text -> ": " + text).orElse(""));
    }

    /** A standby that is catching up has a problem, but is not stuck. */
    boolean hasJustCopied() {
        return parts.liveness.nowMillis() - arrival.millis
                < STALLED_MILLIS + parts.config.schedule().tickMillis();
    }

    private void note(Progress[] reports) {
        Tenure.Copy copy = parts.tenure().copy();
        StandbyDriver own = leading;
        if (own != null && copy != null) {
            for (Progress report : reports) {
                own.note(report, copy);
            }
            step();
        }
    }

    private void step() {
        Tenure tenure = parts.tenure();
        Tenure.Copy copy = tenure.copy();
        monitor.review(tenure);
        lastTicks.review(tenure);
        if (copy == null || !tenure.copies()) {
            rest();
            return;
        }
        if (steps == null) {
            steps = loop.every(PERIOD, this::step);
        }
        if (copy.through() > arrival.tick) {
            arrival = new Arrival(copy.through(), parts.liveness.nowMillis());
        }
        if (copy.through() >= 0 && firstKnownFrom == Long.MAX_VALUE) {
            firstKnownFrom = tenure.knownFrom();
        }
        if (source != null && copy.through() >= 0) {
            copiers.review(copy.through(), monitor.withoutRoute());
        }
        if (parts.groups.leads(Groups.CONTROL) && parts.liveness.hasMajority()) {
            StandbyDriver own = Objects.requireNonNullElseGet(
                    leading, () -> new StandbyDriver(parts, loop, this::isWhole, this::step));
            leading = own;
            own.step(tenure, copy, source);
        } else {
            leading = null;
        }
    }

    private void hear(OtherCluster calls, LogDescription description) {
        objection = objectionTo(description);
        if (objection == null) {
            source = new SourceCluster(calls, description);
        }
    }

    private @Nullable String objectionTo(LogDescription other) {
        Tenure.Copy copy = parts.tenure().copy();
        Tenure.Feed feed = copy == null ? null : copy.feed();
        if (feed != null && !SourceCluster.isOfOneFounding(feed, other)) {
            return ("cluster %s has been founded again, and this standby keeps what it had copied before. To save those queries,"
                            + " stop it and run backup --data with its data folders. Then found a new standby")
                    .formatted(other.cluster());
        }
        var own = parts.config.schedule();
        return other.onManualClock() || own.manual() || other.tickMs() != own.tickMillis()
                ? "both must have the wall clock, with ticks of one length"
                : null;
    }

    private void rest() {
        if (steps != null) {
            steps.cancel();
            steps = null;
            copiers.stop();
            source = null;
            leading = null;
            objection = null;
            firstKnownFrom = Long.MAX_VALUE;
        }
    }
}
