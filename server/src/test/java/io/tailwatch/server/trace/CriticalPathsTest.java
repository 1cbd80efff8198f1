package io.tailwatch.server.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.CriticalPath.Leg;
import io.tailwatch.testkit.SimulatedTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CriticalPathsTest {
    private static final long TICK = 1000;

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(Schedule.WALL.closeMillis(TICK)));
    private final Loop world = time.newLoop("world");
    private final Map<String, byte[]> told = new HashMap<>();
    private final List<Server> servers =
            IntStream.range(0, 3).mapToObj(Server::new).toList();

    @Test
    void everyServerNamesTheStepAndTheServerThatMadeATickLate() {
        play(0, 0, 20, 40, 630, 700, 700, 833, 840, 870);
        play(1, 0, 600, 610, 620, 740, 700, 833, 850, 860);
        play(2, 0, 20, 40, 620, 700, 710, 745, 760, 860);
        time.advance(Duration.ofSeconds(6));
        for (Server server : servers) {
            assertThat(server.paths.recent()).singleElement().satisfies(path -> {
                assertThat(path.late()).isTrue();
                assertThat(path.longest()).isEqualTo(new Leg("seal", 1, 600));
                assertThat(path.steps()).contains(new Leg("load", 0, 20), new Leg("probe", 2, 0));
                assertThat(path.steps().stream().mapToLong(Leg::ms).sum()).isEqualTo(870);
            });
            assertThat(server.registry
                            .counter("tailwatch.late.ticks", "step", "seal")
                            .count())
                    .isEqualTo(server.id == 1 ? 1 : 0);
        }
    }

    @Test
    void aQuickTickIsNotLate() {
        servers.forEach(server -> play(server.id, 0, 20, 40, 60, 200, 210, 220, 240, 260));
        time.advance(Duration.ofSeconds(6));
        assertThat(servers.getFirst().paths.recent()).singleElement().matches(path -> !path.late());
    }

    @Test
    void aLeaderThatWakesAfterAnotherHasServedIsNotCharged() {
        play(0, 0, 900, 950, 60, 200, 210, 220, 240, 260);
        play(1, 0, 20, 40, 60, 200, 210, 220, 240, 260);
        play(2, 0, 20, 40, 60, 200, 210, 220, 240, 260);
        time.advance(Duration.ofSeconds(6));
        assertThat(servers.getFirst().paths.recent()).singleElement().matches(path -> !path.late());
    }

    @Test
    void aRegionThatTellsNothingIsCharged() {
        play(0, 0, 20, 40, 60, 200, 210, 833, 840, 900);
        play(1, 0, 20, 40, 60, 200, 210, 833, 840, 900);
        time.advance(Duration.ofSeconds(6));
        assertThat(servers.getFirst().paths.recent().getFirst().longest()).isEqualTo(new Leg("start", 2, 833));
    }

    private void play(int server, long... ends) {
        var millis = Arrays.stream(ends).iterator();
        for (Step step : Step.values()) {
            world.after(
                    Duration.ofMillis(millis.nextLong()),
                    () -> servers.get(server).trace.mark(step, TICK));
        }
    }

    private final class Server {
        final int id;
        final TickTrace trace = new TickTrace(time::nanos);
        final SimpleMeterRegistry registry = new SimpleMeterRegistry();
        final CriticalPaths paths;

        Server(int id) {
            this.id = id;
            paths = new CriticalPaths(
                    id,
                    new TraceNews(trace, new HealthyView(id, 3, time, told), Schedule.WALL),
                    _ -> List.of(Set.of(0, 1, 2)),
                    registry);
            world.after(Duration.ofMillis(330L * id), () -> paths.start(world));
        }
    }
}
