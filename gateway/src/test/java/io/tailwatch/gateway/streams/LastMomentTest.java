package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.MAP;
import static io.tailwatch.gateway.streams.SteppedGateway.REGIONS;
import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.Result;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.region.results.ResultOutlet;
import io.tailwatch.region.results.ResultRun;
import io.tailwatch.region.results.ResultSpace;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every region is overloaded, and finds only a few of its results in time. */
class LastMomentTest {
    private static final int QUERIES = 900;
    private static final int FOUND = 60;
    private static final long TICK = START + 1;

    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);

    @BeforeEach
    void begin() {
        gateway.add("a", 2, LongStream.range(0, QUERIES));
        gateway.begin(1);
    }

    private void passTo(long tick, long millisAfterClose) {
        gateway.pass(WALL.closeMillis(tick) + millisAfterClose - gateway.now());
    }

    /** The searches never end. */
    private void findAFew(long tick, long millisAfterClose) {
        gateway.tick(tick);
        List<ResultOutlet> outlets = IntStream.range(0, REGIONS)
                .mapToObj(region -> gateway.stores.get(region).begin(new RegionView(tick, 0, MAP), 1, true, 0, false))
                .toList();
        passTo(tick, millisAfterClose);
        for (int region = 0; region < REGIONS; region++) {
            List<Result> found = gateway.results(region, tick).subList(0, FOUND);
            outlets.get(region).add(ResultRun.of(found));
            outlets.get(region).flushIfStill();
        }
    }

    private static String aFew(String status) {
        return status.repeat(REGIONS * FOUND) + "i".repeat(QUERIES - REGIONS * FOUND);
    }

    @Test
    void whatItHasLeavesOnTimeThoughMostIsMissingAndNoServerSaysSo() {
        Client feed = gateway.feed("a", TICK);
        findAFew(TICK, 700);
        passTo(TICK, 800);
        gateway.replyMillis = 400;
        passTo(TICK, 1500);

        assertThat(feed.statuses()).isEqualTo(aFew("e"));
    }

    @Test
    void itLeavesInAPieceBeforeTheLastMoment() {
        Client feed = gateway.feedInPieces("a", TICK);
        findAFew(TICK, 300);
        passTo(TICK, 800);
        assertThat(feed.frameBytes).hasSize(1);
        passTo(TICK, 1000);

        assertThat(feed.statuses()).isEqualTo(aFew("e"));
    }

    @Test
    void slowWritesMoveTheLastMomentAndRegionsAreTold() {
        Client feed = gateway.feed("a", TICK);
        gateway.run(TICK, TICK + 2);
        assertThat(gateway.stores.get(1).times().gatewaysMillis()).isEqualTo(100);
        feed.delayMillis = 200;
        gateway.run(TICK + 3, TICK + 5);
        findAFew(TICK + 6, 600);
        passTo(TICK + 6, 1500);

        assertThat(feed.statuses()).endsWith(" " + aFew("e"));
        assertThat(gateway.stores.get(1).times().gatewaysMillis()).isBetween(250L, 300L);
    }

    @Test
    void underLastingOverloadAPauseMakesNothingLateAndAfterItTheLastMomentIsTheCutoffAgain() {
        Client feed = gateway.feed("a", TICK);
        for (long tick = TICK; tick < TICK + 9; tick++) {
            findAFew(tick, 700);
        }
        findAFew(TICK + 9, 700);
        feed.delayMillis = 150;
        passTo(TICK + 9, 990);
        feed.delayMillis = 0;
        passTo(TICK + 9, 1100);
        assertThat(feed.statuses()).endsWith(aFew("e")).doesNotContain("l");

        gateway.run(TICK + 11, TICK + 17);
        assertThat(gateway.stores.get(1).times().gatewaysMillis()).isEqualTo(100);
    }

    @Test
    void aStreamThatHasSlippedByMostOfATickIsOnTimeInTheNext() {
        Client feed = gateway.feed("a", TICK);
        feed.delayMillis = 1600;
        gateway.run(TICK, TICK);
        feed.delayMillis = 0;
        findAFew(TICK + 1, 300);
        passTo(TICK + 1, 800);
        gateway.replyMillis = 400;
        passTo(TICK + 1, 1500);

        assertThat(feed.statuses()).isEqualTo("l".repeat(QUERIES) + " " + aFew("e"));
    }

    @Test
    void aGatewayThatHasJustBeenCutOffDoesNotStopWaiting() {
        Client feed = gateway.feed("a", TICK);
        findAFew(TICK, 600);
        passTo(TICK, 650);
        gateway.silent.addAll(List.of(1, 2));
        gateway.down.addAll(List.of(1, 2));
        passTo(TICK, 1200);

        assertThat(feed.events).isEmpty();
    }

    @Test
    void aRegionLearnsHowLongItsLastCopyTook() {
        gateway.copyMillis = 4;
        gateway.run(TICK, TICK);

        assertThat(gateway.stores.get(1).times().copyMillis()).isEqualTo(8);
    }
}
