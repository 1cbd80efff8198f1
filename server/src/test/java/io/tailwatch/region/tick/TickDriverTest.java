package io.tailwatch.region.tick;

import static io.tailwatch.region.tick.SteppedCores.QUERIES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.tailwatch.control.Command;
import io.tailwatch.engine.partition.Cadence;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.region.results.TickResults;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TickDriverTest {
    private static final Schedule WALL = Schedule.WALL;

    /** Servers on the wall clock, with a tick's positions saved as it ends, and a few of them just before its close. */
    private static final class Live {
        final SteppedCores cores;
        final Loop clock;
        int stragglers;
        long tick;

        Live(int servers, long seed) {
            this(new SteppedCores(servers, WALL, seed));
        }

        Live(SteppedCores cores) {
            this.cores = cores;
            clock = cores.time.newLoop("test");
            tick = WALL.tickAt(cores.nowMillis());
            report(tick);
            for (int warm = 0; warm < 3; warm++) {
                assertThat(certainBy(50)).isEqualTo(QUERIES);
            }
        }

        private void report(long next) {
            PositionBatch batch = cores.positions(next);
            at(WALL.closeMillis(next) - 600, () -> {
                int held = stragglers;
                cores.save(batch.slice(held, batch.size()));
                at(WALL.closeMillis(next) - 140, () -> cores.save(batch.slice(0, held)));
                report(next + 1);
            });
        }

        void at(long millis, Runnable event) {
            clock.after(Duration.ofMillis(millis - cores.nowMillis()), event);
        }

        /** Goes on to that long after the next tick's close, and counts its certain results. */
        long certainBy(long millis) {
            cores.advanceTo(WALL.closeMillis(tick) - 10);
            TickResults gathering = cores.follow(tick);
            cores.advanceTo(WALL.closeMillis(tick) - 1);
            assertThat(cores.countCertain(gathering)).as("before the seal").isZero();
            cores.advanceTo(WALL.closeMillis(tick++) + millis);
            return cores.countCertain(gathering);
        }

        RegionMap map() {
            return cores.gateway
                    .control()
                    .view()
                    .clusterState()
                    .latestPlan()
                    .orElseThrow()
                    .map();
        }

        long certainNow(long past) {
            TickResults gathering = cores.follow(past);
            cores.time.advance(Duration.ofMillis(10));
            return cores.countCertain(gathering);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 20, 300})
    void everyTickIsExactJustAfterItsSealHoweverManyPositionsCameLate(int stragglers) {
        Live live = new Live(4, stragglers);
        live.stragglers = stragglers;
        for (int i = 0; i < 2 * SteppedCores.WINDOW; i++) {
            assertThat(live.certainBy(50)).isEqualTo(QUERIES);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void theBarrierCostsEachServerOneCallATick(int servers) {
        Live live = new Live(servers, 1);
        live.cores.network.calls.clear();
        for (int i = 0; i < 5; i++) {
            live.certainBy(50);
        }
        assertThat(live.cores.network.calls.get(Topic.REGION_DONE)).isEqualTo(5 * (servers - 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {-400, -249, -240, -100, -1, 2, 4, 6})
    void aServerThatIsLostInAnyPhaseMakesNoResultStale(int millisAfterClose) {
        Live live = new Live(4, millisAfterClose);
        live.stragglers = 10;
        live.at(WALL.closeMillis(live.tick) + millisAfterClose, () -> live.cores.network.down.add(2));
        for (int i = 0; i < 5; i++) {
            assertThat(live.certainBy(500)).isEqualTo(QUERIES);
        }
        assertThat(live.map().servers()).containsExactly(0, 1, 3);
    }

    @Test
    void overloadedRegionsDeliverWhatFitsInTimeAndAllOnceItEnds() {
        Live live = new Live(3, 1);
        live.cores.platforms.forEach(platform -> platform.jobTimes.put(Priority.MATCHING, Duration.ofMillis(35)));
        for (int i = 0; i < 10; i++) {
            assertThat(live.certainBy(850)).isBetween(QUERIES * 2L / 5, QUERIES - 1L);
        }
        live.cores.platforms.forEach(platform -> platform.jobTimes.clear());
        assertThat(live.certainBy(850)).isEqualTo(QUERIES);
        assertThat(live.certainBy(50)).isEqualTo(QUERIES);
    }

    @Test
    void overloadedRegionsStopInTimeForSlowCopiesAndOnlyWhileThoseAreSlow() {
        Live live = new Live(3, 1);
        live.cores.platforms.forEach(platform -> platform.jobTimes.put(Priority.MATCHING, Duration.ofMillis(35)));
        live.cores.network.delays.put(Topic.RESULT_COPY, Duration.ofMillis(150));
        long[] onTime = LongStream.range(0, 12).map(_ -> live.certainBy(900)).toArray();
        for (int ago = 1; ago <= 5; ago++) {
            long found = live.certainNow(live.tick - 1 - ago);
            assertThat(onTime[onTime.length - 1 - ago]).isPositive().isEqualTo(found);
        }

        live.cores.network.delays.clear();
        long[] later = LongStream.range(0, 12).map(_ -> live.certainBy(900)).toArray();
        assertThat(Arrays.stream(later, 6, 12).sum())
                .isGreaterThan(Arrays.stream(onTime, 6, 12).sum());
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 1.1", "400, 1.8, 2.2"})
    void aRegionReportsHowLateItsPathsAreLoaded(int loadMillis, double least, double most) {
        Live live = new Live(3, 1);
        for (int i = 0; i < 12; i++) {
            live.at(
                    WALL.closeMillis(live.tick) - 1,
                    () -> live.cores.platforms.forEach(
                            platform -> platform.jobTimes.put(Priority.MATCHING, Duration.ofMillis(loadMillis))));
            live.at(
                    WALL.closeMillis(live.tick) + 50,
                    () -> live.cores.platforms.forEach(platform -> platform.jobTimes.clear()));
            live.certainBy(800);
        }
        CostProfile report = CostProfile.decode(live.cores.network.lastRequests.get(Topic.REGION_REPORT));
        assertThat(report.pace().lateness()).isBetween(least, most);
    }

    @Test
    void aRegionThatHangsCostsOnlyTheResultsThatNeedItAndCatchesUpAfterwards() {
        Live live = new Live(4, 1);
        live.cores.platforms.get(3).jobTimes.put(Priority.MATCHING, Duration.ofSeconds(6));
        for (int i = 0; i < 5; i++) {
            assertThat(live.certainBy(850)).isBetween(1L, QUERIES - 1L);
        }
        live.cores.platforms.get(3).jobTimes.clear();
        live.certainBy(850);
        live.certainBy(850);
        assertThat(live.certainBy(50)).isEqualTo(QUERIES);
    }

    @ParameterizedTest
    @ValueSource(ints = {120, 200, 330, 500, 520, 700})
    void regionsThatPlanWhileOneIsLateStillGiveItEveryAnswer(int lateMillis) {
        Live live = new Live(4, lateMillis);
        for (int i = 0; i < 2 * SteppedCores.WINDOW; i++) {
            Map<Priority, Duration> late = live.cores.platforms.get(1 + i % 3).jobTimes;
            live.at(WALL.closeMillis(live.tick), () -> late.put(Priority.MATCHING, Duration.ofMillis(lateMillis)));
            live.at(WALL.closeMillis(live.tick) + 50, late::clear);

            assertThat(live.certainBy(lateMillis + 60)).isEqualTo(QUERIES);
        }
    }

    @Test
    void aSlowFetchLeavesTimeToPlanInEveryPauseButAnEpochsLast() {
        Live live = new Live(new SteppedCores(3, WALL, 1, 4L << 30, OptionalLong.empty(), Measure.SAME_TICK, 60));
        live.cores.platforms.getFirst().jobTimes.put(Priority.BACKGROUND, Duration.ofSeconds(5));
        for (int i = 0; i < 16; i++) {
            assertThat(live.certainBy(800)).isEqualTo(QUERIES);
            assertThat(live.cores.cores.get(1).ticks().livePhase())
                    .isEqualTo(live.tick % 8 == 0 ? Phase.HANDING_OVER : Phase.READING);
        }
    }

    @Test
    void aTickIsReadWhileTheLastOnesPlanOverruns() {
        Live live = new Live(3, 1);
        // No paths move after an epoch's first tick.
        while (new Window(SteppedCores.WINDOW).epochOf(live.tick) != live.tick) {
            live.certainBy(50);
        }
        Map<Priority, Duration> late = live.cores.platforms.get((int) ((live.tick + 1) % 3)).jobTimes;
        Map<Priority, Duration> atShards = live.cores.platforms.getFirst().jobTimes;
        long close = WALL.closeMillis(live.tick);
        live.cores.network.delays.put(Topic.REGION_DONE, Duration.ofMillis(100));
        live.at(close + 60, () -> late.put(Priority.MATCHING, Duration.ofMillis(1100)));
        live.at(close + 900, late::clear);
        live.at(close + 990, () -> atShards.put(Priority.LIVE, Duration.ofMillis(300)));
        live.at(close + 1100, atShards::clear);
        assertThat(live.certainBy(50)).isEqualTo(QUERIES);
        assertThat(live.certainBy(360)).isEqualTo(QUERIES);
    }

    @Test
    void survivorsOwnResultsDoNotWaitForWhatTheyInherit() {
        Live live = new Live(4, 1);
        long close = WALL.closeMillis(live.tick);
        // The shards serve the tick only after the recovery's map, and the lost region's paths too late.
        Map<Priority, Duration> atShards = live.cores.platforms.getFirst().jobTimes;
        live.at(close - 1, () -> atShards.put(Priority.LIVE, Duration.ofMillis(200)));
        live.at(close + 20, atShards::clear);
        live.at(close + 30, () -> live.cores.network.down.add(2));
        live.at(close + 30, () -> live.cores.network.delays.put(Topic.READ_PATHS, Duration.ofMillis(800)));
        live.at(close + 760, live.cores.network.delays::clear);

        assertThat(live.certainBy(950)).isBetween(QUERIES / 4L, QUERIES - 1L);
        assertThat(live.certainBy(740)).isEqualTo(QUERIES);
    }

    @Test
    void aRecoveryJustBeforeACloseWaitsForThatTicksOwnResults() {
        Live live = new Live(4, 1);
        long close = WALL.closeMillis(live.tick);
        live.at(close - 100, () -> live.cores.network.down.add(2));
        live.at(close - 100, () -> live.cores.network.delays.put(Topic.READ_PATHS, Duration.ofMillis(900)));
        live.at(close + 760, live.cores.network.delays::clear);

        assertThat(live.certainBy(950)).isBetween(QUERIES / 4L, QUERIES - 1L);
        assertThat(live.certainBy(740)).isEqualTo(QUERIES);
    }

    /** Such reports lack the paths of the second server, so a map that went by them would take its ranges for empty. */
    @Test
    void regionsThatEndATickUnderAReplacedMapReportNoCost() {
        Live live = new Live(5, 1);
        while (!Cadence.reportsAfter(live.tick)) {
            live.certainBy(50);
        }
        long close = WALL.closeMillis(live.tick);
        live.at(close - 1, () -> live.cores.network.down.add(2));
        live.at(close - 1, live.cores.network.calls::clear);
        live.at(close + 20, () -> live.cores.network.delays.put(Topic.READ_PATHS, Duration.ofMillis(900)));
        live.at(close + 860, () -> live.cores.network.down.add(3));
        live.at(close + 860, live.cores.network.delays::clear);

        live.cores.advanceTo(close + 2500);

        assertThat(live.map().servers()).containsExactly(0, 1, 4);
        assertThat(live.cores.network.calls).doesNotContainKey(Topic.REGION_REPORT);
    }

    @Test
    void aTickThatAFaultDelaysPastItsDeadlineIsNotSearchedAndTheNextIsExact() {
        Live live = new Live(3, 1);
        long delayed = live.tick;
        live.cores.platforms.getFirst().jobTimes.put(Priority.LIVE, Duration.ofMillis(1500));
        live.at(WALL.closeMillis(delayed) + 100, live.cores.platforms.getFirst().jobTimes::clear);
        assertThat(live.certainBy(850)).isZero();
        assertThat(live.certainBy(850)).isEqualTo(QUERIES);
        assertThat(live.certainNow(delayed)).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 7, 20, 21, 45})
    void regionsThatAreBehindReachThePresentInOneRead(int ticks) {
        Live live = new Live(3, 1);
        long first = live.tick;
        Map<Priority, Duration> atShards = live.cores.platforms.getFirst().jobTimes;
        atShards.put(Priority.LIVE, Duration.ofSeconds(ticks).plusMillis(200));
        live.at(WALL.closeMillis(first) + 100, atShards::clear);
        live.cores.advanceTo(WALL.closeMillis(first + ticks) - 10);
        live.tick = first + ticks;
        assertThat(live.certainBy(260)).isEqualTo(QUERIES);
        live.cores.time.advance(Duration.ofMillis(200));
        assertThat(live.cores.gateway.ticks().recentTicks().stream().map(TickStats::tick))
                .endsWith(first, first + ticks);
    }

    @Test
    void regionsStartOverWhenAShardHasLostItsPast() {
        Live live = new Live(3, 1);
        live.cores.voter.loseAll(1);
        live.tick += 2 * SteppedCores.WINDOW;
        assertThat(live.certainBy(50)).isEqualTo(QUERIES);
    }

    @Test
    void resultsThatNeededNoLostRegionOutliveARecoveryThatComesTooLate() {
        Live live = new Live(4, 1);
        live.at(WALL.closeMillis(live.tick) + 1, () -> live.cores.network.silent.add(2));
        live.at(WALL.closeMillis(live.tick) + 400, () -> {
            live.cores.platforms.forEach(platform -> platform.jobTimes.put(Priority.MATCHING, Duration.ofMillis(600)));
            live.cores.network.down.add(2);
        });
        long tick = live.tick;
        long onTime = live.certainBy(950);
        assertThat(onTime).isBetween(QUERIES / 4L, QUERIES - 1L);
        live.cores.platforms.forEach(platform -> platform.jobTimes.clear());
        assertThat(live.certainBy(500)).isEqualTo(QUERIES);
        assertThat(live.certainNow(tick)).isEqualTo(onTime);
    }

    @Test
    void theManualClockGoesBackForLostResultsAndThenGoesOn() {
        SteppedCores cores = new SteppedCores(5, Schedule.MANUAL, 1);
        LongStream.rangeClosed(0, 31).forEach(tick -> cores.save(cores.positions(tick)));
        cores.time.advance(Duration.ofSeconds(1));
        var _ = cores.gateway.queries().close(30);
        cores.time.advance(Duration.ofSeconds(2));
        cores.network.down.addAll(List.of(2, 3, 4));
        cores.time.advance(Duration.ofSeconds(2));
        assertThat(certainSoon(cores, 4)).isLessThan(QUERIES);

        var _ = cores.gateway.control().submit(new Command.Rewind(4));
        var _ = cores.gateway.queries().close(31);
        cores.time.advance(Duration.ofSeconds(2));
        for (long tick = 4; tick <= 31; tick++) {
            assertThat(certainSoon(cores, tick)).isEqualTo(QUERIES);
        }
        assertThat(cores.gateway.control().view().clusterState().firstUnfinished())
                .isEqualTo(32);
    }

    private static long certainSoon(SteppedCores cores, long tick) {
        TickResults results = cores.follow(tick);
        cores.time.advance(Duration.ofMillis(100));
        return cores.countCertain(results);
    }

    @Test
    void aLostServersResultsAreStillThere() {
        Live live = new Live(4, 1);
        long lost = live.tick - 2;
        live.cores.network.down.add(2);
        assertThat(live.certainBy(500)).isEqualTo(QUERIES);
        assertThat(live.certainNow(lost)).isEqualTo(QUERIES);
    }

    @Test
    void theManualClockWaitsForSlowWorkAndCrossesASilenceAtOnce() {
        SteppedCores cores = new SteppedCores(3, Schedule.MANUAL, 1);
        long far = 1_000_000;
        for (long tick : new long[] {0, 1, far}) {
            cores.save(cores.positions(tick));
        }
        cores.time.advance(Duration.ofSeconds(1));
        cores.platforms.getLast().jobTimes.put(Priority.MATCHING, Duration.ofSeconds(3));
        var _ = cores.gateway.queries().close(1);
        cores.time.advance(Duration.ofSeconds(400));
        TickResults slow = cores.follow(1);
        cores.time.advance(Duration.ofSeconds(1));
        assertThat(cores.countCertain(slow)).isEqualTo(QUERIES);

        cores.platforms.getLast().jobTimes.clear();
        var _ = cores.gateway.queries().close(far);
        cores.time.advance(Duration.ofSeconds(2));
        TickResults last = cores.follow(far);
        cores.time.advance(Duration.ofSeconds(1));
        assertThat(cores.countCertain(last)).isEqualTo(QUERIES);
    }

    @Test
    void aMoveThatIsNotInTheTableIsRefused() {
        assertThatIllegalStateException().isThrownBy(() -> Phase.READING.to(Phase.FINISHED));
    }
}
