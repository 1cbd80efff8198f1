package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.ResultSpace;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each event takes three slices, and its write begins 20 ms after the close. */
class LastSliceTest {
    private static final int QUERIES = 400;
    private static final long TICK = START + 1;

    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);

    @BeforeEach
    void begin() {
        long[] vehicles = LongStream.range(0, 100).map(i -> 1000 + i).toArray();
        gateway.cluster.answers =
                (query, tick) -> new Result(query.id(), tick, Status.EXACT, 0, vehicles, new long[100], new int[100]);
        gateway.add("a", 100, LongStream.range(0, QUERIES));
        gateway.begin(1);
    }

    @Test
    void anEventWhoseDeadlinePassesAsItIsWrittenIsNeverCompletedAsExact() {
        Client slow = gateway.feed("a", TICK);
        slow.writeMillis = 1200;
        Client quick = gateway.feed("a", TICK);
        quick.writeMillis = 10;
        gateway.run(TICK, TICK);
        gateway.pass(1300);

        assertThat(slow.events).isEmpty();
        assertThat(slow.aborted).isTrue();
        assertThat(quick.statuses()).isEqualTo("e".repeat(QUERIES));
        assertThat(gateway.streams.delivered(Status.EXACT)).isEqualTo(QUERIES);
    }

    @Test
    void aStreamInPiecesIsToldAndGoesOn() {
        gateway.run(TICK, TICK);
        gateway.pass(WALL.deadlineMillis(TICK) - 300 - gateway.now());
        Client slow = gateway.feedInPieces("a", TICK);
        slow.writeMillis = 400;
        gateway.pass(500);

        assertThat(slow.statuses()).isEqualTo("l".repeat(QUERIES));
        assertThat(slow.aborted).isFalse();
        assertThat(gateway.streams.delivered(Status.EXACT)).isZero();
    }

    @Test
    void aSteadyReaderWithLittleTimeToSpareIsOnTime() {
        Client slow = gateway.feed("a", TICK);
        slow.writeMillis = 870;
        gateway.run(TICK, TICK + 9);
        gateway.pass(900);

        assertThat(slow.aborted).isFalse();
        assertThat(slow.statuses()).endsWith((" " + "e".repeat(QUERIES)).repeat(6));
    }

    @Test
    void aReaderThatIsKnownToBeSlowCatchesUpUnbrokenAndEveryMarkIsTrue() {
        gateway.run(TICK, TICK + 1);
        Client slow = gateway.feed("a", TICK);
        slow.writeMillis = 700;
        Client quick = gateway.feed("a", TICK + 2);
        gateway.run(TICK + 2, TICK + 12);

        assertThat(slow.aborted).isFalse();
        assertThat(slow.statuses()).matches("(l+ )+(e+ ?)+");
        for (int i = 0; i < slow.events.size(); i++) {
            assertThat(slow.events.get(i).results().getFirst().status() == Status.LATE)
                    .isEqualTo(slow.receivedMillis.get(i) > slow.events.get(i).deadlineMillis());
        }
        assertThat(quick.statuses()).matches("(e+ ?){11}");
    }
}
