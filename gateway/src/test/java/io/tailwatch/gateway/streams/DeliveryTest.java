package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.MAP;
import static io.tailwatch.gateway.streams.SteppedGateway.REGIONS;
import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.transport.Drain;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryTest {
    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);

    /** One query in each region, in the feed "a". */
    private void begin(int pastTicks) {
        gateway.add("a", 2, LongStream.range(0, REGIONS));
        gateway.begin(pastTicks);
    }

    @Test
    void aHealthyTickTakesOneRequestForEachRegionHoweverManyStreams() {
        gateway.add("b", 1, LongStream.range(10, 500));
        begin(1);
        List<Client> singles = LongStream.range(10, 500)
                .mapToObj(id -> gateway.single(id, START + 1))
                .toList();
        Client feed = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 5);
        assertThat(gateway.requests).isEqualTo(5 * REGIONS);
        assertThat(singles).allMatch(client -> client.statuses().equals("eeeee"));
        assertThat(feed.statuses()).isEqualTo("eee eee eee eee eee");
    }

    @Test
    void anEventWithoutQueriesWaitsWhileTheClockMayBeAhead() {
        begin(1);
        Client feed = gateway.feed("empty", START + 1);
        gateway.mayBeAhead = true;
        gateway.tick(START + 1, 0, 1, 2);
        assertThat(feed.events).isEmpty();
        gateway.mayBeAhead = false;
        gateway.pass(100);
        assertThat(feed.ticks()).containsExactly(START + 1);
    }

    @Test
    void aLongListIsNotSentAgainInEachTick() {
        gateway.add("b", 1, LongStream.range(0, 3000).map(i -> REGIONS * i));
        gateway.add("b", 1, LongStream.of(1, 2));
        gateway.add("other", 1, LongStream.of(4, 5));
        gateway.begin(1);
        Client feed = gateway.feed("b", START + 1);
        gateway.run(START + 1, START + 1);
        long toEveryRegion = gateway.requestBytes;
        gateway.run(START + 2, START + 2);
        assertThat(gateway.requestBytes - toEveryRegion).isLessThan(toEveryRegion / 2);
        assertThat(feed.statuses()).isEqualTo("e".repeat(3002) + " " + "e".repeat(3002));
    }

    @Test
    void aSlowRegionHoldsUpOnlyItsOwnQueriesAndThoseOnlyUntilTheCutoff() {
        begin(1);
        Client elsewhere = gateway.single(0, START + 1);
        Client feed = gateway.feed("a", START + 1);
        for (long tick = START + 1; tick <= START + 4; tick++) {
            gateway.tick(tick, 0, 1);
            var _ = gateway.stores.get(2).begin(new RegionView(tick, 0, MAP), 1, true, 0, false);
        }
        gateway.run(START + 5, START + 5);
        assertThat(elsewhere.statuses()).isEqualTo("eeeee");
        assertThat(elsewhere.receivedMillis.getFirst()).isLessThan(WALL.closeMillis(START + 1) + 30);
        assertThat(feed.statuses()).isEqualTo("eei eei eei eei eee");
        for (int i = 0; i < 4; i++) {
            assertThat(feed.receivedMillis.get(i) - WALL.cutoffMillis(START + 1 + i))
                    .isBetween(-20L, 20L);
        }
    }

    @Test
    void anEventWaitsOnlyForSearchesThatAreUnderWay() {
        begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.tick(START + 1, 0);
        var _ = gateway.stores.get(1).begin(new RegionView(START + 1, 0, MAP), 1, true, 0, false);
        gateway.pass(WALL.searchMillis());
        assertThat(feed.events).isEmpty();
        gateway.publish(START + 1, 1);
        gateway.pass(15);
        assertThat(feed.statuses()).isEqualTo("eei");
    }

    @Test
    void whateverASubscriberGotSurvivesTheLossOfItsOriginAtAnyMoment() {
        Set<String> outcomes = new HashSet<>();
        for (int diesAfter = 0; diesAfter < 30; diesAfter++) {
            var slow = new SteppedGateway(ResultSpace.HEAP_ONLY);
            slow.add("a", 2, LongStream.range(0, REGIONS));
            slow.begin(1);
            slow.copyMillis = 10;
            Client live = slow.single(1, START + 1);
            slow.tick(START + 1, 0, 2);
            slow.publish(START + 1, 1);
            slow.pass(diesAfter);
            slow.restart(1000, 1);
            Client resumed = slow.single(1, START + 1);
            slow.pass(10);
            outcomes.add(live.statuses() + resumed.statuses());
        }
        assertThat(outcomes).containsExactlyInAnyOrder("ii", "el");
    }

    @Test
    void aLargeSearchIsCopiedInPartsAndOnlyAllOfThemProveThatARiderIsAbsent() {
        gateway.add("b", 100, LongStream.range(10, 1510));
        begin(2);
        gateway.restart(0, 1);
        Client afterOneLoss = gateway.feed("b", START - 1);
        gateway.pass(5);
        assertThat(afterOneLoss.statuses()).isEqualTo("l".repeat(1500));

        gateway.tick(START + 1, 0, 1, 2);
        gateway.restart(1100, 1, 2);
        Client afterTwo = gateway.feed("b", START + 1);
        gateway.pass(5);
        assertThat(afterTwo.statuses()).matches("[li]{1500}").matches("(l*i){450,550}l*");
    }

    @Test
    void queriesWhoseKeysCollideGetTheirOwnResults() {
        Map<Integer, Long> byKey = new HashMap<>();
        long id = 0;
        while (byKey.putIfAbsent((int) HashCommon.murmurHash3(id += REGIONS) & Integer.MAX_VALUE, id) == null) {}
        long other = byKey.get((int) HashCommon.murmurHash3(id) & Integer.MAX_VALUE);
        gateway.add("a", 2, LongStream.of(other, id));
        gateway.begin(1);
        Client single = gateway.single(id, START);
        gateway.pass(5);
        Client feed = gateway.feed("a", START);
        gateway.pass(5);
        assertThat(single.events.getFirst().results()).map(Result::query).containsExactly(id);
        assertThat(feed.events.getFirst().results()).map(Result::query).containsExactly(other, id);
        assertThat(single.statuses() + feed.statuses()).isEqualTo("eee");
    }

    @Test
    void aSilentTwinDelaysAResultOnlyBriefly() {
        begin(1);
        Client client = gateway.single(1, START + 1);
        gateway.silent.add(2);
        gateway.tick(START + 1, 0, 1);
        gateway.pass(35);
        assertThat(client.statuses()).isEqualTo("e");
    }

    @Test
    void aResultWhoseOriginFellSilentComesFromItsTwinOnTime() {
        begin(1);
        Client client = gateway.single(1, START + 1);
        gateway.replyMillis = 30;
        gateway.tick(START + 1, 0, 1, 2);
        gateway.silent.add(1);
        gateway.pass(900);
        assertThat(client.statuses()).isEqualTo("e");
    }

    @Test
    void aTickThatIsSearchedAgainAfterALossIsStillOnTime() {
        begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.pass(400);
        gateway.down.add(2);
        gateway.pass(40);
        gateway.stores
                .get(1)
                .add(new RegionView(START + 1, 0, MAP.renumbered(2)), gateway.results(2, START + 1), true, true);
        gateway.pass(5);
        assertThat(feed.statuses()).isEqualTo("eee");
    }

    @Test
    void onlyAllTheRegionsOfOneMapProveThatARiderIsAbsent() {
        begin(1);
        Client client = gateway.single(2, START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.stores.get(2).add(new RegionView(START + 1, 0, MAP), List.of(), true, true);
        gateway.tick(START + 2, 0, 1);
        gateway.stores.get(2).add(new RegionView(START + 2, 0, MAP.renumbered(2)), List.of(), true, true);
        gateway.pass(1000);
        assertThat(client.statuses()).isEqualTo("ni");
    }

    @Test
    void regionsThatSearchedUnderDifferentEpochsProveNothing() {
        begin(1);
        Client client = gateway.single(2, START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.stores.get(2).add(new RegionView(START + 1, 1, MAP), List.of(), true, true);
        gateway.pass(1000);
        assertThat(client.statuses()).isEqualTo("i");
    }

    @Test
    void latenessIsJudgedWhenTheSinkWrites() {
        begin(1);
        Client prompt = gateway.single(0, START + 1);
        Client slow = gateway.single(0, START + 1);
        slow.delayMillis = 990;
        gateway.tick(START + 1, 0, 1, 2);
        gateway.pass(975);
        assertThat(prompt.statuses()).isEqualTo("e");
        assertThat(slow.statuses()).isEqualTo("l");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aResumeGetsAllThatWasComputedThoughAServerHasJustFallenSilent(int server) {
        begin(70);
        gateway.silent.add(server);
        Client resumed = gateway.feed("a", START - Schedule.RESUMABLE_TICKS);
        gateway.pass(20);
        assertThat(resumed.statuses()).startsWith("lll ".repeat(59) + "lll");
    }

    @ParameterizedTest
    @ValueSource(ints = {1000, 0})
    void serversThatRestartOneAfterAnotherLoseNothing(int downMillis) {
        begin(40);
        gateway.pass(200);
        for (int server : List.of(1, 2, 0, 1)) {
            gateway.restart(downMillis, server);
            gateway.pass(4000);
        }
        Client resumed = gateway.feed("a", START - 39);
        gateway.pass(20);
        assertThat(resumed.statuses()).startsWith("lll ".repeat(40));
    }

    @Test
    void aServerThatHasJustRestartedWaitsForThoseThatItHasNotMetYet() {
        begin(2);
        gateway.unmet.add(1);
        gateway.restart(0, 0);
        Client resumed = gateway.feed("a", START - 1);
        gateway.pass(50);
        gateway.unmet.clear();
        gateway.pass(50);
        assertThat(resumed.statuses()).startsWith("lll");
    }

    @Test
    void whatNoStoreHasIsIncompleteAtOnceAndIsNotComputedAgain() {
        begin(5);
        gateway.restart(1100, 1, 2);
        Client resumed = gateway.feed("a", START - 2);
        gateway.pass(20);
        assertThat(resumed.statuses()).isEqualTo("lil lil lil");
        gateway.run(START + 2, START + 2);
        assertThat(resumed.statuses()).isEqualTo("lil lil lil iii eee");
        assertThat(gateway.rewound).isEmpty();
    }

    @Test
    void oneSilentServerIsNotAwaitedThoughItIsNotFoundDown() {
        Client resumed = resumeAtATickThatOneRegionMissed(2);
        gateway.pass(290);
        assertThat(resumed.statuses()).startsWith("lli");
    }

    @Test
    void aServerThatIsCutOffEndsAResumeAndCallsNothingIncomplete() {
        Client resumed = resumeAtATickThatOneRegionMissed(1, 2);
        gateway.pass(1000);
        assertThat(resumed.events).isEmpty();
        gateway.down.addAll(List.of(1, 2));
        gateway.pass(700);
        assertThat(resumed.events).isEmpty();
        assertEndsAsItsLeaseDoes(resumed);
    }

    @Test
    void aServerThatHasJustBeenCutOffCallsNoLiveResultIncomplete() {
        begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.silent.addAll(List.of(1, 2));
        gateway.pass(350);
        gateway.down.addAll(List.of(1, 2));
        gateway.pass(650);
        assertEndsAsItsLeaseDoes(feed);
    }

    @Test
    void norOneThatItsOwnRegionGaveUpForWantOfTheOthers() {
        begin(1);
        Client client = gateway.single(0, START + 1);
        gateway.tick(START + 1, 1, 2);
        gateway.silent.addAll(List.of(1, 2));
        gateway.pass(700);
        gateway.stores
                .get(0)
                .add(new RegionView(START + 1, 0, MAP), List.of(Result.incomplete(0, START + 1)), true, true);
        gateway.pass(300);
        assertEndsAsItsLeaseDoes(client);
    }

    @Test
    void whileMostServersAnswerOnlyHeartbeatsAResumeWaitsForThem() {
        begin(1);
        gateway.run(START + 1, START + 2);
        gateway.silent.addAll(List.of(1, 2));
        Client resumed = gateway.feed("a", START + 1);
        gateway.pass(5000);
        assertThat(resumed.events).isEmpty();
        gateway.silent.clear();
        gateway.pass(1100);
        assertThat(resumed.statuses()).startsWith("lll lll");
    }

    @Test
    void aServerThatStandsStillEndsEachStreamOnceItHasHadAllThatThereIs() {
        begin(3);
        Client live = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 1);
        Client resumed = gateway.feed("a", START - 1);
        gateway.streams.standStillAfter(START + 1);
        gateway.pass(200);
        assertThat(resumed.ticks()).containsExactly(START - 1, START, START + 1);
        assertThat(List.of(live, resumed)).allMatch(client -> client.ended && !client.aborted);
    }

    private void assertEndsAsItsLeaseDoes(Client client) {
        assertThat(client.ended).isFalse();
        gateway.cluster.majority = false;
        gateway.pass(100);
        assertThat(client.ended).isTrue();
        gateway.pass(2000);
        assertThat(client.events).isEmpty();
    }

    private Client resumeAtATickThatOneRegionMissed(Integer... silent) {
        begin(1);
        gateway.tick(START + 1, 0, 1);
        gateway.run(START + 2, START + 2);
        gateway.silent.addAll(List.of(silent));
        return gateway.feed("a", START + 1);
    }

    @Test
    void onTheManualClockALostResultIsAwaitedAndAskedForOnceItsTickIsPublished() {
        var manual = new SteppedGateway(Schedule.MANUAL, ResultSpace.HEAP_ONLY);
        manual.add("a", 2, LongStream.range(0, REGIONS));
        manual.begin(3);
        manual.restart(200, 1, 2);
        Client resumed = manual.feed("a", START);
        manual.pass(5000);
        assertThat(manual.rewound).isEmpty();
        manual.published = START;
        manual.pass(100_000);
        assertThat(resumed.events).isEmpty();
        assertThat(manual.rewound).containsExactly(START);
        manual.publish(START, 1);
        manual.pass(300);
        assertThat(resumed.statuses()).isEqualTo("eee");
    }

    @Test
    void aServerThatStoodStillEndsItsStreamsThoughItHasAMajorityAgain() {
        begin(1);
        Client client = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 1);
        gateway.pausedNanos = Duration.ofSeconds(1).toNanos();
        gateway.pass(100);
        assertThat(client.ended).isFalse();
        gateway.pausedNanos += Duration.ofSeconds(2).toNanos();
        gateway.pass(100);
        assertThat(client.ended).isTrue();
    }

    @Test
    void aStreamThatFellBehindDoesNotWaitForItsTicksToBeComputedAgain() {
        begin(1);
        Client client = gateway.single(2, START + 1);
        client.delayMillis = 4500;
        gateway.run(START + 1, START + 1);
        client.delayMillis = 0;
        for (long tick = START + 2; tick <= START + 4; tick++) {
            gateway.tick(tick, 0, 1);
        }
        gateway.run(START + 5, START + 7);
        assertThat(client.statuses()).isEqualTo("liiieee");
    }

    @Test
    void aResumePrefersAnySearchsResultToOneThatWasGivenUp() {
        begin(1);
        giveUp(START + 1, START + 1);
        gateway.stores
                .get(0)
                .add(new RegionView(START + 1, 0, MAP.renumbered(2)), gateway.results(2, START + 1), true, true);
        gateway.run(START + 2, START + 2);
        Client resumed = gateway.single(2, START + 1);
        gateway.pass(30);
        assertThat(resumed.statuses()).isEqualTo("le");
    }

    @Test
    void underLastingOverloadLiveStreamsStayOnTimeAndAResumeIsAtThePresentAtOnce() {
        begin(1);
        Client steady = gateway.feed("a", START + 1);
        giveUp(START + 1, START + 12);
        Client resumed = gateway.feed("a", START + 10);
        gateway.pass(30);
        assertThat(steady.statuses()).isEqualTo("eei ".repeat(12).strip());
        assertThat(resumed.statuses()).isEqualTo("lli lli eei");
    }

    private void giveUp(long from, long to) {
        for (long tick = from; tick <= to; tick++) {
            gateway.tick(tick, 0, 1);
            gateway.stores.get(2).add(new RegionView(tick, 0, MAP), List.of(Result.incomplete(2, tick)), true, true);
            gateway.pass(5);
        }
    }

    @Test
    void manyResumesShareSmallBatchesAndTheNearestGoesFirst() {
        gateway.add("b", 10, LongStream.range(10, 3010));
        begin(60);
        List<Client> crowd = LongStream.range(10, 3010)
                .mapToObj(id -> gateway.single(id, START - 58))
                .toList();
        crowd.forEach(client -> client.delayMillis = 100);
        Client live = gateway.feed("a", START + 1);
        gateway.pass(99);
        assertThat(crowd.stream().filter(client -> client.writes > 0).count()).isBetween(8 * 50L, 8 * 100L);
        Client near = gateway.feed("a", START - 1);
        gateway.pass(30);
        assertThat(near.statuses()).isEqualTo("lll eee");

        gateway.run(START + 1, START + 20);
        gateway.pass(100);
        assertThat(live.statuses()).isEqualTo("eee ".repeat(20).strip());
        assertThat(crowd).allSatisfy(client -> {
            assertThat(client.ticks())
                    .isEqualTo(LongStream.rangeClosed(START - 58, START + 20)
                            .boxed()
                            .toList());
            assertThat(client.statuses()).matches("l+e+");
        });
    }

    @ParameterizedTest
    @CsvSource({"1, 45", "200, 3"})
    void steadyReconnectsStarveNoOlderResume(long writeMillis, int mostMissed) {
        gateway.add("b", 10, LongStream.range(10, 1010));
        begin(60);
        List<Client> older = List.of();
        for (int i = 0; i < 1500; i++) {
            gateway.single(10 + i % 1000, START - 1 - i % mostMissed).delayMillis = writeMillis;
            gateway.pass(2);
            if (i == 100) {
                older = List.of(gateway.single(0, START - 50), gateway.feed("b", START - 55));
            }
        }
        assertThat(older).allSatisfy(client -> assertThat(client.ticks()).contains(START - 1));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 700})
    void aCrowdOfResumesMakesNoLiveStreamStale(long searchMillis) {
        var small = new SteppedGateway(new ResultSpace(1 << 30, Scratch.NONE, _ -> 0));
        small.add("b", 100, LongStream.range(0, 3000));
        small.begin(40);
        Client live = small.single(2, START + 1);
        List<Client> crowd = LongStream.range(0, 3000)
                .mapToObj(id -> small.single(id, START - 39))
                .toList();
        small.pass(0);
        for (long tick = START + 1; tick <= START + 6; tick++) {
            small.tick(tick, 0, 1);
            small.pass(searchMillis);
            small.publish(tick, 2);
            crowd.forEach(client -> client.events.clear());
        }
        small.pass(705 - searchMillis);
        assertThat(live.statuses()).isEqualTo("eeeeee");
        assertThat(crowd).allMatch(client -> client.writes > 0);
    }

    @Test
    void streamsThatAreFarBehindGetHalfACoreAtMost() {
        var worker = new PastWorker(gateway.platform, gateway.time.newLoop("streams"));
        AtomicInteger done = new AtomicInteger();
        for (int job = 0; job < 100; job++) {
            worker.execute(() -> {
                gateway.pausedNanos += Duration.ofMillis(10).toNanos();
                gateway.cpuNanos += Duration.ofMillis(10).toNanos();
                done.incrementAndGet();
            });
        }
        gateway.pass(495);
        assertThat(done).hasValue(50);
    }

    @Test
    void aLongWaitForACoreSparesStreamsThatAreFarBehindTheirNextRests() {
        var worker = new PastWorker(gateway.platform, gateway.time.newLoop("streams"));
        AtomicInteger done = new AtomicInteger();
        for (int job = 0; job < 100; job++) {
            worker.execute(() -> {
                gateway.pausedNanos += Duration.ofMillis(done.getAndIncrement() == 0 ? 105 : 10)
                        .toNanos();
                gateway.cpuNanos += Duration.ofMillis(10).toNanos();
            });
        }
        gateway.pass(1);
        assertThat(done).hasValue(10);
    }

    @Test
    void streamsThatAreFarBehindDoNotRestAfterWaitingForACore() {
        var worker = new PastWorker(gateway.platform, gateway.time.newLoop("streams"));
        AtomicInteger done = new AtomicInteger();
        for (int job = 0; job < 100; job++) {
            worker.execute(() -> {
                gateway.pausedNanos += Duration.ofMillis(10).toNanos();
                gateway.cpuNanos += Duration.ofMillis(1).toNanos();
                done.incrementAndGet();
            });
        }
        gateway.pass(1);
        assertThat(done).hasValue(100);
    }

    @ParameterizedTest
    @CsvSource({"30,20000", "400,1000"})
    void ticksThatNobodyComputedAreAskedForOnceAndTheStreamIsSoonAtThePresent(int ticks, int queries) {
        gateway.add("b", 1, LongStream.range(0, queries));
        gateway.begin(1);
        gateway.replyMillis = 150;
        gateway.run(START + ticks, START + ticks);
        Client feed = gateway.feed("b", START + 1);
        gateway.pass(850);
        assertThat(feed.ticks())
                .isEqualTo(
                        LongStream.rangeClosed(START + 1, START + ticks).boxed().toList());
        assertThat(feed.statuses().substring(0, (ticks - 1) * (queries + 1))).doesNotContain("l", "e", "n");
        assertThat(feed.events.getLast().results()).allMatch(result -> result.status() == Status.EXACT);
        assertThat(gateway.requests).isLessThanOrEqualTo(3 * REGIONS);
    }

    @Test
    void aFeedThatIsSlowToLookUpIsSoonAtThePresentAndEachTickHasItsOwnQueries() {
        begin(1);
        gateway.cluster.book.addNow(List.of(new Query(7, 7, 1, "a", List.of(), START + 20, START + 22)));
        gateway.run(START + 160, START + 160);
        gateway.cluster.book.onFeedLookup =
                () -> gateway.pausedNanos += Duration.ofMillis(6).toNanos();
        Client feed = gateway.feed("a", START + 1);
        gateway.pass(500);
        assertThat(feed.ticks())
                .isEqualTo(
                        LongStream.rangeClosed(START + 1, START + 160).boxed().toList());
        assertThat(feed.events)
                .filteredOn(event -> event.results().size() != REGIONS)
                .map(event -> event.tick() - START)
                .containsExactly(20L, 21L, 22L);
    }

    @Test
    void resultsBetweenTwoOutagesAreNotPassedOver() {
        gateway.add("b", 1, LongStream.range(0, 10_000));
        gateway.begin(1);
        gateway.tick(START + 4, 1);
        gateway.run(START + 8, START + 8);
        Client feed = gateway.feed("b", START + 1);
        gateway.pass(300);
        assertThat(feed.events)
                .map(event -> event.results().get(1).status().label().substring(0, 1))
                .containsExactly("iiiliiie".split(""));
    }

    @Test
    void streamsThatAreMovedEndBetweenEventsAndAFewAtATime() {
        begin(1);
        List<Client> clients = LongStream.range(0, 600)
                .mapToObj(_ -> gateway.single(0, START + 1))
                .toList();
        clients.forEach(client -> client.delayMillis = 150);
        gateway.run(START + 1, START + 1);
        var moved = gateway.streams.moveClients();
        Client newcomer = gateway.single(0, START + 1);
        gateway.pass(250);
        assertThat(clients.stream().filter(client -> client.ended)).hasSize(250);
        gateway.pass(250);
        assertThat(moved).isDone();
        assertThat(clients).allMatch(client -> client.ended && !client.aborted && client.events.size() == 1);
        assertThat(newcomer.ended).isFalse();
    }

    @Test
    void theResultsOfAServerThatLeavesAreOnTwoOthersBeforeItStops() {
        begin(40);
        new Drain(Drain.Cause.STOPPING, Set.of()).announce(gateway.livenessOf(1));
        gateway.run(START + 1, START + 2);
        gateway.pass(1000);
        gateway.restart(0, 1, 2);
        Client resumed = gateway.feed("a", START - 39);
        gateway.pass(20);
        assertThat(resumed.statuses()).startsWith("lll ".repeat(41) + "lll");
    }

    @Test
    void aSlowTwinDelaysOneTickALittleAndTheNextNotAtAll() {
        begin(20);
        Client client = gateway.single(1, START + 1);
        gateway.slow.add(2);
        gateway.run(START + 1, START + 2);
        assertThat(client.receivedMillis.get(0) - WALL.closeMillis(START + 1)).isBetween(30L, 35L);
        assertThat(client.receivedMillis.get(1) - WALL.closeMillis(START + 2)).isBetween(20L, 25L);
    }

    @Test
    void whereEveryCopyIsSlowAPartIsSentOnceUnlessItsHolderFallsQuiet() {
        begin(1);
        long before = gateway.copyBytes;
        gateway.run(START + 1, START + 1);
        long ofATick = gateway.copyBytes - before;
        gateway.copyMillis = 100;
        gateway.run(START + 2, START + 8);
        gateway.pass(900);
        before = gateway.copyBytes;
        gateway.run(START + 9, START + 9);
        gateway.pass(900);
        assertThat(gateway.copyBytes - before).isEqualTo(ofATick);

        before = gateway.copyBytes;
        gateway.run(START + 10, START + 10);
        gateway.quiet.addAll(List.of(0, 1, 2));
        gateway.pass(120);
        assertThat(gateway.copyBytes - before).isGreaterThan(ofATick * 3 / 2);
    }

    @Test
    void whatAResumeReadsOfThePastCountsAsStaleOnlyIfItIsMissing() {
        begin(40);
        gateway.single(0, START - 100);
        gateway.pass(100);
        assertThat(gateway.streams.delivered(Status.LATE)).isZero();
        assertThat(gateway.streams.delivered(Status.INCOMPLETE)).isBetween(20L, 22L);
        assertThat(gateway.streams.delivered(Status.EXACT)).isBetween(1L, 2L);
    }

    @Test
    void aVeryLargeFeedReachesThePresent() {
        var small = new SteppedGateway(new ResultSpace(1 << 30, Scratch.NONE, _ -> 0));
        small.add("b", 100, LongStream.range(0, 20_000));
        small.begin(3);
        Client feed = small.feed("b", START - 2);
        for (long tick = START + 1; tick <= START + 4; tick++) {
            feed.events.clear();
            small.tick(tick, 0, 1, 2);
        }

        assertThat(feed.ticks()).endsWith(START + 4);
        assertThat(feed.events.getLast().results()).allMatch(result -> result.status() == Status.EXACT);
    }

    @Test
    void largeFeedsThatResumeAtDifferentTicksDoNotQueueForSlowReplies() {
        gateway.add("b", 10, LongStream.range(10, 1010));
        begin(1);
        gateway.replyMillis = 200;
        List<Client> feeds = LongStream.range(0, 5)
                .mapToObj(i -> gateway.feed("b", START - 60 + 7 * i))
                .toList();
        gateway.run(START + 1, START + 5);
        gateway.pass(500);
        assertThat(feeds).allSatisfy(feed -> assertThat(feed.ticks()).endsWith(START + 5));
    }

    @Test
    void streamsThatReadNothingGetOneWriteAndAreClosedWhenTheirMemoryIsNeeded() {
        gateway.add("b", 100, LongStream.range(10, 310));
        begin(5);
        List<Client> stalled = LongStream.range(0, 1500)
                .mapToObj(_ -> gateway.feed("b", START - 4))
                .toList();
        stalled.forEach(client -> client.reads = false);
        Client reader = gateway.feed("b", START - 4);
        for (long tick = START + 1; tick <= START + 5; tick++) {
            gateway.tick(tick, 0, 1, 2);
            assertThat(gateway.streams.unsentBytes()).isLessThan(StreamOutbox.MAX_BYTES + (1 << 20));
        }
        assertThat(reader.ticks()).hasSize(10);
        assertThat(stalled).allMatch(client -> client.writes == 1).anyMatch(client -> client.aborted);

        gateway.run(START + 6, START + 36);
        assertThat(stalled).allMatch(client -> client.aborted);
        assertThat(gateway.streams.unsentBytes()).isZero();
        assertThat(gateway.streams.openCount()).isOne();
    }
}
