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

/** Each result goes to two other servers, as with five replicas. Server 0 finds it. */
class ThirdCopyTest {
    private static final long TICK = 1000;

    private static final class Stores {
        final SimulatedTime time = new SimulatedTime(1, Instant.ofEpochMilli(Schedule.WALL.closeMillis(TICK)));
        final SteppedNetwork network;
        final List<ResultStore> stores;
        int copies = 2;

        Stores(int servers) {
            this("-".repeat(servers));
        }

        /** One letter for each server's zone, or a dash for none. */
        Stores(String zones) {
            network = new SteppedNetwork(
                    time, zones.length(), id -> zones.substring(id, id + 1).replace("-", ""));
            stores = network.ends.stream()
                    .map(end -> new ResultStore(time, end, end, ResultSpace.HEAP_ONLY, () -> copies))
                    .toList();
        }

        void search() {
            search(0);
        }

        void search(int... regions) {
            var found = new Result(7, TICK, Status.EXACT, 0, new long[] {1}, new long[] {10}, new int[] {0});
            stores.getFirst().add(new RegionView(TICK, 0, RegionMap.even(1, regions)), List.of(found), true, true);
        }

        /** Returns in the millisecond in which the result is final. */
        Status collect() {
            return collect(7);
        }

        Status collect(long query) {
            SteppedNetwork.End end = network.ends.reversed().stream()
                    .filter(one -> one.isUp(one.self()))
                    .findFirst()
                    .orElseThrow();
            return fetch(end, query)
                    .pack(new int[] {0}, 0, List.of())
                    .decoded()
                    .results()
                    .getFirst()
                    .status();
        }

        boolean isFinalAt(int gateway) {
            return fetch(network.ends.get(gateway), 7).areFinal(new int[] {0});
        }

        private TickResults fetch(SteppedNetwork.End end, long query) {
            var wanted = new WantedQueries(1);
            wanted.add(query);
            var results = new TickResults(TICK, wanted);
            new ResultCollector(
                            time.newLoop("streams"),
                            Schedule.WALL,
                            end,
                            end,
                            () -> -1,
                            _ -> {},
                            _ -> List.of(
                                    IntStream.range(0, stores.size()).boxed().toList()),
                            () -> copies)
                    .collect(List.of(results), () -> {});
            int[] places = {0};
            for (int millis = 0; millis < 5_000 && !results.areFinal(places); millis++) {
                time.advance(Duration.ofMillis(1));
            }
            return results;
        }
    }

    @Test
    void aResultThatWasDeliveredOutlivesAnyTwoServersAlsoIfItsFirstCopyWasLost() {
        for (int silent = 1; silent < 4; silent++) {
            for (int first = 0; first < 5; first++) {
                for (int second = 0; second < first; second++) {
                    var cluster = new Stores(5);
                    cluster.network.silent.add(silent);
                    cluster.search();
                    assertThat(cluster.collect()).isEqualTo(Status.EXACT);

                    cluster.network.silent.clear();
                    cluster.network.down.addAll(List.of(first, second));
                    assertThat(cluster.collect())
                            .as("%d, then %d and %d", silent, first, second)
                            .isEqualTo(Status.EXACT);
                }
            }
        }
    }

    @Test
    void aResultThatWasDeliveredFromItsOnlyCopyOutlivesThatCopy() {
        for (int receiver = 1; receiver < 4; receiver++) {
            var cluster = new Stores(5);
            IntStream.range(1, 5).forEach(cluster.network.silent::add);
            cluster.network.silent.remove(receiver);
            cluster.search();
            cluster.time.advance(Duration.ofMillis(200));
            cluster.network.down.add(0);
            cluster.network.silent.clear();
            assertThat(cluster.collect()).isEqualTo(Status.EXACT);

            cluster.network.down.add(receiver);
            assertThat(cluster.collect()).as("without %d", receiver).isEqualTo(Status.EXACT);
        }
    }

    /** The pair keeps its majority for a second after it has begun to suspect the others. */
    @ParameterizedTest
    @ValueSource(strings = {"-----", "aabbc"})
    void twoServersThatAreCutOffTogetherDeliverNothingThatOnlyTheyHave(String zones) {
        var cluster = new Stores(zones);
        cluster.network.stalled.addAll(List.of(1, 2, 3));
        cluster.search();
        cluster.time.advance(Duration.ofMillis(500));

        assertThat(cluster.isFinalAt(4)).isFalse();
    }

    @Test
    void withAZoneAwayTheThirdCopyStaysInTheFindersZone() {
        var cluster = new Stores("aabbc");
        cluster.network.silent.addAll(List.of(2, 3));
        cluster.search();
        cluster.time.advance(Duration.ofMillis(400));
        cluster.network.down.addAll(List.of(2, 3));
        assertThat(cluster.collect()).isEqualTo(Status.EXACT);

        cluster.network.silent.clear();
        cluster.network.down.clear();
        cluster.network.down.addAll(List.of(0, 4));
        assertThat(cluster.collect()).isEqualTo(Status.EXACT);
    }

    /** Its own gateway may have been one of the two. */
    @Test
    void aSubscriberThatResumesDuringATickWaitsForNoResultThatOnlyTwoSilentServersCouldHave() {
        var cluster = new Stores(5);
        cluster.network.stalled.addAll(List.of(1, 2));
        cluster.search(0, 1, 2);
        cluster.time.advance(Duration.ofMillis(300));

        assertThat(cluster.collect(8)).isEqualTo(Status.INCOMPLETE);
        assertThat(cluster.time.wall().millis()).isLessThan(Schedule.WALL.deadlineMillis(TICK));
    }

    @Test
    void itIsSentTwiceAndNoMore() {
        var cluster = new Stores(5);
        cluster.search();
        cluster.time.advance(Duration.ofSeconds(10));

        assertThat(cluster.network.calls).containsEntry(Topic.RESULT_COPY, 2);
    }

    @Test
    void aHolderThatWasToldOfTheOtherCopyServesItsOwnAsItIs() {
        var cluster = new Stores(5);
        cluster.search();
        cluster.time.advance(Duration.ofMillis(200));
        cluster.network.silent.add(0);

        assertThat(cluster.collect()).isEqualTo(Status.EXACT);
        assertThat(cluster.network.calls).containsEntry(Topic.RESULT_COPY, 2);
    }

    @Test
    void earlierResultsGetTheirThirdCopyWhenTheReplicasRise() {
        for (int other = 1; other < 5; other++) {
            var cluster = new Stores(5);
            cluster.copies = 1;
            cluster.time.advance(Duration.ofSeconds(1));
            cluster.search();
            cluster.time.advance(Duration.ofSeconds(1));
            assertThat(cluster.network.calls).containsEntry(Topic.RESULT_COPY, 1);

            cluster.copies = 2;
            cluster.time.advance(Duration.ofSeconds(1));
            cluster.network.down.addAll(List.of(0, other));
            assertThat(cluster.collect()).as("without %d", other).isEqualTo(Status.EXACT);
        }
    }

    @Test
    void lostCopiesAreMadeAgainSoThatTwoMoreServersMayBeLost() {
        for (int lost = 0; lost < 9 * 9 * 9 * 9; lost += 7) {
            var cluster = new Stores(9);
            cluster.search();
            for (int pair : new int[] {lost / 81, lost % 81}) {
                cluster.time.advance(Duration.ofSeconds(1));
                IntStream.of(pair / 9, pair % 9).forEach(cluster.network.down::add);
            }
            assertThat(cluster.collect()).as("without %s", cluster.network.down).isEqualTo(Status.EXACT);
        }
    }
}
