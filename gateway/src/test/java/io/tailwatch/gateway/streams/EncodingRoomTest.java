package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.model.Names;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.ResultSpace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every match has a name of 752 bytes, and the cache of names begins empty. */
class EncodingRoomTest {
    private static final long HEAP_BYTES = 64 << 20;
    private static final int K = 100;
    private static final long TICK = START + 1;

    private final SteppedGateway gateway = new SteppedGateway(WALL, _ -> ResultSpace.HEAP_ONLY, HEAP_BYTES);

    /** Each query lists the next of so many vehicles. */
    private void addFeeds(int feeds, int queriesEach, int fleet) {
        long[] vehicles = IntStream.range(0, fleet)
                .mapToObj(i -> "%08d".formatted(i) + "中".repeat(Names.MAX_CHARS - 8))
                .peek(name -> gateway.cluster.vehicleNames.put(Names.number(name), name))
                .mapToLong(Names::number)
                .toArray();
        gateway.cluster.answers = (query, tick) -> {
            int from = (int) (query.id() * K % fleet);
            return new Result(
                    query.id(),
                    tick,
                    Status.EXACT,
                    0,
                    Arrays.copyOfRange(vehicles, from, from + K),
                    new long[K],
                    new int[K]);
        };
        for (long feed = 0; feed < feeds; feed++) {
            gateway.add("feed " + feed, K, LongStream.range(feed * queriesEach, (feed + 1) * queriesEach));
        }
    }

    private List<Client> read(int feeds, long delayMillis) {
        return IntStream.range(0, feeds)
                .mapToObj(feed -> gateway.feed("feed " + feed, TICK))
                .peek(client -> client.delayMillis = delayMillis)
                .toList();
    }

    private long mostUnsentBytesIn(int millis) {
        return LongStream.range(0, millis)
                .peek(_ -> gateway.pass(1))
                .map(_ -> gateway.streams.unsentBytes())
                .max()
                .orElseThrow();
    }

    @Test
    void liveFeedsThatFitOnlyInTurnsAllArriveOnTime() {
        addFeeds(20, 20, 20 * K);
        gateway.begin(0);
        List<Client> feeds = read(20, 30);
        gateway.run(TICK, TICK);

        assertThat(mostUnsentBytesIn(800)).isBetween(1L, HEAP_BYTES / 6);
        assertThat(feeds).allSatisfy(feed -> assertThat(feed.statuses()).isEqualTo("e".repeat(20)));
    }

    @Test
    void aRiderPassesFeedsThatWaitForRoom() {
        addFeeds(20, 20, K);
        gateway.begin(0);
        List<Client> feeds = read(20, 400);
        Client rider = gateway.single(0, TICK);
        gateway.run(TICK, TICK);

        assertThat(feeds).anyMatch(feed -> feed.writes == 0);
        assertThat(rider.statuses()).isEqualTo("e");
    }

    @Test
    void aMuchSmallerFeedPassesOneThatWaitsForASlowReader() {
        List<String> started = new ArrayList<>();
        EncodingRoom room = roomWithASlowReader();
        room.count(room.mostBytes() * 4 / 10, 1);
        room.await(room.mostBytes() * 5 / 10, false, _ -> started.add("large"));
        room.await(room.mostBytes() * 2 / 10, false, _ -> started.add("nearly as large"));
        room.await(room.mostBytes() / 10, false, _ -> started.add("small"));
        room.review();

        assertThat(started).containsExactly("small");
    }

    @Test
    void andSoDoesTheSameFeedsQuickReader() {
        List<String> started = new ArrayList<>();
        EncodingRoom room = roomWithASlowReader();
        room.await(room.mostBytes() * 8 / 10, false, _ -> started.add("large"));
        room.await(room.mostBytes() * 8 / 10, false, _ -> started.add("another"));
        room.review();

        assertThat(started).containsExactly("large");
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/memory/slow-reader-holds-the-room.md", withExceptions = AssertionError.class)
    void evenIfItsEventsAreNearlyTheLargestThatAreAllowed() {
        List<String> started = new ArrayList<>();
        var room = new EncodingRoom(HEAP_BYTES);
        room.count(2 * HEAP_BYTES / 10, 1);
        room.await(3 * HEAP_BYTES / 10, false, _ -> started.add("large"));
        room.review();

        assertThat(started).containsExactly("large");
    }

    private static EncodingRoom roomWithASlowReader() {
        var room = new EncodingRoom(HEAP_BYTES);
        room.count(room.mostBytes() * 3 / 10, 1);
        return room;
    }

    @Test
    void readersThatTakeNothingLoseTheirRoomToThoseThatWait() {
        addFeeds(6, 20, K);
        gateway.begin(0);
        List<Client> feeds = read(6, 0);
        feeds.subList(0, 5).forEach(feed -> feed.reads = false);
        gateway.run(TICK, TICK + 4);

        assertThat(feeds.getLast().ticks()).contains(TICK, TICK + 4);
    }

    @Test
    void namesOfUnknownLengthAreAskedForOnlyAsFarAsTheyWouldFit() {
        addFeeds(10, 20, 20_000);
        gateway.begin(0);
        List<Client> feeds = read(10, 0);
        gateway.run(TICK, TICK);
        gateway.pass(800);

        assertThat((long) gateway.mostNamesAwaited * Names.MAX_BYTES).isBetween(1L, HEAP_BYTES / 6);
        assertThat(feeds).allSatisfy(feed -> {
            assertThat(feed.statuses()).isEqualTo("e".repeat(20));
            assertThat(feed.events.getFirst().results().getLast().names().vehicles())
                    .hasSize(K)
                    .doesNotContainNull();
        });
    }

    @Test
    void aBacklogThatProvesTooLargeForOneWriteComesInSeveral() {
        addFeeds(1, 10, 10 * K);
        gateway.begin(40);
        Client feed = gateway.feed("feed 0", START - 39);
        feed.delayMillis = 5;

        assertThat(mostUnsentBytesIn(900)).isBetween(1L, HEAP_BYTES / 6);
        assertThat(feed.ticks())
                .isEqualTo(LongStream.rangeClosed(START - 39, START).boxed().toList());
    }
}
