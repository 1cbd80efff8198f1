package io.tailwatch.region.results;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.testkit.SimulatedTime;
import io.tailwatch.transport.Topic;
import io.tailwatch.transport.detector.SteppedNetwork;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six servers at three sites, on simulated time. Server 0 finds one result. */
class RelayedResultsTest {
    private static final long TICK = 1000;
    private static final long ROUND_TRIP_MILLIS = 70;
    private static final int[] PLACES = {0};

    private final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(Schedule.WALL.closeMillis(TICK)));
    private final SteppedNetwork network = new SteppedNetwork(time, 6, id -> "site-" + id % 3);
    private int copies = 1;
    private final List<ResultStore> stores = network.ends.stream()
            .map(end -> new ResultStore(time, end, end, ResultSpace.HEAP_ONLY, () -> copies))
            .toList();

    RelayedResultsTest() {
        network.siteRoundTripMillis = ROUND_TRIP_MILLIS;
    }

    private TickResults collectAt(int gateway) {
        SteppedNetwork.End end = network.ends.get(gateway);
        var wanted = new WantedQueries(1);
        wanted.add(7);
        var results = new TickResults(TICK, wanted);
        new ResultCollector(time.newLoop("streams"), Schedule.WALL, end, end, () -> -1, _ -> {})
                .collect(List.of(results), () -> {});
        return results;
    }

    private void search() {
        time.advance(Duration.ofMillis(200));
        var found = new Result(7, TICK, Status.EXACT, 0, new long[] {1}, new long[] {10}, new int[] {0});
        stores.getFirst().add(new RegionView(TICK, 0, RegionMap.even(1, new int[] {0})), List.of(found), true, true);
    }

    private long millisUntilExact(TickResults results) {
        long millis = 0;
        for (; millis < 5_000 && !results.areFinal(PLACES); millis++) {
            time.advance(Duration.ofMillis(1));
        }
        assertThat(results.pack(PLACES, 0, List.of()).decoded().results())
                .extracting(Result::status)
                .containsExactly(Status.EXACT);
        return millis;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 5})
    void aDistantGatewayHasItAfterHalfARoundTrip(int gateway) {
        TickResults results = collectAt(gateway);
        search();

        assertThat(millisUntilExact(results)).isBetween(ROUND_TRIP_MILLIS / 2, ROUND_TRIP_MILLIS - 1);
    }

    @Test
    void aNearOneOnlyOnceAnotherSiteIsKnownToHaveIt() {
        TickResults results = collectAt(3);
        search();

        assertThat(millisUntilExact(results)).isBetween(ROUND_TRIP_MILLIS, ROUND_TRIP_MILLIS + 10);
    }

    @Test
    void withFiveReplicasARelayAwaitsTheWordOfTheOtherCopyAndMakesNoneItself() {
        copies = 2;
        TickResults results = collectAt(1);
        search();

        assertThat(millisUntilExact(results)).isGreaterThan(ROUND_TRIP_MILLIS * 3 / 2);
        assertThat(network.calls).containsEntry(Topic.RESULT_COPY, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aRelayThatStallsIsGoneRoundBeforeTheSearchesEnd(int relay) {
        TickResults results = collectAt(5 - relay);
        network.silent.add(relay);
        search();
        time.advance(Duration.ofMillis(100));
        network.stalled.add(relay);

        assertThat(millisUntilExact(results)).isLessThan(200);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aLostSiteLeavesNothingToRepair(int site) {
        search();
        time.advance(Duration.ofSeconds(1));

        network.down.addAll(List.of(site, site + 3));
        time.advance(Duration.ofSeconds(5));

        assertThat(network.calls).containsEntry(Topic.RESULT_COPY, 2);
        IntStream.range(0, 6).filter(id -> id % 3 != site).forEach(id -> millisUntilExact(collectAt(id)));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aHolderStillRepairsOnceItIsTheLast(int otherSite) {
        search();
        time.advance(Duration.ofSeconds(1));

        network.down.addAll(List.of(0, otherSite, otherSite + 3));
        time.advance(Duration.ofSeconds(2));

        assertThat(network.calls).containsEntry(Topic.RESULT_COPY, 3);
    }
}
