package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.MAP;
import static io.tailwatch.gateway.streams.SteppedGateway.REGIONS;
import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.RegionView;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeliveryTest {
    private final SteppedGateway gateway = new SteppedGateway();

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
    void aSlowRegionHoldsUpOnlyItsOwnQueriesAndThoseOnlyUntilTheCutoff() {
        begin(1);
        Client elsewhere = gateway.single(0, START + 1);
        Client feed = gateway.feed("a", START + 1);
        for (long tick = START + 1; tick <= START + 4; tick++) {
            gateway.tick(tick, 0, 1);
        }
        gateway.run(START + 5, START + 5);
        assertThat(elsewhere.statuses()).isEqualTo("eeeee");
        assertThat(elsewhere.receivedMillis.getFirst()).isLessThan(WALL.closeMillis(START + 1) + 30);
        assertThat(feed.statuses()).isEqualTo("eei eei eei eei eee");
        for (int i = 0; i < 4; i++) {
            assertThat(feed.receivedMillis.get(i) - WALL.cutoffMillis(START + 1 + i))
                    .isBetween(-20L, 20L);
        }
        assertThat(gateway.recomputeAsked).isEmpty();
    }

    @Test
    void aBackfillDoesNotHideWhatTheLiveRunHasReady() {
        begin(1);
        Client client = gateway.single(2, START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.stores.get(2).inProgress(START + 1, () -> gateway.results(2, START + 1));
        gateway.stores.get(2).inProgress(START - 30, List::of);
        gateway.stores.get(2).inProgress(START - 29, List::of);
        gateway.pass(1000);
        assertThat(client.statuses()).isEqualTo("e");
    }

    @Test
    void aTickThatIsSearchedAgainAfterALossIsStillOnTime() {
        begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.pass(400);
        gateway.stores.get(1).add(new RegionView(START + 1, 0, MAP.renumbered(2)), gateway.results(2, START + 1), true);
        gateway.pass(5);
        assertThat(feed.statuses()).isEqualTo("eee");
    }

    @Test
    void onlyAllTheRegionsOfOneMapProveThatARiderIsAbsent() {
        begin(1);
        Client client = gateway.single(2, START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.stores.get(2).add(new RegionView(START + 1, 0, MAP), List.of(), true);
        gateway.tick(START + 2, 0, 1);
        gateway.stores.get(2).add(new RegionView(START + 2, 0, MAP.renumbered(2)), List.of(), true);
        gateway.pass(1000);
        assertThat(client.statuses()).isEqualTo("ni");
    }

    @Test
    void regionsThatSearchedUnderDifferentEpochsProveNothing() {
        begin(1);
        Client client = gateway.single(2, START + 1);
        gateway.tick(START + 1, 0, 1);
        gateway.stores.get(2).add(new RegionView(START + 1, 1, MAP), List.of(), true);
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

    @Test
    void aResumeWaitsForLostResultsThoughTheirTickAgesAndNoOtherStreamWaitsWithIt() {
        begin(70);
        gateway.lose(2);
        Client resumed = gateway.single(2, START - Schedule.RESUMABLE_TICKS);
        Client unharmed = gateway.single(1, START - Schedule.RESUMABLE_TICKS);
        Client live = gateway.single(2, START + 1);
        gateway.run(START + 1, START + 35);
        assertThat(resumed.events).isEmpty();
        assertThat(gateway.recomputeAsked).containsExactly(START - Schedule.RESUMABLE_TICKS);
        assertThat(unharmed.statuses()).isEqualTo("l".repeat(60) + "e".repeat(36));
        assertThat(live.statuses()).isEqualTo("e".repeat(35));

        LongStream.rangeClosed(START - Schedule.RESUMABLE_TICKS, START).forEach(tick -> gateway.publish(tick, 2));
        gateway.run(START + 36, START + 36);
        assertThat(resumed.statuses()).isEqualTo("l".repeat(95) + "ee");
    }

    @Test
    void aReconnectGetsTheWholeWaitThoughAnotherStreamHasLongWaitedForItsTick() {
        begin(5);
        gateway.lose(2);
        Client first = gateway.single(2, START - 2);
        gateway.run(START + 1, START + 43);
        Client second = gateway.single(2, START - 2);
        gateway.run(START + 44, START + 60);
        assertThat(first.statuses())
                .as("it waited in vain once, and then caught up")
                .matches("iiil+e+")
                .hasSize(63);
        assertThat(second.events).isEmpty();

        LongStream.rangeClosed(START - 2, START).forEach(tick -> gateway.publish(tick, 2));
        gateway.pass(500);
        assertThat(second.statuses()).isEqualTo("l".repeat(62) + "e");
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
        assertThat(gateway.recomputeAsked).isEmpty();
    }

    @Test
    void aStreamThatHasJustMovedDoesNotQueueBehindABackfillsWork() {
        begin(10);
        gateway.catchingUpDelayMillis = 5000;
        Client moved = gateway.feed("a", START - 2);
        gateway.run(START + 1, START + 1);
        assertThat(moved.statuses()).isEqualTo("lll lll eee eee");
    }

    @Test
    void aResumeHasAGivenUpQueryComputedAgain() {
        begin(1);
        giveUp(START + 1, START + 2);
        gateway.run(START + 3, START + 3);
        Client resumed = gateway.single(2, START + 2);
        gateway.pass(600);
        assertThat(gateway.recomputeAsked).containsExactly(START + 2);
        gateway.publish(START + 2, 2);
        gateway.pass(300);
        assertThat(resumed.statuses()).isEqualTo("le");
    }

    @Test
    void underLastingOverloadLiveStreamsStayOnTimeAndAResumeStillGetsRealResults() {
        begin(1);
        Client steady = gateway.feed("a", START + 1);
        giveUp(START + 1, START + 12);
        Client resumed = gateway.single(2, START + 10);
        giveUp(START + 13, START + 13);
        assertThat(steady.statuses()).isEqualTo("eei ".repeat(13).strip());
        assertThat(resumed.events).isEmpty();
        assertThat(gateway.recomputeAsked).containsExactly(START + 10);

        LongStream.rangeClosed(START + 10, START + 12).forEach(tick -> gateway.publish(tick, 2));
        gateway.pass(300);
        assertThat(resumed.statuses()).isEqualTo("llli");
    }

    private void giveUp(long from, long to) {
        for (long tick = from; tick <= to; tick++) {
            gateway.tick(tick, 0, 1);
            gateway.stores.get(2).add(new RegionView(tick, 0, MAP), List.of(Result.incomplete(2, tick)), true);
            gateway.stores.get(2).liveRunAt(tick + 1);
            gateway.pass(5);
        }
    }

    @Test
    void manyResumesShareOneSmallRoundAndTheNearestGoesFirst() {
        gateway.add("b", 10, LongStream.range(10, 3010));
        begin(60);
        List<Client> crowd = LongStream.range(10, 3010)
                .mapToObj(id -> gateway.single(id, START - 58))
                .toList();
        crowd.forEach(client -> client.delayMillis = 100);
        Client live = gateway.feed("a", START + 1);
        gateway.pass(50);
        assertThat(crowd.stream().filter(client -> client.writes > 0).count()).isBetween(50L, 100L);
        Client near = gateway.feed("a", START - 1);
        gateway.pass(60);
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
            assertThat(gateway.streams.unsentBytes()).isLessThan(Outbox.MAX_BYTES + (1 << 20));
        }
        assertThat(reader.ticks()).hasSize(10);
        assertThat(stalled).allMatch(client -> client.writes == 1).anyMatch(client -> client.aborted);

        gateway.run(START + 6, START + 36);
        assertThat(stalled).allMatch(client -> client.aborted);
        assertThat(gateway.streams.unsentBytes()).isZero();
        assertThat(gateway.streams.openCount()).isOne();
    }
}
