package io.tailwatch.gateway.streams;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultSpace;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The ticks of an outage are worked out once, and must still each say their own. */
class OutageBacklogTest {
    private static final long START = SteppedGateway.START;
    private static final long FROM = START - 150;
    private static final long LAST = START + 30;
    private static final long SEARCHED = START - 20;
    private static final long SILENT = START + 10;
    private static final long BRIEF = Long.MAX_VALUE - 1;

    private final SteppedGateway gateway = new SteppedGateway(new ResultSpace(1 << 30, Scratch.NONE, _ -> 0));

    OutageBacklogTest() {
        gateway.add("a", 2, LongStream.range(0, 5));
        gateway.cluster.book.addNow(List.of(new Query(BRIEF, 9, 2, "a", List.of(), START - 60, START - 50)));
        gateway.cluster.book.fix(LAST + 1);
        gateway.publish(SEARCHED, 0, 1, 2);
        gateway.stores.forEach(store -> store.addSilence(SILENT, SILENT + 5, _ -> true));
        gateway.pass(Schedule.WALL.deadlineMillis(LAST) + 100 - gateway.now());
    }

    @Test
    void eachTickHasItsOwnQueriesAndStatuses() {
        SteppedGateway.Client feed = gateway.feed("a", FROM);
        gateway.pass(400);

        assertThat(feed.ticks())
                .startsWith(LongStream.rangeClosed(FROM, LAST).boxed().toArray(Long[]::new));
        for (FeedEvent event : feed.events) {
            long tick = event.tick();
            boolean wasFound = tick == SEARCHED || (tick >= SILENT && tick < SILENT + 5);
            assertThat(event.deadlineMillis()).isEqualTo(Schedule.WALL.deadlineMillis(tick));
            assertThat(event.started()).isEqualTo(tick == START - 60 ? List.of(BRIEF) : List.of());
            assertThat(event.results())
                    .as("tick " + tick)
                    .hasSize(tick >= START - 60 && tick <= START - 50 ? 6 : 5)
                    .extracting(Result::status)
                    .containsOnly(wasFound ? Status.LATE : Status.INCOMPLETE);
        }
    }

    /** The ticks gain a digit on the way. */
    @Test
    void itsJsonIsThatOfEachEventWrittenAlone() {
        SteppedGateway.Client binary = gateway.feed("a", FROM);
        SteppedGateway.Client json = gateway.textFeed("a", FROM);
        gateway.pass(400);

        assertThat(binary.ticks()).contains(LAST);
        assertThat(json.text.toString())
                .isEqualTo(binary.events.stream()
                        .map(event -> "id: %d\ndata: %s\n\n"
                                .formatted(event.tick(), new String(ResultJson.writeFeedEvent(event), UTF_8)))
                        .collect(joining()));
    }

    @Test
    void aBacklogThatIsMostlyBlankTakesOneWrite() {
        var restarted = new SteppedGateway(new ResultSpace(1 << 30, Scratch.NONE, _ -> 0));
        restarted.add("a", 10, LongStream.range(0, 100));
        restarted.begin(6);

        SteppedGateway.Client feed = restarted.feed("a", FROM);
        feed.delayMillis = 100;
        restarted.pass(150);

        assertThat(feed.ticks()).contains(FROM, START - 2);
        assertThat(feed.events.getLast().results()).extracting(Result::status).containsOnly(Status.LATE);
    }

    @Test
    void queriesAreSortedOnlyWhereTheyChange() {
        var request = new SubscriptionRequest(new Subject.Feed("a"), Format.BINARY, OptionalLong.of(FROM), 15_000);
        var stream = new Subscriber(request, gateway.new Client(), FROM, 0);

        Order order = Order.of(gateway.cluster.book, List.of(stream), FROM, 150, Blanks.ALL);

        assertThat(order.shares().getFirst().lines().stream()
                        .map(Order.Line::places)
                        .distinct())
                .hasSize(3);
    }
}
