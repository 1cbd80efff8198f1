package io.tailwatch.server.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.Membership;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.MachineTime;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.HealthyView;
import io.tailwatch.server.trace.TraceNews;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Work;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What ten servers give up when their hosts take their time or their regions are late. */
class LateServerTest {
    private static final int SERVERS = 10;
    private static final int TICKS = 40;
    private static final Set<Work> ALL_BUT_REPLICAS = Set.of(Work.LEADS, Work.REGION, Work.CLIENTS);

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(Schedule.WALL.closeMillis(0)));
    private final Loop world = time.newLoop("world");
    private final Map<String, byte[]> told = new HashMap<>();
    private IntUnaryOperator stolenPercent = _ -> 5;
    private IntUnaryOperator loadedAt = _ -> 200;
    private int searchMillis = 200;
    private int leadsLate = -1;
    private List<MapPlan> plans = List.of();
    private int catchesUp = -1;

    @Test
    void aServerThatLosesHalfOfItsTimeToItsHostGivesUpAllButItsReplicas() {
        stolenPercent = server -> server == 4 ? 50 : 5;
        assertThat(givenUp()).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
    }

    @Test
    void itKeepsEverythingWhileItHasTimeToSpareAllTheSame() {
        stolenPercent = server -> server == 4 ? 50 : 5;
        loadedAt = _ -> 30;
        searchMillis = 30;

        assertThat(givenUp()).isEmpty();
    }

    @Test
    void itKeepsItsRegionWhileTheOthersHaveNoTimeForIt() {
        stolenPercent = server -> server == 4 ? 50 : 5;
        searchMillis = 550;
        assertThat(givenUp()).isEqualTo(Map.of(4, Set.of(Work.LEADS)));
    }

    @Test
    void nothingMovesWhenAllHostsTakeAsMuch() {
        stolenPercent = server -> 30 + 3 * server;
        assertThat(givenUp()).isEmpty();
    }

    @Test
    void norFromASmallTeamWhoseServersAllLoseMoreForBeingBusier() {
        plans = List.of(
                new MapPlan(0, RegionMap.even(1, IntStream.range(0, 7).toArray())),
                new MapPlan(0, RegionMap.even(2, new int[] {7, 8, 9}), 1));
        stolenPercent = server -> server == 4 ? 60 : server >= 7 ? 45 : 15;
        assertThat(givenUp()).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
    }

    @Test
    void aServerThatIsCatchingUpLeadsNothing() {
        catchesUp = 4;
        assertThat(givenUp()).isEqualTo(Map.of(4, Set.of(Work.LEADS)));
    }

    @Test
    void aRegionThatIsLateOnAWellServerStays() {
        loadedAt = server -> server == 4 ? 700 : 200;
        assertThat(givenUp()).isEmpty();
    }

    @Test
    void itGoesFromAServerThatAlsoLeadsLate() {
        loadedAt = server -> server == 4 ? 700 : 200;
        leadsLate = 4;
        assertThat(givenUp()).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
    }

    private Map<Integer, Set<Work>> givenUp() {
        IntStream.range(0, SERVERS).forEach(this::start);
        time.advance(Duration.ofSeconds(TICKS - 1));
        Map<Integer, Set<Work>> given = new HashMap<>();
        for (int server = 0; server < SERVERS; server++) {
            given.put(
                    server,
                    Drain.of(new HealthyView(0, SERVERS, time, told), server).givenUp());
        }
        given.values().removeIf(Set::isEmpty);
        return given;
    }

    private void start(int server) {
        var view = new HealthyView(server, SERVERS, time, told);
        var trace = new TickTrace(time::nanos);
        var state = new ClusterState(
                -1,
                -1,
                0,
                -1,
                plans,
                null,
                new Membership(0, view.members(), Set.of(), Set.of()),
                Generations.FIRST,
                Tenure.FOUNDER);
        new Drainer(new Drainer.Parts(
                        server,
                        1,
                        platform(server, trace),
                        view,
                        new SoleVoter(0, 2),
                        new TickClock(Schedule.WALL, view),
                        () -> state,
                        () -> false,
                        () -> false,
                        () -> false,
                        () -> server == catchesUp,
                        () -> CompletableFuture.completedFuture(null)))
                .start();
        world.after(
                Duration.ofMillis(95L * server),
                () -> world.every(Duration.ofSeconds(1), new TraceNews(trace, view, Schedule.WALL)::tell));
        int loaded = loadedAt.applyAsInt(server);
        Map<Step, Integer> ends = Map.of(
                Step.START,
                0,
                Step.SEAL,
                server == leadsLate ? 400 : 20,
                Step.LOAD,
                loaded,
                Step.SEARCH,
                loaded + searchMillis);
        IntStream.range(0, TICKS)
                .forEach(tick -> ends.forEach((step, end) ->
                        world.after(Duration.ofMillis(1000L * tick + end), () -> trace.mark(step, tick))));
    }

    private Platform platform(int server, TickTrace trace) {
        long startMillis = time.wall().millis();
        return (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, method, arguments) -> {
                    long all = (time.wall().millis() - startMillis) / 4;
                    return switch (method.getName()) {
                        case "trace" -> trace;
                        case "machineTime" -> new MachineTime(all, all * stolenPercent.applyAsInt(server) / 100);
                        default -> method.invoke(time, arguments);
                    };
                });
    }
}
