package io.tailwatch.region.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 0 of five asks for a result that only servers 3 and 4 have, and its links come back one by one. */
class HealingCutTest {
    private static final Schedule WALL = Schedule.WALL;
    private static final long TICK = 1000;

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochSecond(TICK));
    private final SteppedNetwork network = new SteppedNetwork(time, 5);

    /** Requests to these fail. */
    private final Set<Integer> cut = new HashSet<>();

    private final Set<Integer> lostToItAlone = new HashSet<>();
    private final List<ResultStore> stores;
    private final ResultCollector collector;

    HealingCutTest() {
        stores = network.ends.stream()
                .map(end -> new ResultStore(time, end, end, ResultSpace.HEAP_ONLY))
                .toList();
        Object view = Proxy.newProxyInstance(
                Peers.class.getClassLoader(), new Class<?>[] {Peers.class, Liveness.class}, (_, method, arguments) -> {
                    boolean isCut = method.getName().equals("callRepeatable") && cut.contains(arguments[0]);
                    boolean isLost = method.getName().equals("verdict") && lostToItAlone.contains(arguments[0]);
                    return isCut
                            ? CompletableFuture.failedFuture(new IllegalStateException("cut"))
                            : isLost ? Liveness.Verdict.LOST : method.invoke(network.ends.getFirst(), arguments);
                });
        collector =
                new ResultCollector(time.newLoop("streams"), WALL, (Peers) view, (Liveness) view, () -> -1, _ -> {});
        advanceTo(0);
        var found = new Result(7, TICK, Status.EXACT, 0, new long[] {1}, new long[] {10}, new int[] {0});
        stores.get(3).add(new RegionView(TICK, 0, RegionMap.even(1, new int[] {3})), List.of(found), true, true);
    }

    @ParameterizedTest
    @CsvSource({"300, 650, 500", "780, 270, 500", "780, 700, 900", "5000, 1500, 900"})
    void theLastLinksAreAwaitedHoweverLongTheFirstTook(int resumedAfterClose, int firstBack, int lastBack) {
        advanceTo(resumedAfterClose);
        cut.addAll(List.of(1, 2, 3, 4));
        TickResults resumed = collect();
        time.advance(Duration.ofMillis(firstBack));
        cut.removeAll(List.of(1, 2));
        time.advance(Duration.ofMillis(lastBack));
        cut.clear();
        time.advance(Duration.ofMillis(50));
        assertThat(statusOf(resumed)).isEqualTo(Status.EXACT);
    }

    @Test
    void serversThatTheOthersStillHearAreNotTakenForLost() {
        advanceTo(5000);
        cut.addAll(List.of(3, 4));
        lostToItAlone.addAll(cut);
        TickResults resumed = collect();
        time.advance(Duration.ofMillis(900));
        cut.clear();
        lostToItAlone.clear();
        time.advance(Duration.ofMillis(50));
        assertThat(statusOf(resumed)).isEqualTo(Status.EXACT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatWasLostWithItsServersIsIncompleteAtOnceOrAfterAWhile(boolean allKnow) {
        advanceTo(5000);
        (allKnow ? network.down : cut).addAll(List.of(3, 4));
        TickResults resumed = collect();
        time.advance(Duration.ofMillis(allKnow ? 10 : 2100));
        assertThat(statusOf(resumed)).isEqualTo(Status.INCOMPLETE);
    }

    @Test
    void aResumeOutwaitsAShortStallOfBothHolders() {
        advanceTo(5000);
        network.stalled.addAll(List.of(3, 4));
        TickResults resumed = collect();
        time.advance(Duration.ofMillis(650));
        network.stalled.clear();
        time.advance(Duration.ofMillis(100));

        assertThat(statusOf(resumed)).isEqualTo(Status.EXACT);
    }

    @ParameterizedTest
    @CsvSource({"2, true, EXACT", "4, false, INCOMPLETE"})
    void aTickThatWasSearchedIsPutOffForSomeSecondsOfAStall(int tries, boolean theyReturn, Status expected) {
        stores.get(1).add(new RegionView(TICK, 0, RegionMap.even(2, new int[] {1, 3})), List.of(), true, true);
        advanceTo(5000);
        network.stalled.addAll(List.of(3, 4));
        for (int i = 0; i < tries; i++) {
            TickResults resumed = collect();
            time.advance(Duration.ofMillis(740));
            assertThat(resumed.isPutOff()).isTrue();
            assertThat(resumed.areFinal(new int[] {0})).isFalse();
        }

        network.stalled.removeIf(_ -> theyReturn);
        TickResults resumed = collect();
        time.advance(Duration.ofMillis(200));
        assertThat(statusOf(resumed)).isEqualTo(expected);
    }

    @Test
    void holdersThatWereCutOffJustBeforeTheCloseAreAwaitedToo() {
        stores.get(1).add(new RegionView(TICK + 1, 0, RegionMap.even(2, new int[] {1, 3})), List.of(), true, true);
        advanceTo(WALL.tickMillis() - 300);
        network.stalled.addAll(List.of(3, 4));
        network.stalled.forEach(network.ends.getFirst()::awayMillis);
        advanceTo(WALL.tickMillis() + 900);
        TickResults resumed = collect(TICK + 1);

        time.advance(Duration.ofMillis(740));

        assertThat(resumed.isPutOff()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/results/resume-in-a-short-stall.md", withExceptions = AssertionError.class)
    void andForALongerOne() {
        stores.get(1).add(new RegionView(TICK, 0, RegionMap.even(2, new int[] {1, 3})), List.of(), true, true);
        advanceTo(5000);
        network.stalled.addAll(List.of(3, 4));
        for (int i = 0; i < 6; i++) {
            TickResults resumed = collect();
            time.advance(Duration.ofMillis(740));
            assertThat(resumed.areFinal(new int[] {0})).isFalse();
        }
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/results/result-lost-with-its-holders.md",
            withExceptions = AssertionError.class)
    void aResultOutlivesAllItsHolders() {
        assertThat(statusAfter(collect())).isEqualTo(Status.EXACT);
        advanceTo(5000);
        network.down.addAll(List.of(3, 4));

        assertThat(statusAfter(collect())).isEqualTo(Status.EXACT);
    }

    private Status statusAfter(TickResults results) {
        time.advance(Duration.ofSeconds(3));
        return statusOf(results);
    }

    @Test
    void anEventThatWasAwaitedFromItsCloseStillLeavesAtItsCutoff() {
        cut.addAll(List.of(3, 4));
        TickResults live = collect();
        advanceTo(WALL.cutoffMillis(TICK) - WALL.closeMillis(TICK));
        assertThat(statusOf(live)).isEqualTo(Status.INCOMPLETE);
    }

    @Test
    void itSaysWhenMostServersHaveLongGivenNoAnswer() {
        cut.addAll(List.of(1, 2, 3, 4));
        collect();
        advanceTo(4000);
        assertThat(collector.isUnanswered()).isFalse();
        advanceTo(6000);
        assertThat(collector.isUnanswered()).isTrue();
        cut.clear();
        advanceTo(6100);
        assertThat(collector.isUnanswered()).isFalse();
    }

    private void advanceTo(long millisAfterClose) {
        time.advance(Duration.ofMillis(
                WALL.closeMillis(TICK) + millisAfterClose - time.wall().millis()));
    }

    private TickResults collect() {
        return collect(TICK);
    }

    private TickResults collect(long tick) {
        var wanted = new WantedQueries(1);
        wanted.add(7);
        var results = new TickResults(tick, wanted);
        collector.collect(List.of(results), () -> {});
        return results;
    }

    private static Status statusOf(TickResults results) {
        int[] places = {0};
        assertThat(results.areFinal(places)).isTrue();
        return results.pack(places, 0, List.of()).decoded().results().getFirst().status();
    }
}
