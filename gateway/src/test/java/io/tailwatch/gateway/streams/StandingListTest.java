package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.REGIONS;
import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.region.results.ResultSpace;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A gateway wants a feed's queries from three regions, tick after tick. */
class StandingListTest {
    private static final int QUERIES = 3000;
    private static final long LIST_BYTES = QUERIES * Integer.BYTES;

    private final SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);
    private final Client feed;
    private long tick = START + 1;

    StandingListTest() {
        gateway.add("a", 2, LongStream.range(0, QUERIES));
        gateway.add("other", 2, LongStream.range(0, 300).map(i -> 100_000 + i));
        gateway.begin(1);
        feed = gateway.feed("a", tick);
        gateway.run(tick, tick);
    }

    private long bytesOfTheNextTick() {
        long before = gateway.requestBytes;
        gateway.run(++tick, tick);
        assertThat(feed.ticks()).endsWith(tick);
        assertThat(feed.statuses()).matches("[e ]+");
        return gateway.requestBytes - before;
    }

    @Test
    void onlyAdditionsAreSentUntilTheyAreMany() {
        gateway.add("a", 2, LongStream.range(QUERIES, QUERIES + 100));
        bytesOfTheNextTick();
        assertThat(bytesOfTheNextTick()).isLessThan(LIST_BYTES / 5);
        assertThat(feed.events.getLast().results()).hasSize(QUERIES + 100);

        gateway.add("a", 2, LongStream.range(QUERIES + 100, QUERIES + 200));
        assertThat(bytesOfTheNextTick() + bytesOfTheNextTick()).isBetween(REGIONS * LIST_BYTES, 4 * LIST_BYTES);
        assertThat(bytesOfTheNextTick()).isLessThan(LIST_BYTES / 50);
    }

    @Test
    void aServerThatHasRestartedIsSentItAgain() {
        gateway.restart(0, 1);

        assertThat(bytesOfTheNextTick()).isBetween(LIST_BYTES, 2 * LIST_BYTES);
    }

    @Test
    void aSmallFeedThatJoinsInMidTickDoesNotReplaceIt() {
        gateway.tick(++tick, 0);
        Client joiner = gateway.feed("other", tick);
        gateway.pass(10);
        gateway.publish(tick, 1, 2);
        gateway.pass(10);
        joiner.leave();

        assertThat(joiner.statuses()).isEqualTo("e".repeat(300));
        assertThat(bytesOfTheNextTick()).isLessThan(LIST_BYTES / 50);
    }

    @Test
    void aRollCallForMostOfTheQueriesNamesItToo() {
        long before = gateway.requestBytes;
        gateway.tick(++tick, 0);
        gateway.pass(900);

        assertThat(feed.statuses()).endsWith("eii".repeat(QUERIES / REGIONS));
        assertThat(gateway.requestBytes - before).isLessThan(LIST_BYTES / 10);
    }
}
