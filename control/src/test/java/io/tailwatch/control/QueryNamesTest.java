package io.tailwatch.control;

import static io.tailwatch.model.ChangeOutcome.APPLIED;
import static io.tailwatch.model.ChangeOutcome.FULL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.testkit.Clashes;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueryNamesTest {
    private static final long NOW = 1_800_000_000;
    private static final Clashes.Pair CLASH = Clashes.ONE;

    private final AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(NOW);

    private static Query excluding(String id, String rider, List<String> names) {
        return new Query(
                Names.number(id),
                Names.number(rider),
                100,
                "app",
                names.stream().map(Names::number).toList(),
                Query.AT_ONCE,
                Query.FOREVER,
                Measure.TRAIL,
                new QueryNames(Names.nameOf(id), Names.nameOf(rider), names));
    }

    /** With the longest names that there are. */
    private static Query largest(int number) {
        List<String> names = IntStream.range(0, 2 + Query.MAX_EXCLUDED)
                .mapToObj(i -> "%04d %02d".formatted(number, i) + "\uD83D\uDE97".repeat(Names.MAX_CHARS - 7))
                .toList();
        return excluding(names.get(0), names.get(1), names.subList(2, names.size()));
    }

    @Test
    void namesSurviveACheckpointABackupAndASwitchAndTheRegionsGetNone() {
        Query query = excluding("a \"ride\"\n", "caf\u00e9", List.of("007", "</script>"));
        log.add(NOW, query);

        for (AppliedLog next :
                List.of(log.restored(), log.succeededAt(NOW + 5, true), log.succeededAt(NOW + 5, false))) {
            assertThat(next.lives(query.id())).extracting(StandingQuery::query).containsExactly(query);
            assertThat(next.at(NOW + 5)).containsExactly(query.named(QueryNames.NONE));
            assertThat(next.state.load()).isEqualTo(log.state.load());
        }
        assertThat(log.state.load().tableBytes())
                .isGreaterThan(QueryLoad.of(query.named(QueryNames.NONE)).tableBytes());
    }

    @Test
    void anotherNameWithTheSameNumberReachesNothingWhileTheIdIsRemembered() {
        Query other = Query.of(CLASH.second(), "1", 3);
        long version = log.add(NOW, Query.of(CLASH.first(), "1", 3)).addedVersions()[0];

        assertThat(List.of(
                        log.add(NOW, other),
                        log.apply(new Command.ReplaceQuery(version, (Command.AddQueries) log.adding(NOW, other))),
                        log.apply(new Command.EndQuery(
                                NOW,
                                CLASH.number(),
                                null,
                                QueryBook.PLAIN,
                                Command.AT_ONCE,
                                true,
                                CLASH.second(),
                                null))))
                .allSatisfy(reply -> {
                    assertThat(reply.refusal()).isEqualTo(Kind.CONFLICT);
                    assertThat(reply.message()).contains("another name").doesNotContain(CLASH.first());
                });
        assertThat(log.at(NOW + 1)).hasSize(1);

        log.end(NOW + 1, CLASH.number());
        assertThat(log.succeededAt(NOW + 5, true).add(NOW + 5, other).refusal()).isEqualTo(Kind.CONFLICT);
        log.skipTo(NOW + 4000);
        assertThat(log.add(-1, other).refusal()).isNull();
    }

    @Test
    void aNamesNumberMeansTheSameButAnotherNameIsAnotherBody() {
        Query query = excluding("7", CLASH.first(), List.of(Clashes.OTHER.first()));
        long version = log.add(NOW, query).addedVersions()[0];

        assertThat(log.addPlain(NOW, query.named(QueryNames.NONE)).addedVersions())
                .containsExactly(version);
        assertThat(Stream.of(
                        log.add(NOW, excluding("7", CLASH.second(), List.of(Clashes.OTHER.first()))),
                        log.add(NOW, excluding("7", CLASH.first(), List.of(Clashes.OTHER.second()))),
                        log.add(NOW, Query.of(CLASH.first(), "1", 3), Query.of(CLASH.second(), "1", 3))))
                .extracting(CommandReply::refusal)
                .containsOnly(Kind.CONFLICT);
    }

    @Test
    void aCopyOfLongNamesComesInCommandsThatFitTheLog() {
        IntStream.range(0, 400).forEach(i -> log.add(NOW, largest(i)));
        // One id's queries must fit a single command.
        Query reused = largest(400);
        List<ChangeOutcome> outcomes = IntStream.range(0, 200)
                .mapToObj(i -> log.change(
                                NOW + i,
                                Rides.start(reused.by(i % 2 == 0 ? Measure.TRAIL : Measure.SAME_TICK), NOW + i))
                        .getFirst()
                        .outcome())
                .toList();

        assertThat(outcomes).startsWith(APPLIED).contains(FULL);
        assertThat(AppliedLog.successor().copy(log))
                .allSatisfy(command -> assertThat(Json.write(command).length).isLessThan(Groups.MAX_ENTRY_BYTES - 200));
    }

    @Test
    void tooManyLongNamesAreRefusedIfTheyMustApplyTogetherAndOtherwiseSentInParts() {
        var cluster = new SimulatedControl();
        QueryBook book = cluster.servers.get(3).book;
        List<Query> queries =
                IntStream.range(0, 300).mapToObj(QueryNamesTest::largest).toList();
        List<Change> starts =
                queries.stream().map(query -> Rides.start(query, 1)).toList();

        for (var refused : List.of(book.add(queries, QueryBook.PLAIN), book.startAll(starts, QueryBook.PLAIN))) {
            assertThatThrownBy(() -> cluster.await(refused))
                    .cause()
                    .hasMessageContaining("send fewer")
                    .isInstanceOfSatisfying(
                            ChangeException.class,
                            cause -> assertThat(cause.kind()).isEqualTo(Kind.TOO_LARGE));
        }
        assertThat(book.standing(-1, 1000).queries()).isEmpty();

        assertThat(cluster.await(book.apply(starts))).hasSize(300).allMatch(receipt -> receipt.outcome() == APPLIED);
        assertThat(book.standing(-1, 1000).queries())
                .extracting(StandingQuery::query)
                .containsExactlyInAnyOrderElementsOf(queries);
    }
}
