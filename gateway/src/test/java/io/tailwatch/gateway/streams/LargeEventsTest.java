package io.tailwatch.gateway.streams;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.paths.store.Scratch;
import io.tailwatch.region.results.ResultSpace;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeEventsTest {
    private static final ResultSpace ON_HEAP = new ResultSpace(1 << 30, Scratch.NONE, _ -> 0);
    private static final long START = SteppedGateway.START;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void streamsThatResumeALargeFeedTakeTurnsAndARiderPassesThem(boolean manual) {
        var gateway = new SteppedGateway(manual ? Schedule.MANUAL : Schedule.WALL, ON_HEAP);
        gateway.add("a", 100, LongStream.range(0, 6000));
        gateway.begin(8);
        List<SteppedGateway.Client> feeds = LongStream.rangeClosed(2, 7)
                .mapToObj(back -> gateway.jsonFeed("a", START - back))
                .toList();
        gateway.replyMillis = 100;
        gateway.pass(300);
        assertThat(feeds).filteredOn(feed -> feed.writes > 0).hasSize(1);

        SteppedGateway.Client rider = gateway.single(0, START - 7);
        gateway.replyMillis = 1;
        gateway.pass(200);
        assertThat(rider.ticks()).contains(START - 7, START - 1);

        feeds.stream().filter(feed -> feed.writes > 0).forEach(SteppedGateway.Client::leave);
        gateway.pass(200);
        assertThat(feeds).filteredOn(feed -> feed.writes > 0).hasSize(2);
    }

    @Test
    void aStreamWhoseEventWouldNotFitIsEndedAndRefusedForAWhile() {
        var gateway = new SteppedGateway(ON_HEAP);
        gateway.add("a", 100, LongStream.range(0, 60_000));
        gateway.cluster.book.fix(START + 1);
        SteppedGateway.Client json = gateway.jsonFeed("a", START);
        gateway.pass(50);
        assertThat(json.ended).isTrue();
        Function<Format, Boolean> isRefused = format -> gateway.streams.isTooLarge(
                new SubscriptionRequest(new Subject.Feed("a"), format, OptionalLong.empty(), 15_000));
        assertThat(isRefused.apply(Format.FEED_EVENTS)).isTrue();
        assertThat(isRefused.apply(Format.BINARY)).isFalse();
        gateway.pass(10_000);
        assertThat(isRefused.apply(Format.FEED_EVENTS)).isFalse();
    }

    @Test
    void eventsThatAreTooLargeOnlyTogetherAreTakenApart() {
        var gateway = new SteppedGateway(ON_HEAP);
        gateway.add("a", 100, LongStream.range(0, 1000));
        gateway.begin(0);
        var subscription =
                new SubscriptionRequest(new Subject.Feed("a"), Format.FEED_EVENTS, OptionalLong.of(START - 12), 15_000);
        List<Subscriber> stream = List.of(new Subscriber(subscription, gateway.new Client(), START - 12, 0));
        assertThat(Order.of(gateway.cluster.book, stream, START - 12, 8, false).ticks())
                .isOne();
    }

    @Test
    void anOldEventThatIsTooLargeKeepsNobodyFromThePresent() {
        var gateway = new SteppedGateway(ON_HEAP);
        gateway.add("a", 100, LongStream.range(0, 60_000));
        gateway.cluster.book.fix(START + 1);
        SteppedGateway.Client old = gateway.jsonFeed("a", START - 50);
        gateway.pass(50);
        assertThat(old.ended).isTrue();
        Predicate<OptionalLong> isRefused = from -> gateway.streams.isTooLarge(
                new SubscriptionRequest(new Subject.Feed("a"), Format.FEED_EVENTS, from, 15_000));
        assertThat(isRefused)
                .accepts(OptionalLong.of(START - 50))
                .rejects(OptionalLong.of(START), OptionalLong.empty());
    }

    @Test
    void emptyTicksThatAreSlowToLookUpAreTakenAFewAtATime() {
        var gateway = new SteppedGateway(ON_HEAP);
        var subscription = new SubscriptionRequest(new Subject.Feed("a"), Format.BINARY, OptionalLong.of(0), 15_000);
        List<Subscriber> stream = List.of(new Subscriber(subscription, gateway.new Client(), 0, 0));
        assertThat(Order.of(gateway.cluster.book, stream, START - 600, 512, true)
                        .ticks())
                .isEqualTo(512);
        gateway.add("a", 1, LongStream.range(0, 30_000));
        assertThat(Order.of(gateway.cluster.book, stream, START - 600, 512, true)
                        .ticks())
                .isBetween(1, 10);
    }

    @Test
    void waitingForACoreDoesNotCutABacklogIntoSmallBatches() {
        var gateway = new SteppedGateway(ON_HEAP);
        gateway.add("a", 2, LongStream.range(0, 50));
        gateway.begin(1);
        gateway.run(START + 160, START + 160);
        AtomicLong batches = new AtomicLong();
        gateway.cluster.book.onFeedLookup = batches::incrementAndGet;
        gateway.coreWaitNanos = 1_000_000;

        SteppedGateway.Client feed = gateway.feed("a", START + 1);
        gateway.pass(500);

        assertThat(feed.ticks()).hasSize(160);
        assertThat(batches).hasValueLessThanOrEqualTo(8);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void aNewFeedsSmallBacklogIsOneBatchAlsoBesideSingleQueries(int singles) {
        var gateway = new SteppedGateway(ON_HEAP);
        gateway.add("a", 10, LongStream.range(0, 50));
        gateway.begin(50);
        SteppedGateway.Client feed = gateway.feed("a", START - 49);
        LongStream.range(0, singles).forEach(id -> gateway.single(id, START - 49));
        AtomicLong batches = new AtomicLong();
        gateway.cluster.book.onFeedLookup = batches::incrementAndGet;

        gateway.pass(500);

        assertThat(feed.ticks()).hasSize(50);
        assertThat(batches).as("one more is for the present").hasValueLessThanOrEqualTo(2);
    }

    /** Simulated time. A batch took about this long on a server that had just started. */
    @Test
    void aColdServerGivesABacklogWithinTheFaultTestsLimit() {
        var gateway = new SteppedGateway(ON_HEAP);
        gateway.add("a", 2, LongStream.range(0, 50));
        gateway.begin(1);
        gateway.run(START + 160, START + 160);
        gateway.cluster.book.onFeedLookup = () -> gateway.cpuNanos += 200_000_000;

        SteppedGateway.Client feed = gateway.feed("a", START + 1);
        gateway.pass(1250);

        assertThat(feed.ticks()).hasSizeGreaterThanOrEqualTo(160);
    }
}
