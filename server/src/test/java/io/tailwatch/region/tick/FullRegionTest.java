package io.tailwatch.region.tick;

import static io.tailwatch.region.tick.SteppedCores.QUERIES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.consensus.Groups;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.region.results.TickResults;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Servers whose heaps hold the fleet between them, but of which none holds half of it. */
class FullRegionTest {
    private static final int SERVERS = 7;
    private static final long HEAP = 1_900_000;
    private static final int VEHICLES = 600;

    /** A vehicle is charged more on the manual clock, and the whole fleet must still be admitted. */
    private static final long HEAP_ON_THE_MANUAL_CLOCK = 2_000_000;

    private static SteppedCores cluster(Schedule schedule) {
        SteppedCores cores =
                new SteppedCores(SERVERS, schedule, 1, schedule.manual() ? HEAP_ON_THE_MANUAL_CLOCK : HEAP);
        assertThat(cores.gateway.memory().regionPaths()).isLessThan(VEHICLES / 2);
        return cores;
    }

    /** Plays so many ticks of the wall clock, and gives the last one's certain results. */
    private static long play(SteppedCores cores, int ticks) {
        long certain = 0;
        for (int i = 0; i < ticks; i++) {
            long tick = Schedule.WALL.lastClosedAt(cores.nowMillis()) + 1;
            cores.save(cores.positions(tick));
            TickResults results = cores.follow(tick);
            cores.advanceTo(Schedule.WALL.closeMillis(tick) + 800);
            certain = cores.countCertain(results);
        }
        return certain;
    }

    private static void assertThatNoRegionHeldMoreThanHalf(SteppedCores cores) {
        assertThat(cores.cores.stream().flatMap(core -> core.ticks().recentTicks().stream()))
                .isNotEmpty()
                .allSatisfy(stats -> assertThat(stats.paths()).isLessThan(VEHICLES / 2));
    }

    @Test
    void aFleetOnOneStreetIsSharedOutBeforeTheManualClockGoesOn() {
        SteppedCores cores = cluster(Schedule.MANUAL);
        cores.crowded = true;
        cores.save(cores.positions(0));
        cores.time.advance(Duration.ofSeconds(1));
        assertThat(cores.lastSave.getNow(new byte[0])).hasSize(VEHICLES).containsOnly(Outcome.ACCEPTED.code());
        var _ = cores.gateway.queries().close(0);
        cores.time.advance(Duration.ofSeconds(2));
        TickResults results = cores.follow(0);
        cores.time.advance(Duration.ofMillis(100));
        assertThat(cores.countCertain(results)).isEqualTo(QUERIES);
        assertThatNoRegionHeldMoreThanHalf(cores);
    }

    @Test
    void theKnownVehiclesAreSharedOutWhileAShardIsAbsent() {
        SteppedCores cores = cluster(Schedule.WALL);
        cores.voter.leaderless.add(Groups.of(0, 0));
        cores.crowded = true;
        assertThat(play(cores, 6)).isZero();
        TickResults last = cores.follow(Schedule.WALL.lastClosedAt(cores.nowMillis()));
        cores.time.advance(Duration.ofMillis(100));
        assertThat(SteppedCores.resultsOf(last))
                .allMatch(result -> result.sameAnswer(cores.answerWithoutShardZero(result.query(), result.tick())));
        assertThatNoRegionHeldMoreThanHalf(cores);
    }

    @Test
    void aFleetThatStartsOnOneStreetAndLeapsToAndFroGetsExactResultsAgain() {
        SteppedCores cores = cluster(Schedule.WALL);
        cores.crowded = true;
        assertThat(play(cores, 2)).isEqualTo(QUERIES);
        for (int leap = 0; leap < 2; leap++) {
            cores.crowded = !cores.crowded;
            assertThat(play(cores, 2 * SteppedCores.WINDOW)).isEqualTo(QUERIES);
        }
        assertThatNoRegionHeldMoreThanHalf(cores);
    }

    @Test
    void afterAGreaterLossThanWasPlannedForResultsAreMissingUntilServersReturn() {
        SteppedCores cores = cluster(Schedule.WALL);
        assertThat(play(cores, 8)).isEqualTo(QUERIES);
        cores.network.down.addAll(List.of(2, 3, 4, 5, 6));
        assertThat(play(cores, 5)).isLessThan(QUERIES);
        assertThat(cores.gateway.problems()).anyMatch(line -> line.contains("has no memory for its region's paths"));

        cores.network.down.clear();
        assertThat(play(cores, 5)).isEqualTo(QUERIES);
        assertThat(cores.gateway.problems()).noneMatch(line -> line.contains("has no memory"));
        assertThatNoRegionHeldMoreThanHalf(cores);
    }
}
