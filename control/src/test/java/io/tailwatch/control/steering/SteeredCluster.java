package io.tailwatch.control.steering;

import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.Command;
import io.tailwatch.control.Control;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Server 0's steering over the real control state, with regions that only say what the test tells them to. */
final class SteeredCluster {
    static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(500, 1));
    private static final int STEP_MILLIS = 10;

    final SoleVoter groups = new SoleVoter(0, 1);
    final List<Command> proposed = new ArrayList<>();
    final SteppedNetwork network;
    final Steering steering;
    final TickClock clock;

    /** Such commands are not committed until {@link #release}. */
    Predicate<Command> stalls = _ -> false;

    IntFunction<Progress> progress = _ -> new Progress(closedTick() + 1, 1, false);

    double roomShare = 10;

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochSecond(1000));
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final Control control;
    private final Schedule schedule;
    private List<Boolean> toldUp = List.of();

    SteeredCluster(int servers) {
        this(servers, Schedule.WALL);
    }

    SteeredCluster(int servers, Schedule schedule) {
        this.schedule = schedule;
        network = new SteppedNetwork(time, servers);
        SteppedNetwork.End self = network.ends.getFirst();
        ClusterConfig config = new ClusterConfig(1, "test", network.members, 1, 60, schedule, "cost");
        control = new Control(time, config, self, self, groups);
        clock = new TickClock(schedule, self);
        steering = new Steering(new Steering.Parts(
                time,
                clock,
                ROADS,
                new Window(60),
                config.shards(),
                self,
                self,
                groups,
                this::clusterState,
                _ -> new CompletableFuture<>(),
                () -> roomShare,
                this::commit));
        groups.start(_ -> control.newMachine());
        control.start();
        steering.start();
    }

    private CompletableFuture<Void> commit(Command command) {
        proposed.add(command);
        return stalls.test(command) ? released.thenCompose(_ -> control.submit(command)) : control.submit(command);
    }

    void submit(Command command) {
        var _ = control.submit(command);
    }

    void release() {
        released.complete(null);
    }

    ClusterState clusterState() {
        return control.view().clusterState();
    }

    long nowMillis() {
        return time.wall().millis();
    }

    long closedTick() {
        return schedule.lastClosedAt(nowMillis());
    }

    void advance(long millis) {
        List<Boolean> up = network.members.stream()
                .map(member -> network.ends.getFirst().isUp(member.id()))
                .toList();
        if (!up.equals(toldUp)) {
            toldUp = up;
            network.tellVerdicts();
        }
        for (long left = millis; left > 0; left -= STEP_MILLIS) {
            network.ends.forEach(end ->
                    end.announce(Progress.SUBJECT, progress.apply(end.self()).encode()));
            time.advance(Duration.ofMillis(STEP_MILLIS));
        }
    }

    /** Each region reports its cost, in a hundred pieces at the start of its first range. */
    void reportCosts(IntUnaryOperator millisOfServer) {
        clusterState()
                .teams()
                .staying()
                .forEach(team -> reportCosts(team.latest().map(), millisOfServer));
        advance(100);
    }

    private void reportCosts(RegionMap map, IntUnaryOperator millisOfServer) {
        for (int server : map.servers()) {
            long first = map.boundsOf(server).getFirst().key() + 1;
            List<CostProfile.Piece> pieces = IntStream.range(0, 100)
                    .mapToObj(i -> new CostProfile.Piece(
                            new Cut(first + i, 0), 10_000.0 * millisOfServer.applyAsInt(server), 100))
                    .toList();
            CostProfile profile = new CostProfile(closedTick(), pieces, 0);
            var _ = network.ends.get(server).call(0, Topic.REGION_REPORT, profile.encode(), Duration.ofSeconds(1));
        }
    }

    void reportNoPathsFor(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            byte[] report = new CostProfile(closedTick(), List.of(), 0).encode();
            for (int server : clusterState().latestPlan().orElseThrow().map().servers()) {
                var _ = network.ends.get(server).call(0, Topic.REGION_REPORT, report, Duration.ofSeconds(1));
            }
            advance(1000);
        }
    }
}
