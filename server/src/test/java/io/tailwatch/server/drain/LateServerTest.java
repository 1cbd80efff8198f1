package io.tailwatch.server.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.SoleVoter;
import io.tailwatch.control.ClusterState;
import io.tailwatch.control.MapPlan;
import io.tailwatch.control.Membership;
import io.tailwatch.control.steering.RegionLoad;
import io.tailwatch.log.lease.Generations;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.log.lease.TickClock;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.HealthyView;
import io.tailwatch.server.trace.TraceNews;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Drain;
import io.tailwatch.transport.Drain.Work;
import io.tailwatch.transport.Liveness;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What ten servers give up when their regions are late or their links slow, by the time that the others have. */
class LateServerTest {
    private static final int SERVERS = 10;
    private static final int TICKS = 40;
    private static final Set<Work> ALL_BUT_REPLICAS = Set.of(Work.LEADS, Work.REGION, Work.CLIENTS);

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(Schedule.WALL.closeMillis(0)));
    private final Loop world = time.newLoop("world");
    private final Map<String, byte[]> told = new HashMap<>();
    private int busyPercent = 30;
    private final long[] linkMillis = new long[SERVERS];
    private IntUnaryOperator loadedAt = _ -> 200;
    private int searchMillis = 200;
    private int leadsLate = -1;
    private List<MapPlan> plans =
            List.of(new MapPlan(0, RegionMap.even(1, IntStream.range(0, SERVERS).toArray())));
    private int catchesUp = -1;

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
        makeLate();
        assertThat(givenUp()).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
    }

    @Test
    void itStaysWhileTheOthersSearchesEndLate() {
        makeLate();
        searchMillis = 550;
        assertThat(givenUp()).isEqualTo(Map.of(4, Set.of(Work.LEADS)));
    }

    @Test
    void itStaysWhileTheOthersWouldHaveNoTimeForIt() {
        makeLate();
        busyPercent = 48;
        assertThat(givenUp()).isEqualTo(Map.of(4, Set.of(Work.LEADS)));
    }

    @Test
    void teamsThatCouldMergeHaveTheTime() {
        makeLate();
        busyPercent = 70;
        plans = List.of(
                new MapPlan(0, RegionMap.even(1, IntStream.range(0, 7).toArray())),
                new MapPlan(0, RegionMap.even(2, new int[] {7, 8, 9}), 1));
        assertThat(givenUp()).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
    }

    @Test
    void itReturnsOnlyOnceTheOthersAreShortOfTime() {
        makeLate();
        startAll();
        assertThat(givenUpAfter(20_000)).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
        busyPercent = 55;
        assertThat(givenUpAfter(8_000)).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
        busyPercent = 80;
        assertThat(givenUpAfter(5_000)).isEqualTo(Map.of(4, Set.of(Work.LEADS)));
    }

    @Test
    void aSlowLinkCostsItsRegionAtOnceIfTheOthersHaveTime() {
        startAll();
        var _ = givenUpAfter(12_000);
        linkMillis[4] = 200;
        assertThat(givenUpAfter(1_000)).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
        linkMillis[4] = 0;
        assertThat(givenUpAfter(8_000)).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
    }

    @Test
    void otherwiseOnlyIfItLastsAndNotForLong() {
        busyPercent = 80;
        startAll();
        var _ = givenUpAfter(12_000);
        linkMillis[4] = 200;
        assertThat(givenUpAfter(2_000)).isEqualTo(Map.of(4, Set.of(Work.LEADS)));
        assertThat(givenUpAfter(1_000)).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
        assertThat(givenUpAfter(10_000)).isEqualTo(Map.of(4, ALL_BUT_REPLICAS));
        linkMillis[4] = 0;
        assertThat(givenUpAfter(3_000)).isEmpty();
    }

    @Test
    void theSlowestTakesThePlaceOfALessSlowOne() {
        startAll();
        var _ = givenUpAfter(10_000);
        for (int server : new int[] {1, 2, 4}) {
            var _ = givenUpAfter(3_000);
            linkMillis[server] = server == 4 ? 600 : 100;
        }
        assertThat(givenUpAfter(6_000))
                .isEqualTo(Map.of(1, ALL_BUT_REPLICAS, 2, Set.of(Work.LEADS), 4, ALL_BUT_REPLICAS));
    }

    private void makeLate() {
        loadedAt = server -> server == 4 ? 700 : 200;
        leadsLate = 4;
    }

    private void startAll() {
        IntStream.range(0, SERVERS).forEach(this::start);
    }

    private Map<Integer, Set<Work>> givenUp() {
        startAll();
        return givenUpAfter(1000 * (TICKS - 1));
    }

    private Map<Integer, Set<Work>> givenUpAfter(long millis) {
        time.advance(Duration.ofMillis(millis));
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
                        changed(Platform.class, time, "trace", () -> trace),
                        changed(Liveness.class, view, "linkDelayMillis", () -> linkMillis[server]),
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
        world.every(Duration.ofMillis(100), () -> new RegionLoad(busyPercent, true).announce(view));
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

    private static <T> T changed(Class<T> type, T original, String name, Supplier<Object> answer) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) ->
                        method.getName().equals(name) ? answer.get() : method.invoke(original, arguments)));
    }
}
