package io.tailwatch.server.drain;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.TickTrace;
import io.tailwatch.runtime.TickTrace.Step;
import io.tailwatch.server.trace.HealthyView;
import io.tailwatch.server.trace.TraceNews;
import io.tailwatch.testkit.SimulatedTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntBinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowLeadsTest {
    private static final int SERVERS = 5;
    private static final int HEALTHY_TICKS = 40;

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(Schedule.WALL.closeMillis(0)));
    private final Loop world = time.newLoop("world");
    private IntUnaryOperator firstServed = _ -> 60;
    private Set<Integer> robbed = Set.of();
    private IntBinaryOperator burden = (_, _) -> 1;

    @Test
    void aServerThatIsFarLaterThanTheOthersKnowsItInItsThirdTick() {
        assertThat(firstVerdicts((server, _) -> server == 2 ? 200 : 60)).isEqualTo(Map.of(2, 2L));
    }

    @Test
    void aServerThatAloneLosesHalfOfItsTimeKnowsItSooner() {
        robbed = Set.of(3);
        assertThat(firstVerdicts((_, _) -> 60)).isEqualTo(Map.of(3, 1L));
    }

    @Test
    void inItsFirstTicksOnlyAMuchLongerLagCounts() {
        firstServed = server -> server == 1 ? 200 : server == 2 ? 700 : 60;
        assertThat(firstVerdicts((_, _) -> 60))
                .containsOnlyKeys(2)
                .allSatisfy((_, tick) -> assertThat(tick + HEALTHY_TICKS).isLessThan(4));
    }

    @Test
    void noneIsSlowWhenAllLoseHalfOfTheirTime() {
        robbed = Set.of(0, 1, 2, 3, 4);
        assertThat(firstVerdicts((_, _) -> 60)).isEmpty();
    }

    @Test
    void noneIsSlowWhenAllBecomeSoAtOnce() {
        assertThat(firstVerdicts((server, _) -> 400 + 50 * server)).isEmpty();
    }

    @Test
    void stallsInTwoTicksOfThreeMoveNothing() {
        assertThat(firstVerdicts((server, tick) -> server == 2 && tick % 3 > 0 ? 550 : 60))
                .isEmpty();
    }

    @Test
    void aLagThatCostsLessThanAnElectionMovesNothing() {
        assertThat(firstVerdicts((server, _) -> server == 2 ? 105 : 10)).isEmpty();
    }

    @Test
    void aSuccessorMayTakeLongerForItsSecondShardAlsoOnceThatHasGoneBack() {
        burden = (server, tick) -> server == 2 && tick < 20 ? 2 : 1;
        assertThat(firstVerdicts((server, tick) -> server == 2 && tick < 20 ? 200 : 60))
                .isEmpty();
    }

    @Test
    void butNotFarLonger() {
        burden = (server, _) -> server == 2 ? 2 : 1;
        assertThat(firstVerdicts((server, _) -> server == 2 ? 260 : 60)).containsOnlyKeys(2);
    }

    private int tickNow() {
        return (int) Schedule.WALL.lastClosedAt(time.wall().millis()) - HEALTHY_TICKS;
    }

    /** By server, the first tick in which it found itself slow, when each serves each tick that many milliseconds after the close. */
    private Map<Integer, Long> firstVerdicts(IntBinaryOperator served) {
        Map<String, byte[]> told = new HashMap<>();
        Map<Integer, Long> verdicts = new HashMap<>();
        IntStream.range(0, SERVERS).forEach(server -> {
            var trace = new TickTrace(time::nanos);
            var news = new TraceNews(trace, new HealthyView(server, SERVERS, time, told), Schedule.WALL);
            var leads = new SlowLeads(server, news, () -> burden.applyAsInt(server, tickNow()));
            world.after(Duration.ofMillis(240L * server), () -> world.every(Duration.ofSeconds(1), news::tell));
            world.every(Duration.ofMillis(50), () -> {
                long millis = time.wall().millis() - Schedule.WALL.closeMillis(HEALTHY_TICKS);
                boolean late = robbed.contains(server) && millis >= 0 && millis % 100 == 0;
                if (leads.review(late ? 15_000_000 : 100_000)) {
                    verdicts.putIfAbsent(
                            server, Schedule.WALL.lastClosedAt(time.wall().millis()) - HEALTHY_TICKS);
                }
            });
            IntStream.range(0, 2 * HEALTHY_TICKS).forEach(tick -> {
                int millis = tick < 10
                        ? firstServed.applyAsInt(server)
                        : tick < HEALTHY_TICKS ? 60 : served.applyAsInt(server, tick - HEALTHY_TICKS);
                world.after(Duration.ofMillis(1000L * tick + millis / 2), () -> trace.mark(Step.SEAL, tick));
                world.after(Duration.ofMillis(1000L * tick + millis), () -> trace.mark(Step.SERVE, tick));
            });
        });
        time.advance(Duration.ofSeconds(2 * HEALTHY_TICKS));
        return verdicts;
    }
}
