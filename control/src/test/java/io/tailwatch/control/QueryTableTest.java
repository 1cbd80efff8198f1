package io.tailwatch.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryTableTest {
    private final AppliedLog log = new AppliedLog(Schedule.WALL);

    private static Query[] many(long from, int count, int k, long untilTick) {
        return LongStream.range(from, from + count)
                .mapToObj(id -> new Query(id, id, k, "app", List.of(), Query.AT_ONCE, untilTick))
                .toArray(Query[]::new);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 300})
    void everyIndexAndCountAgreesWithTheListOfLives(int ids) {
        Random random = new Random(ids);
        QuerySet before = QuerySet.EMPTY;
        for (long now = 100; now < 200; now++) {
            long tick = now;
            log.apply(new Command.Fix(tick));
            for (int change = 0; change < ids / 3; change++) {
                long id = random.nextInt(ids);
                long from = random.nextBoolean() ? Query.AT_ONCE : tick + random.nextInt(5);
                long until = random.nextBoolean() ? Query.FOREVER : tick + 4 + random.nextInt(5);
                Query query = new Query(
                                id, random.nextInt(40), 1 + random.nextInt(100), "f" + id % 3, List.of(), from, until)
                        .by(id % 4 == 0 ? Measure.TRAIL : Measure.SAME_TICK);
                log.apply(
                        random.nextInt(50) == 0
                                ? log.endingFeed(tick, query.feed())
                                : random.nextBoolean() ? log.adding(tick, query) : log.ending(tick, id));
            }
            QueryTable table = (random.nextInt(10) == 0 ? log.restored() : log).state.queries();
            List<StandingQuery> lives = LongStream.range(0, ids)
                    .boxed()
                    .flatMap(id -> table.lives(id).stream())
                    .map(StoredQuery::standing)
                    .toList();
            List<StandingQuery> covering =
                    lives.stream().filter(life -> life.covers(tick)).toList();
            List<StandingQuery> standing =
                    lives.stream().filter(life -> life.lastTick() > tick).toList();

            assertThat(covering).extracting(life -> life.query().id()).doesNotHaveDuplicates();
            assertThat(table.ofFeed("f1", tick - 3, tick))
                    .isEqualTo(lives.stream()
                            .filter(life -> life.query().feed().equals("f1"))
                            .filter(life ->
                                    LongStream.rangeClosed(tick - 3, tick).anyMatch(life::covers))
                            .toList());
            assertThat(table.ofFeed("f1", tick, tick))
                    .isEqualTo(covering.stream()
                            .filter(life -> life.query().feed().equals("f1"))
                            .toList());
            assertThat(table.load().standing()).isEqualTo(standing.size());
            assertThat(table.load().sumOfK())
                    .isEqualTo(standing.stream()
                            .map(StandingQuery::query)
                            .mapToLong(query -> query.measure() == Measure.TRAIL ? 2L * query.k() + 20 : query.k())
                            .sum());
            assertThat(table.load().trails())
                    .isEqualTo(standing.stream()
                            .filter(life -> life.query().measure() == Measure.TRAIL)
                            .count());
            QuerySet set = new QuerySet(table, tick);
            for (long each = 0; each < 40; each++) {
                long rider = each;
                assertThat(set.ofRider(rider))
                        .isEqualTo(covering.stream()
                                .map(StandingQuery::query)
                                .filter(query -> query.rider() == rider)
                                .toList());
                if (!set.ofRider(rider).equals(before.ofRider(rider))) {
                    assertThat(set.ridersChangedSince(before)).contains(rider);
                    assertThat(before.ridersChangedSince(set)).contains(rider);
                }
            }
            before = random.nextInt(3) == 0 ? before : set;
        }
    }

    @Test
    void aTickLearnsOnlyOfWhatChangedUnlessThatIsForgotten() {
        log.add(100, many(0, 10_000, 10, Query.FOREVER));
        log.add(100, many(10_000, 10_000, 10, 102));
        log.end(101, 3);
        log.add(101, Query.of(20_000, 77_777, 10));
        log.apply(new Command.Fix(102));
        QuerySet old = new QuerySet(log.state.queries(), 101);
        assertThat(new QuerySet(log.state.queries(), 102).ridersChangedSince(old))
                .containsExactlyInAnyOrder(3, 77_777);

        LongStream.range(103, 300).forEach(tick -> log.apply(new Command.Fix(tick)));
        assertThat(log.state.queries().lives(3)).isEmpty();
        assertThat(new QuerySet(log.state.queries(), 299).ridersChangedSince(old))
                .contains(3);
    }

    @Test
    void aCrowdThatEndedTogetherIsForgottenOverSeveralEntries() {
        for (int part = 0; part < 3; part++) {
            log.add(100, many(10_000L * part, 10_000, 10, 102));
        }
        for (long tick = 101; log.state.queries().load().held() == 30_000; tick++) {
            log.apply(new Command.Fix(tick));
        }
        assertThat(log.state.queries().load().held()).isBetween(19_000L, 20_000L);

        AppliedLog copy = log.restored();
        copy.apply(Command.NOTHING);
        copy.apply(Command.NOTHING);
        assertThat(copy.state.queries().load()).isEqualTo(QueryLoad.NONE);
        assertThat(copy.state.queries().ids()).isZero();
    }

    @Test
    void evenALoneRiderIsForgottenAnHourAfterItsQueryEnded() {
        log.add(100, Query.of(7, 5, 10));
        log.end(110, 7);
        LongStream.rangeClosed(111, 3710).forEach(tick -> log.apply(new Command.Fix(tick)));
        assertThat(log.state.queries().lives(7)).hasSize(1);
        log.apply(new Command.Fix(3711));
        assertThat(log.state.queries().lives(7)).isEmpty();
    }

    @Test
    void requestsMadeAtOnceCannotOverfillTheMemoryAndThoseThatStandCarryOn() {
        log.limit = new QueryLimit(100 * (QueryLimit.TABLE_BYTES + 50 + 10 * 1000), 50, 1000);
        Command one = log.adding(100, many(0, 60, 10, 110));
        Command other = log.adding(100, many(100, 60, 10, Query.FOREVER));

        assertThat(log.apply(one).refusal()).isNull();
        CommandReply refused = log.apply(other);
        assertThat(refused.refusal()).isEqualTo(Kind.TOO_MANY);
        assertThat(refused.message()).contains("memory for queries", "60 queries stand", "room for 40 more");
        assertThat(log.add(100, many(200, 5, 100, Query.FOREVER)).refusal()).isEqualTo(Kind.TOO_MANY);
        Query[] excluding = many(200, 40, 10, Query.FOREVER);
        excluding[0] = new Query(200, 1, 10, "app", List.of(9L), Query.AT_ONCE, Query.FOREVER);
        assertThat(log.add(100, excluding).refusal()).isEqualTo(Kind.TOO_MANY);
        excluding[0] = Query.of(200, 1, 10).by(Measure.TRAIL);
        assertThat(log.add(100, excluding).refusal()).isEqualTo(Kind.TOO_MANY);
        assertThat(log.add(100, many(200, 40, 10, Query.FOREVER)).refusal()).isNull();
        assertThat(log.add(110, many(300, 58, 10, Query.FOREVER)).refusal())
                .as("once 60 have run out")
                .isNull();

        log.limit = new QueryLimit(1, 50, 1000);
        assertThat(log.add(110, many(200, 40, 10, Query.FOREVER)).refusal())
                .as("a repeat")
                .isNull();
        assertThat(log.end(110, 200).refusal()).isNull();
        assertThat(log.restored().at(111)).hasSize(97);
    }

    @Test
    void theTableHasALimitInAnyHeap() {
        log.limit = new QueryLimit(Long.MAX_VALUE, 0, 0, 100 * QueryLimit.TABLE_BYTES);

        assertThat(log.add(100, many(0, 60, 10, Query.FOREVER)).refusal()).isNull();
        assertThat(log.add(100, many(100, 41, 10, Query.FOREVER)).message()).contains("room for 40 more");
        assertThat(log.add(100, many(100, 40, 10, Query.FOREVER)).refusal()).isNull();
    }

    @Test
    void onlyTheLimitsOfEarlierReleasesStopAtTwoMillionIds() {
        byte[] logged =
                "{\"max_bytes\":8000000000,\"bytes_per_query\":1,\"bytes_per_k\":1}".getBytes(StandardCharsets.UTF_8);
        QueryLimit present = new QueryLimit(8_000_000_000L, 1, 1);

        assertThat(Json.read(logged, QueryLimit.class).roomFor(10, QueryLoad.NONE))
                .isEqualTo(2_000_000);
        assertThat(Json.read(Json.write(present), QueryLimit.class).roomFor(10, QueryLoad.NONE))
                .isGreaterThan(13_000_000);
    }

    @Test
    void aRiderCountsOnlyUntilItsLastQueryHasEnded() {
        log.apply(log.adding(
                100, new Query(1, 7, 1, "app", List.of(), Query.AT_ONCE, 105), Query.of(2, 7, 1), Query.of(3, 8, 1)));
        log.apply(log.ending(101, 2));
        log.apply(log.ending(101, 3));
        log.apply(new Command.Fix(105));
        assertThat(log.state.queries().hasRider(7)).isTrue();
        assertThat(log.state.queries().hasRider(8)).isFalse();
        log.apply(new Command.Fix(106));
        assertThat(log.state.queries().hasRider(7)).isFalse();
        assertThat(log.state.queries().lives(1)).hasSize(1);
    }
}
