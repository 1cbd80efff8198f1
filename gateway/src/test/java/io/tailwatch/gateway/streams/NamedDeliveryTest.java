package io.tailwatch.gateway.streams;

import static io.tailwatch.gateway.streams.SteppedGateway.SHARDS;
import static io.tailwatch.gateway.streams.SteppedGateway.START;
import static io.tailwatch.gateway.streams.SteppedGateway.WALL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.gateway.streams.SteppedGateway.Client;
import io.tailwatch.log.ShardHash;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.region.results.ResultSpace;
import io.tailwatch.testkit.Clashes;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NamedDeliveryTest {
    private static final Clashes.Pair CLASH = Clashes.ONE;
    private static final long HOUR = 3_600_000;

    private SteppedGateway gateway = new SteppedGateway(ResultSpace.HEAP_ONLY);

    private void add(Query... queries) {
        gateway.cluster.book.addNow(List.of(queries));
        gateway.queries.addAll(List.of(queries));
    }

    private void bind(String... names) {
        Stream.of(names).forEach(name -> gateway.cluster.vehicleNames.put(Names.number(name), name));
    }

    private void list(BiFunction<Query, Long, List<String>> ids) {
        gateway.cluster.answers = (query, tick) -> {
            long[] vehicles =
                    ids.apply(query, tick).stream().mapToLong(Names::number).toArray();
            return new Result(
                    query.id(), tick, Status.EXACT, 0, vehicles, new long[vehicles.length], new int[vehicles.length]);
        };
    }

    /** Query 0 lists the first name, and query 1 one of another shard. */
    private int twoShards(String name) {
        int shard = ShardHash.shardOf(Names.number(name), SHARDS);
        String other = IntStream.range(0, 100)
                .mapToObj(i -> "car " + i)
                .filter(car -> ShardHash.shardOf(Names.number(car), SHARDS) != shard)
                .findFirst()
                .orElseThrow();
        gateway.add("a", 1, LongStream.of(0, 1));
        bind(name, other);
        list((query, _) -> List.of(query.id() == 0 ? name : other));
        return shard;
    }

    private static Result last(Client client) {
        return client.events.getLast().results().getFirst();
    }

    @Test
    void aResultHasTheNamesOfItsQueryRiderAndMatchesAndAsksForEachOnce() {
        add(Query.of("ride", "rider", 3));
        bind("rider", "taxi");
        list((_, _) -> List.of("5", "taxi"));
        gateway.begin(1);
        Client feed = gateway.feed("default", START + 1);
        gateway.run(START + 1, START + 1);
        int asked = gateway.nameQuestions;
        gateway.run(START + 2, START + 30);

        assertThat(feed.statuses()).isEqualTo("e".repeat(30));
        assertThat(last(feed).names().query()).isEqualTo("ride");
        assertThat(last(feed).names().rider()).isEqualTo("rider");
        assertThat(last(feed).names().vehicles()).containsExactly(null, "taxi");
        assertThat(gateway.nameQuestions).isEqualTo(asked);
    }

    /** The shards say that a name holds for 60 ticks. */
    @Test
    void namesThatFilledAnEmptyCacheAreNotAllAskedForAgainInOneTick() {
        int ids = 50;
        String[] cars = IntStream.range(0, 20 * ids).mapToObj(i -> "car " + i).toArray(String[]::new);
        gateway.add("a", 20, LongStream.range(0, ids));
        bind(cars);
        list((query, _) -> List.of(cars).subList(20 * (int) query.id(), 20 * (int) query.id() + 20));
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        int ticksWithQuestions = 0;
        for (long tick = START + 1; tick <= START + 62; tick++) {
            int asked = gateway.nameQuestions;
            gateway.run(tick, tick);
            ticksWithQuestions += gateway.nameQuestions > asked ? 1 : 0;
        }

        assertThat(feed.statuses()).matches("(e{50} ?){62}");
        assertThat(ticksWithQuestions).isBetween(25, 35);
    }

    @Test
    void largeNumbersAreNotLookedUpWhileNoVehicleHasAName() {
        gateway.add("a", 1, LongStream.of(0));
        list((_, _) -> List.of(Long.toString(Long.MAX_VALUE)));
        gateway.begin(5);
        Client feed = gateway.feed("a", START - 4);
        gateway.run(START + 1, START + 2);

        assertThat(feed.statuses()).endsWith("ee").doesNotContain("i");
        assertThat(gateway.nameQuestions).isZero();
        assertThat(gateway.streams.nameBytes()).isZero();
    }

    @Test
    void aNumberGetsItsNameFromTheTickAtWhichItHasOne() {
        gateway.add("a", 1, LongStream.of(0));
        bind("other");
        list((_, _) -> List.of("taxi"));
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 1);
        assertThat(last(feed).names().vehicle(0)).isNull();
        bind("taxi");
        gateway.run(START + 2, START + 2);

        assertThat(last(feed).names().vehicle(0)).isEqualTo("taxi");
        assertThat(feed.statuses()).isEqualTo("ee");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNumbersNewHolderNeverGetsTheOldName(boolean byRenewal) {
        twoShards(CLASH.first());
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        long passesAt = START + (byRenewal ? 3 : 62);
        gateway.run(START + 1, passesAt - 1);
        assertThat(last(feed).names().vehicle(0)).isEqualTo(CLASH.first());

        gateway.renewedAt = byRenewal ? passesAt : 0;
        bind(CLASH.second());
        gateway.run(passesAt, passesAt);

        assertThat(last(feed).names().vehicle(0)).isEqualTo(CLASH.second());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aResultWithoutANameGoesOutOnTimeAsIncompleteWithItsMatches(boolean knownToBeAway) {
        int shard = twoShards("taxi");
        gateway.nameDelays.put(shard, HOUR);
        if (knownToBeAway) {
            gateway.absentShards.add(shard);
        }
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 1);
        gateway.pass(1000);

        assertThat(feed.statuses()).isEqualTo("ie");
        assertThat(last(feed).vehicles()).containsExactly(Names.number("taxi"));
        assertThat(feed.receivedMillis.getFirst())
                .isLessThan(knownToBeAway ? WALL.closeMillis(START + 1) + 100 : WALL.deadlineMillis(START + 1));
    }

    @Test
    void aNameThatComesTooLateServesLaterTicks() {
        gateway.nameDelays.put(twoShards("taxi"), 1500L);
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 4);

        assertThat(feed.statuses()).startsWith("ie").endsWith("ee ee");
    }

    @Test
    void oneSlowQueryCostsNoOtherItsNames() {
        int shard = twoShards("taxi");
        gateway.nameDelays.put(shard, 150L);
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.tick(START + 1, 0, 2);
        gateway.pass(1000);

        assertThat(feed.statuses()).isEqualTo("ei");
        assertThat(last(feed).names().vehicle(0)).isEqualTo("taxi");
    }

    @Test
    void onTheManualClockAResultWaitsForItsNames() {
        gateway = new SteppedGateway(Schedule.MANUAL, ResultSpace.HEAP_ONLY);
        gateway.nameDelays.put(twoShards("taxi"), 20_000L);
        gateway.begin(1);
        Client feed = gateway.feed("a", START);
        gateway.pass(19_000);
        assertThat(feed.events).isEmpty();
        gateway.pass(2000);

        assertThat(feed.statuses()).isEqualTo("ee");
        assertThat(last(feed).names().vehicle(0)).isEqualTo("taxi");
    }

    @Test
    void aResumeHasNamesThoughTheyAreSlowAndAsksOnceForEach() {
        gateway.add("a", 2, LongStream.of(0));
        IntStream.range(0, SHARDS).forEach(shard -> gateway.nameDelays.put(shard, 300L));
        bind("follower", "car 0", "car 1", "car 2");
        list((_, tick) -> List.of("follower", "car " + tick % 3));
        gateway.begin(60);
        Client resumed = gateway.single(0, START - 59);
        gateway.pass(800);

        assertThat(resumed.statuses()).hasSize(60).doesNotContain("i");
        assertThat(resumed.events)
                .allSatisfy(
                        event -> assertThat(event.results().getFirst().names().vehicles())
                                .containsExactly("follower", "car " + event.tick() % 3));
        assertThat(gateway.nameQuestions).isLessThanOrEqualTo(4);
    }

    @Test
    void aRiderWhoseNumberAnotherNameHoldsIsNotLive() {
        add(Query.of("1", CLASH.second(), 1), Query.of("2", CLASH.first(), 1), Query.of(3, CLASH.number(), 1));
        bind(CLASH.first(), "taxi");
        list((_, _) -> List.of("taxi"));
        gateway.begin(1);
        Client feed = gateway.feed("default", START + 1);
        Client phone = gateway.new Client();
        var subject = Subject.Single.of(gateway.cluster.book.find(1).orElseThrow());
        var _ = gateway.streams.open(
                new SubscriptionRequest(subject, Format.BINARY_V3, OptionalLong.of(START + 1), 15_000), phone);
        gateway.run(START + 1, START + 1);

        assertThat(feed.statuses()).isEqualTo("nee");
        assertThat(phone.statuses()).isEqualTo("n");
        assertThat(last(feed).vehicles()).isEmpty();
        assertThat(last(feed).riderSilentTicks()).isEqualTo(Result.NOT_LIVE);
        assertThat(last(feed).names().rider()).isEqualTo(CLASH.second());
        assertThat(feed.events.getLast().results().getLast().names().vehicles()).containsExactly("taxi");
    }

    @Test
    void aResultThatLeavesOutAnotherNamesVehicleIsIncomplete() {
        List<List<String>> excluded = List.of(List.of(CLASH.second()), List.of(CLASH.first()), List.of("absent"));
        for (int id = 0; id < excluded.size(); id++) {
            List<Long> numbers = List.of(CLASH.number(), Names.number("absent"));
            add(new Query(id, 5, 1, "a", numbers, Query.AT_ONCE, Query.FOREVER)
                    .named(new QueryNames(null, null, excluded.get(id))));
        }
        bind(CLASH.first());
        gateway.begin(1);
        Client feed = gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 1);

        assertThat(feed.statuses()).isEqualTo("iee");
    }

    @Test
    void aNameIsForgottenOnceNoResumeCanNeedIt() {
        twoShards("taxi");
        gateway.begin(1);
        gateway.feed("a", START + 1);
        gateway.run(START + 1, START + 1);
        assertThat(gateway.streams.nameBytes()).isPositive();

        list((_, _) -> List.of());
        gateway.run(START + 2, START + 160);

        assertThat(gateway.streams.nameBytes()).isZero();
    }

    @Test
    void aFeedWhoseNamesWouldNotFitTheHeapIsRefused() {
        gateway.add("a", 100, LongStream.range(0, 6000));
        long[] vehicles = IntStream.range(0, 100)
                .mapToObj(i -> Character.toString(0x1F600 + i).repeat(Names.MAX_CHARS))
                .peek(this::bind)
                .mapToLong(Names::number)
                .toArray();
        gateway.cluster.answers =
                (query, tick) -> new Result(query.id(), tick, Status.EXACT, 0, vehicles, new long[100], new int[100]);
        gateway.begin(0);
        Client feed = gateway.feed("a", START + 1);
        Client rider = gateway.single(0, START + 1);
        gateway.run(START + 1, START + 1);
        gateway.pass(200);

        assertThat(feed.ended).isTrue();
        assertThat(feed.events).isEmpty();
        assertThat(gateway.streams.isTooLarge(new SubscriptionRequest(
                        new Subject.Feed("a"), Format.BINARY, OptionalLong.empty(), 15_000, true)))
                .isTrue();
        assertThat(rider.statuses()).isEqualTo("e");
    }

    @Test
    void theCacheStaysWithinItsBytesAndGivesNoNumberAnothersName() {
        var cache = new NameCache(100_000);
        long[] numbers =
                LongStream.range(0, 5000).map(i -> Names.number("car " + i)).toArray();
        for (long number : numbers) {
            byte[] name = new byte[1 + (int) (number % Names.MAX_BYTES)];
            cache.put(new byte[][] {CachedName.of(number, 0, 9, name, 0, name.length)});
            assertThat(cache.bytes()).isLessThanOrEqualTo(100_000);
        }
        byte[][] found = new byte[numbers.length][];
        cache.find(numbers, 0, numbers.length, found, new Prefetch());

        var tick = new TickNames(gateway.cluster, SHARDS, 5);
        int[] hits = IntStream.range(0, found.length)
                .filter(i -> found[i] != null && tick.fits(found[i], numbers[i]))
                .toArray();
        assertThat(hits).hasSizeGreaterThan(100);
        assertThat(Arrays.stream(hits)).allMatch(i -> CachedName.length(found[i]) == 1 + numbers[i] % Names.MAX_BYTES);
    }
}
