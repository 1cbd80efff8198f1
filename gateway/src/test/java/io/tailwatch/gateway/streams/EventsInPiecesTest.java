package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.ResultSpace;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Region 2, which has a third of a feed's queries, is the last to finish. */
class EventsInPiecesTest {
    private static final int QUERIES = 900;
    private static final long TICK = START + 1;

    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);

    private void begin() {
        gateway.add("a", 2, LongStream.range(0, QUERIES));
        gateway.begin(1);
    }

    private void finishAfter(long tick, long millis) {
        gateway.pass(WALL.closeMillis(tick) + millis - gateway.now());
        gateway.publish(tick, 2);
        gateway.pass(5);
    }

    @Test
    void onlyTheLastRegionsResultsAreLeftToSendAfterIt() {
        begin();
        Client pieces = gateway.feedInPieces("a", TICK);
        Client whole = gateway.feed("a", TICK);
        for (long tick = TICK; tick < TICK + 2; tick++) {
            gateway.tick(tick, 0, 1);
            assertThat(pieces.frameBytes).hasSize(2 * whole.frameBytes.size() + 1);
            assertThat(pieces.ticks()).doesNotContain(tick);
            finishAfter(tick, 500);
        }

        assertThat(pieces.events).hasSize(2).hasToString(whole.events.toString());
        assertThat(pieces.frameBytes.getLast()).isLessThan(whole.frameBytes.getLast() * 2 / 5);
        assertThat(gateway.streams.delivered(Status.EXACT)).isEqualTo(4 * QUERIES);
    }

    @Test
    void eachPieceHasItsOwnNamesAndNoneOvertakesOneThatWaitsForThem() {
        List<Query> named = IntStream.range(0, QUERIES)
                .mapToObj(i -> Query.of("ride " + i, "phone " + i, 2))
                .toList();
        named.forEach(query ->
                gateway.cluster.vehicleNames.put(query.rider(), query.names().rider()));
        gateway.cluster.book.addNow(named);
        gateway.queries.addAll(named);
        gateway.begin(1);
        gateway.nameDelays.put(0, 300L);
        Client pieces = gateway.feedInPieces(Query.DEFAULT_FEED, TICK);
        gateway.tick(TICK, 0, 1);
        finishAfter(TICK, 100);
        gateway.pass(800);

        assertThat(pieces.frameBytes).hasSize(2);
        assertThat(pieces.events.getFirst().results())
                .hasSize(QUERIES)
                .allMatch(result -> result.status() == Status.EXACT
                        && Names.number(result.names().query()) == result.query())
                .map(Result::query)
                .isSorted();
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 600})
    void aSlowReaderGetsThePiecesInTurnAndALateLastOneMakesAllLate(int delayMillis) {
        begin();
        Client slow = gateway.feedInPieces("a", TICK);
        slow.delayMillis = delayMillis;
        gateway.tick(TICK, 0, 1);
        finishAfter(TICK, 100);
        gateway.pass(1200);

        boolean late = 2L * delayMillis > WALL.tickMillis();
        assertThat(slow.statuses()).isEqualTo((late ? "l" : "e").repeat(QUERIES));
        assertThat(gateway.streams.delivered(late ? Status.LATE : Status.EXACT)).isEqualTo(QUERIES);
        assertThat(gateway.streams.unsentBytes()).isZero();
    }

    @Test
    void aRegionThatNeverFinishesLeavesOnlyItsOwnIncomplete() {
        begin();
        Client pieces = gateway.feedInPieces("a", TICK);
        gateway.tick(TICK, 0, 1);
        gateway.pass(950);

        assertThat(pieces.statuses()).isEqualTo("eei".repeat(QUERIES / 3));
    }

    @Test
    void aServerWhoseWritesTakeLongStopsWaitingInTime() {
        begin();
        Client whole = gateway.feed("a", TICK);
        whole.delayMillis = 200;
        gateway.run(TICK, TICK + 4);
        gateway.tick(TICK + 5, 0, 1);
        finishAfter(TICK + 5, 820);
        gateway.pass(300);

        assertThat(whole.statuses()).endsWith("e".repeat(QUERIES) + " " + "eei".repeat(QUERIES / 3));
    }
}
