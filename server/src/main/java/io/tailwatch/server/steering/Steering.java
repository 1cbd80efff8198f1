package io.tailwatch.server.steering;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.RatisGroups;
import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.control.Layout;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.model.wire.Json;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.server.tick.Progress;
import io.tailwatch.server.tick.RegionReport;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on every server and acts on the one that leads the control group. Others send it their reports. */
public final class Steering implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Steering.class);
    private static final long PERIOD_MILLIS = 15;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Schedule schedule;
    private final Peers peers;
    private final Liveness liveness;
    private final RatisGroups groups;
    private final Control control;
    private final MapPlanner maps;
    private final BackfillPlanner backfills;
    private final Thread thread = Thread.ofPlatform().name("steering").daemon().unstarted(this::loop);
    private boolean leading;

    public Steering(
            Schedule schedule,
            RoadIndex roads,
            Window window,
            Peers peers,
            Liveness liveness,
            RatisGroups groups,
            Control control) {
        this.schedule = schedule;
        this.peers = peers;
        this.liveness = liveness;
        this.groups = groups;
        this.control = control;
        maps = new MapPlanner(liveness, roads, window, !schedule.manual());
        backfills = new BackfillPlanner(liveness, !schedule.manual());
        peers.serve(
                Topic.REGION_REPORT,
                (server, report) -> CompletableFuture.supplyAsync(() -> {
                    maps.report(server, Json.read(report, RegionReport.class));
                    return new byte[0];
                }));
        peers.serve(Topic.BACKFILL, (_, tick) -> {
            backfills.request(new ByteReader(tick).unsigned());
            return CompletableFuture.completedFuture(new byte[0]);
        });
    }

    public void start() {
        thread.start();
    }

    /** Every voter gets the report, so that one which takes over from a dead leader can share out its region well. */
    public void report(RegionReport report) {
        byte[] message = Json.write(report);
        groups.replicas(Groups.CONTROL).forEach(voter -> tell(voter, Topic.REGION_REPORT, message));
    }

    public void requestBackfill(long tick) {
        groups.leader(Groups.CONTROL)
                .ifPresent(leader -> tell(
                        leader, Topic.BACKFILL, new ByteWriter(0).unsigned(tick).toArray()));
    }

    /** These messages are repeated, so a lost one needs no handling. */
    private void tell(int server, Topic topic, byte[] message) {
        var _ = peers.call(server, topic, message, TIMEOUT);
    }

    /** The newest tick whose results may have been published. */
    public long newestTick() {
        return schedule.manual() ? control.view().published() : schedule.lastClosedAt(liveness.nowMillis());
    }

    private void loop() {
        try {
            while (true) {
                Thread.sleep(PERIOD_MILLIS);
                try {
                    steer();
                } catch (ExecutionException notCommitted) {
                    LOG.debug("A control decision was not committed", notCommitted);
                    leading = false;
                } catch (RuntimeException bug) {
                    LOG.error("Could not steer the cluster", bug);
                    Thread.sleep(TIMEOUT);
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private void steer() throws InterruptedException, ExecutionException {
        if (!groups.leads(Groups.CONTROL) || !liveness.hasMajority()) {
            leading = false;
            return;
        }
        if (!leading) {
            commit(Command.NOTHING);
            leading = true;
        }
        Optional<Command.Plan> plan = maps.next(layout(), schedule.manual() ? furthestRegion() : newestTick());
        if (plan.isPresent()) {
            commit(plan.get());
            if (plan.get().recovery()) {
                backfills.recovered();
                LOG.info(
                        "Regions are now on servers {}",
                        Arrays.toString(plan.get().plan().map().servers()));
            }
        }
        advance();
        Optional<Command.SetBackfill> order =
                backfills.next(layout(), schedule.manual() ? furthestRegion() + 1 : newestTick());
        if (order.isPresent()) {
            commit(order.get());
            Optional.ofNullable(order.get().backfill())
                    .ifPresent(backfill ->
                            LOG.info("Computing ticks {} to {} again", backfill.fromTick(), backfill.toTick()));
        }
        for (int server : layout().membership().retiring()) {
            if (!groups.holdsReplicas(server)
                    && !layout().planFor(newestTick() - MapPlanner.LAGGING_TICKS)
                            .orElseThrow()
                            .includes(server)
                    && !layout().plans().getLast().includes(server)) {
                commit(new Command.RemoveMember(server));
            }
        }
    }

    private void advance() throws InterruptedException, ExecutionException {
        if (!schedule.manual()) {
            // Fixing a tick as it starts leaves more than a tick for an election before regions need its queries.
            long now = schedule.tickAt(liveness.nowMillis());
            if (layout().fixedThrough() < now) {
                commit(new Command.Fix(now));
            }
        } else if (layout().backfill() == null) {
            // The log keeps what the published tick needs, so that stands still while old ticks are being read.
            long finished =
                    Math.min(layout().fixedThrough(), regionProgress().min().orElse(-1));
            if (finished > layout().published()) {
                commit(new Command.Publish(finished));
            }
        }
    }

    private long furthestRegion() {
        return Math.max(layout().published(), regionProgress().max().orElse(-1));
    }

    private LongStream regionProgress() {
        return layout().planFor(layout().published() + 1).stream()
                .flatMapToInt(plan -> Arrays.stream(plan.map().servers()))
                .mapToLong(server -> Progress.of(liveness, server).finishedThrough());
    }

    private Layout layout() {
        return control.view().layout();
    }

    private void commit(Command command) throws InterruptedException, ExecutionException {
        control.submit(command).get();
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
