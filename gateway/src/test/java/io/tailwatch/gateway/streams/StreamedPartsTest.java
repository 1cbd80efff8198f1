package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.MAP;
import static io.tailwatch.gateway.streams.SteppedGateway.REGIONS;
import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.ResultOutlet;
import io.tailwatch.region.results.ResultRun;
import io.tailwatch.region.results.ResultSpace;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Region 2 gives out its results a few at a time. Query 2 is its first. */
class StreamedPartsTest {
    private static final int OWN = 1000;
    private static final long POSITIONS = 5000;
    private static final long TICK = START + 1;
    private static final long LAST = 2 + REGIONS * (OWN - 1);
    private static final long ABSENT = LAST + REGIONS;

    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);
    private final List<Result> results;
    private final ResultOutlet outlet;

    StreamedPartsTest() {
        gateway.add("a", 2, LongStream.rangeClosed(0, OWN).map(i -> 2 + REGIONS * i));
        gateway.begin(1);
        results = gateway.results(2, TICK);
        outlet = gateway.stores.get(2).begin(new RegionView(TICK, 0, MAP), OWN, true, POSITIONS, false);
    }

    private void giveOut(int from, int to) {
        outlet.add(ResultRun.of(results.subList(from, to)));
        outlet.flushIfStill();
        gateway.pass(5);
    }

    @Test
    void aResultLeavesWhileOthersAreSearchedAndOnlyTheEndProvesThatARiderIsAbsent() {
        Client first = gateway.single(2, TICK);
        Client last = gateway.single(LAST, TICK);
        Client absent = gateway.single(ABSENT, TICK);
        gateway.tick(TICK, 0, 1);

        giveOut(0, 10);
        assertThat(List.of(first, last, absent)).map(Client::statuses).containsExactly("e", "", "");
        giveOut(10, OWN);
        assertThat(List.of(first, last, absent)).map(Client::statuses).containsExactly("e", "e", "");
        outlet.end(true);
        gateway.pass(5);

        assertThat(absent.statuses()).isEqualTo("n");
    }

    @Test
    void onlyAFeedLearnsTheTicksPositionsAndOneRegionsCountIsEnough() {
        Client feed = gateway.feed("a", TICK);
        Client single = gateway.single(2, TICK);
        giveOut(0, OWN);
        outlet.end(true);
        gateway.tick(TICK, 0, 1);
        gateway.pass(5);

        assertThat(feed.events.getFirst().positions()).isEqualTo(POSITIONS);
        assertThat(single.events.getFirst().positions()).isEqualTo(FeedEvent.UNCOUNTED);
    }

    @ParameterizedTest
    @CsvSource({"900, false, n", "100, true, n", "100, false, i"})
    void manyResultsThatAreGivenUpAreNotSentAndThenNoRiderIsKnownToBeAbsent(
            int found, boolean hasItsShare, String absent) {
        Client feed = gateway.feed("a", TICK);
        gateway.tick(TICK, 0, 1);
        giveOut(0, found);
        outlet.giveUp(
                results.subList(found, OWN).stream()
                        .map(result -> Result.incomplete(result.query(), TICK))
                        .toList(),
                hasItsShare);
        outlet.end(true);
        gateway.pass(10);

        assertThat(feed.statuses()).isEqualTo("e".repeat(found) + "i".repeat(OWN - found) + absent);
    }

    @Test
    void aGatewayThatIsCutOffDoesNotMakeThemUp() {
        Client feed = gateway.feed("a", TICK);
        gateway.tick(TICK, 0, 1);
        outlet.giveUp(
                results.stream()
                        .map(result -> Result.incomplete(result.query(), TICK))
                        .toList(),
                false);
        outlet.end(true);
        gateway.replyMillis = 50;
        gateway.pass(10);
        gateway.replyMillis = 5000;
        gateway.pass(900);

        assertThat(feed.events).isEmpty();
    }

    @Test
    void aGatewaySendsItsListOnceForAllParts() {
        Client feed = gateway.feed("a", TICK);
        gateway.tick(TICK, 0, 1);
        long firstRequests = gateway.requestBytes;

        for (int from = 0; from < OWN; from += 100) {
            giveOut(from, from + 100);
        }
        outlet.end(true);
        gateway.pass(5);

        assertThat(feed.statuses()).isEqualTo("e".repeat(OWN) + "n");
        assertThat(feed.events.getFirst().results().subList(0, OWN))
                .hasToString(results.subList(0, OWN).toString());
        assertThat(gateway.requestBytes - firstRequests).isLessThan(firstRequests / 10);
    }

    @Test
    void aLastPartThatOvertakesAnotherProvesNothingAndThatOtherWaitsForItsCopy() {
        Client first = gateway.single(2, TICK);
        Client last = gateway.single(LAST, TICK);
        gateway.tick(TICK, 0, 1);

        gateway.copyMillis = 500;
        giveOut(0, 10);
        gateway.copyMillis = 0;
        outlet.add(ResultRun.of(results.subList(10, OWN)));
        outlet.end(true);
        gateway.pass(3);
        assertThat(List.of(first, last)).map(Client::statuses).containsExactly("", "e");

        gateway.restart(1000, 2);
        Client resumed = gateway.single(LAST, TICK);
        gateway.pass(10);
        assertThat(List.of(first, resumed)).map(Client::statuses).containsExactly("i", "l");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePartsOfAServerThatStallsOrDiesInMidSearchComeFromTheirTwins(boolean dies) {
        Client feed = gateway.feed("a", TICK);
        Client second = gateway.single(2 + REGIONS * 100, TICK);
        gateway.tick(TICK, 0, 1);
        giveOut(0, 100);
        gateway.replyMillis = 10;
        giveOut(100, 200);

        gateway.silent.add(2);
        (dies ? gateway.down : gateway.quiet).add(2);
        gateway.pass(50);
        assertThat(second.statuses()).isEqualTo("e");
        gateway.pass(850);

        assertThat(feed.statuses()).isEqualTo("e".repeat(200) + "i".repeat(OWN + 1 - 200));
    }
}
