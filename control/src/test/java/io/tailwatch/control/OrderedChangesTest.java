package io.tailwatch.control;

import static io.tailwatch.control.Rides.FEED;
import static io.tailwatch.control.Rides.end;
import static io.tailwatch.control.Rides.nanos;
import static io.tailwatch.control.Rides.query;
import static io.tailwatch.control.Rides.start;
import static io.tailwatch.model.ChangeOutcome.APPLIED;
import static io.tailwatch.model.ChangeOutcome.FULL;
import static io.tailwatch.model.ChangeOutcome.INVALID;
import static io.tailwatch.model.ChangeOutcome.NAME_TAKEN;
import static io.tailwatch.model.ChangeOutcome.OTHER_FEED;
import static io.tailwatch.model.ChangeOutcome.SUPERSEDED;
import static io.tailwatch.model.ChangeOutcome.TOO_OLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.testkit.Clashes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OrderedChangesTest {
    private static final long NOW = 1_800_000_000;
    private static final long RIDE = Names.number("ride");

    private final AppliedLog log = new AppliedLog(Schedule.WALL).atSecond(NOW);

    private List<ChangeOutcome> outcomes(long tick, Change... changes) {
        return log.change(tick, changes).stream().map(ChangeReceipt::outcome).toList();
    }

    private CommandReply startAll(Change... starts) {
        return log.apply(
                new Command.StartAll(NOW, QueryCodec.encodeChanges(List.of(starts)), QueryBook.PLAIN, log.limit));
    }

    private static Change untimed(Query query) {
        return new Change(query.id(), query.names().query(), query.feed(), StandingQuery.NO_TIME, query);
    }

    @Test
    void aNewerStartMovesTheTimeOrReplacesTheQueryWithNoTickBetween() {
        ChangeReceipt first = log.change(NOW, start("ride", "1", NOW)).getFirst();
        assertThat(log.change(NOW + 5, start("ride", "1", NOW), start("ride", "1", NOW + 1)))
                .containsExactly(first, first);
        assertThat(log.lives(RIDE))
                .singleElement()
                .extracting(StandingQuery::asOf)
                .isEqualTo(nanos(NOW + 1));

        Query later = new Query(RIDE, 2, 3, FEED, List.of(), NOW + 100, Query.FOREVER);
        assertThat(outcomes(NOW + 9, start(later, NOW + 1), start(later, NOW + 2)))
                .containsExactly(SUPERSEDED, APPLIED);
        assertThat(log.lives(RIDE).getFirst().lastTick()).isEqualTo(NOW + 9);
        assertThat(log.lives(RIDE).getLast().firstTick()).isEqualTo(NOW + 10);
    }

    @Test
    void eachQueryThatOneCommandStartsUnderAnIdHasItsOwnVersion() {
        log.change(
                NOW,
                start("ride", "1", NOW),
                start("ride", "2", NOW + 1),
                end("ride", NOW + 2),
                start("ride", "3", NOW + 3));

        assertThat(log.lives(RIDE))
                .hasSize(3)
                .extracting(StandingQuery::addedVersion)
                .doesNotHaveDuplicates()
                .allMatch(version -> version <= log.state.version());
    }

    @Test
    void withinOneTimeAndPartitionTheHighestOffsetDecidesInAnyOrderAndAfterARestore() {
        Random random = new Random(1);
        for (int ride = 0; ride < 200; ride++) {
            List<Change> written = new ArrayList<>();
            for (int offset = 0; offset < 4; offset++) {
                Change change =
                        random.nextBoolean() ? end("" + ride, NOW) : start("" + ride, "" + random.nextInt(2), NOW);
                written.add(change.at(new Sequence(ride % 3, 5_000_000L * ride + offset)));
            }
            Query last = written.getLast().query();
            for (int delivery = 0; delivery < 2; delivery++) {
                Collections.shuffle(written, random);
                log.change(NOW, written.toArray(Change[]::new));
                log.state = log.restored().state;
                assertThat(Rides.standing(log, ride).map(StandingQuery::query)).isEqualTo(Optional.ofNullable(last));
            }
        }
    }

    @Test
    void anEndOfAnotherPartitionWinsATieForGoodWhateverTheOffsets() {
        Random random = new Random(2);
        for (int ride = 0; ride < 100; ride++) {
            List<Change> written = new ArrayList<>(List.of(
                    end("" + ride, NOW).at(new Sequence(0, 5)),
                    start("" + ride, "1", NOW).at(new Sequence(0, 9_000_000)),
                    end("" + ride, NOW).at(ride % 2 == 0 ? new Sequence(1, 2) : null)));
            Collections.shuffle(written, random);
            log.change(NOW, written.toArray(Change[]::new));
            for (Change again : written) {
                log.change(NOW, again);
                assertThat(Rides.standing(log, ride)).isEmpty();
            }
        }
    }

    @Test
    void aStartFollowsItsOwnPartitionsEndThoughAnotherPartitionsStartCameFirst() {
        log.change(NOW, start("ride", "1", NOW).at(new Sequence(0, 1)));
        log.change(NOW, end("ride", NOW).at(new Sequence(1, 1)));
        log.change(NOW, start("ride", "2", NOW).at(new Sequence(1, 2)));

        assertThat(Rides.standing(log, RIDE)).isPresent();
    }

    @Test
    void aRideOfOneTimeStandsUnlessSomePartitionsLastChangeIsAnEndAndNoCopyChangesThat() {
        Random random = new Random(3);
        for (int ride = 0; ride < 500; ride++) {
            List<Change> written = new ArrayList<>();
            boolean[] endsLast = new boolean[3];
            for (int offset = 0; offset < 6; offset++) {
                int partition = random.nextInt(endsLast.length);
                endsLast[partition] = random.nextInt(3) == 0;
                Change change =
                        endsLast[partition] ? end("" + ride, NOW) : start("" + ride, "" + random.nextInt(2), NOW);
                written.add(change.at(new Sequence(partition, offset)));
            }
            Collections.shuffle(written, random);
            log.change(NOW, written.toArray(Change[]::new));
            Optional<StandingQuery> standing = Rides.standing(log, ride);
            assertThat(standing.isEmpty()).isEqualTo(endsLast[0] || endsLast[1] || endsLast[2]);

            log.state = log.restored().state;
            for (Change again : written) {
                log.change(NOW, again);
                assertThat(Rides.standing(log, ride)).isEqualTo(standing);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 99, 100})
    void anEndThatWasReadLaterWinsThoughItsQueueHasGoneBack(long offset) {
        Change start = start("ride", "1", NOW).at(new Sequence(0, 100, 10));
        log.change(NOW, start);
        log.state = log.restored().state;

        assertThat(outcomes(NOW, end("ride", NOW).at(new Sequence(0, offset, 11)), start))
                .containsExactly(APPLIED, SUPERSEDED);
        assertThat(Rides.standing(log, RIDE)).isEmpty();
    }

    @Test
    void aStartThatWaitedSinceBeforeItsQueueWentBackRevivesNothing() {
        log.change(NOW, end("ride", NOW).at(new Sequence(0, 3, 11)));
        log.change(NOW, start("ride", "1", NOW).at(new Sequence(0, 100, 10)));

        assertThat(Rides.standing(log, RIDE)).isEmpty();
    }

    @Test
    void aQueueThatIsReadAgainChangesNothingInWhateverOrderItFirstArrived() {
        Random random = new Random(4);
        for (int ride = 0; ride < 200; ride++) {
            List<Change> written = new ArrayList<>();
            List<Change> read = new ArrayList<>();
            for (int offset = 0; offset < 6; offset++) {
                written.add(random.nextBoolean() ? end("" + ride, NOW) : start("" + ride, "" + random.nextInt(2), NOW));
                read.add(written.getLast().at(new Sequence(0, offset, 10 + offset)));
            }
            Collections.shuffle(read, random);
            log.change(NOW, read.toArray(Change[]::new));
            Optional<StandingQuery> standing = Rides.standing(log, ride);
            assertThat(standing.map(StandingQuery::query))
                    .isEqualTo(Optional.ofNullable(written.getLast().query()));

            log.state = log.restored().state;
            for (int offset = 0; offset < written.size(); offset++) {
                log.change(NOW, written.get(offset).at(new Sequence(0, offset, 20 + offset)));
                assertThat(Rides.standing(log, ride)).isEqualTo(standing);
            }
        }
    }

    @Test
    void aCopyOfAQueueAtLowerOffsetsLeavesItsLastStartStandingAlsoUnderTheFloor() {
        log.change(NOW, end("ride", NOW).at(new Sequence(0, 99, 10)));
        log.change(NOW, start("ride", "1", NOW).at(new Sequence(0, 100, 11)), end("other", NOW + 1));
        log.skipTo(NOW + 8000);
        assertThat(outcomes(NOW + 8000, start("third", "1", NOW))).containsExactly(TOO_OLD);

        log.change(NOW + 8000, end("ride", NOW).at(new Sequence(0, 3, 12)));
        log.change(NOW + 8000, start("ride", "1", NOW).at(new Sequence(0, 4, 13)));

        assertThat(Rides.standing(log, RIDE)).isPresent();
    }

    @Test
    void aRepeatOfAnEndSucceedsAndLeavesALaterQueryThatHasNoTime() {
        assertThat(outcomes(NOW, start("ride", "1", NOW), end("ride", NOW), end("ride", NOW)))
                .containsOnly(APPLIED);
        log.add(NOW + 1, query("ride", "2", FEED));

        assertThat(outcomes(NOW + 2, end("ride", NOW))).containsExactly(SUPERSEDED);
        log.skipTo(NOW + 8000);
        assertThat(outcomes(-1, end("ride", NOW))).containsExactly(SUPERSEDED);
        assertThat(Rides.standing(log, RIDE)).isPresent();
    }

    @Test
    void aQueryThatHasNoTimeOutlastsAnOlderEndAfterARestoreToo() {
        log.atSecond(NOW).add(NOW, query("ride", "2", FEED));
        AppliedLog restored = AppliedLog.successor().atSecond(NOW + 60);
        restored.copy(log);
        long margin = Restorer.MARGIN;
        restored.apply(new Command.TakeOver(
                NOW + 60, NOW + 60, restored.state.version() + margin, log.state.lead() + margin, true));
        log.state = restored.atSecond(NOW + 61).state;

        assertThat(outcomes(NOW + 61, end("ride", NOW - 5))).containsExactly(SUPERSEDED);
        assertThat(outcomes(NOW + 61, end("ride", NOW + 5))).containsExactly(APPLIED);
    }

    @Test
    void aForgottenRowRaisesOnlyItsOwnFeedsFloorAndAnOldEndLeavesNoRow() {
        log.change(NOW, start("ride", "1", NOW - 9), end("ride", NOW - 5));
        log.skipTo(NOW + 4000);

        assertThat(outcomes(-1, end("ride", NOW - 7), start("ride", "1", NOW - 6), start("other", "1", NOW - 5)))
                .containsExactly(APPLIED, TOO_OLD, TOO_OLD);
        assertThat(log.state.rows().ids().bytes()).isZero();
        assertThat(outcomes(-1, start("ride", "1", NOW - 4), start(query("other", "1", "elsewhere"), NOW - 5)))
                .containsOnly(APPLIED);
    }

    @Test
    void aFastClockKeepsItsRowUntilItsTimeHasPassedAndOneTooFarAheadIsRefused() {
        assertThat(outcomes(NOW, end("ride", NOW + 3600), end("ride", NOW + 3601)))
                .containsExactly(APPLIED, INVALID);
        log.skipTo(NOW + 7000);
        assertThat(log.state.rows().feeds().floor(FEED)).isEqualTo(StandingQuery.NO_TIME);
        log.skipTo(NOW + 7300);
        assertThat(log.state.rows().feeds().floor(FEED)).isEqualTo(nanos(NOW + 3600));
    }

    @Test
    void aLeaderThatDoubtsItsClockForgetsNothingAndShortensNoHour() {
        log.change(NOW, end("ride", 5));
        log.apply(Command.Leap.at(1000 * (NOW + 1_000_000), "test", false));
        log.apply(Command.Leap.at(1000 * (NOW - 1_000_000), "test", false));
        log.change(NOW, end("other", 6));
        log.atSecond(NOW + 3600);

        assertThat(outcomes(NOW, start("ride", "1", 4), start("other", "1", 4))).containsOnly(SUPERSEDED);
    }

    @Test
    void aStartThatIsRefusedForItsNameOrFeedStaysRefusedAndTheHolderGoesOn() {
        Change holder = start(Clashes.ONE.first(), "1", NOW - 9);
        Change otherName = start(Clashes.ONE.second(), "2", NOW);
        Change otherFeed = start(query(Clashes.ONE.first(), "3", "elsewhere"), NOW);

        List<ChangeReceipt> receipts = log.change(
                NOW,
                holder,
                otherName,
                otherFeed,
                end(Clashes.ONE.second(), NOW + 1),
                end(Clashes.ONE.first(), NOW - 8));

        assertThat(receipts)
                .extracting(ChangeReceipt::outcome)
                .containsExactly(APPLIED, NAME_TAKEN, OTHER_FEED, NAME_TAKEN, APPLIED);
        assertThat(receipts.get(1).detail()).doesNotContain(Clashes.ONE.first());
        assertThat(outcomes(NOW, otherName, otherFeed)).containsExactly(NAME_TAKEN, SUPERSEDED);
        log.skipTo(NOW + 4000);
        assertThat(outcomes(-1, otherName, otherFeed)).containsOnly(TOO_OLD);
    }

    @Test
    void anEndForAnyFeedEndsTheQueryAndTurnsAwayOlderStartsOfAllFeeds() {
        Instant time = Instant.ofEpochSecond(NOW);
        log.change(
                NOW,
                start("ride", "1", NOW - 1),
                Change.end("ride", QueryBook.ANY_FEED, time),
                Change.end("other", QueryBook.ANY_FEED, time));

        assertThat(log.at(NOW + 1)).isEmpty();
        log.skipTo(NOW + 4000);
        Change older = start(query("other", "1", "elsewhere"), NOW);
        assertThat(outcomes(-1, older, start(query("third", "1", "elsewhere"), NOW)))
                .containsExactly(SUPERSEDED, APPLIED);
        log.skipTo(NOW + 90_000);
        assertThat(outcomes(-1, older)).containsExactly(TOO_OLD);
    }

    @Test
    void aBacklogOfOneRideAppliesWholeAndLeavesFewQueries() {
        log.change(NOW, start("ride", "first", NOW - 1));
        Change[] backlog = IntStream.rangeClosed(1, 20_000)
                .mapToObj(i -> Change.start(query("ride", "" + i, FEED), Instant.ofEpochSecond(NOW, i)))
                .toArray(Change[]::new);
        for (int part = 0; part < 2; part++) {
            assertThat(outcomes(NOW + 1 + part, Arrays.copyOfRange(backlog, 10_000 * part, 10_000 * (part + 1))))
                    .containsOnly(APPLIED);
        }

        assertThat(log.lives(RIDE)).hasSizeLessThan(20);
        assertThat(List.of(log.at(NOW + 1), log.at(NOW + 2), log.at(NOW + 3)))
                .map(queries -> queries.getFirst().rider())
                .containsExactly(Names.number("first"), 10_000L, 20_000L);
    }

    @Test
    void aStartThatIsRepeatedAtALaterOffsetOutlastsNoEndWithoutATime() {
        log.change(NOW, start("ride", "1", NOW).at(new Sequence(0, 1)));
        log.endPlain(NOW, RIDE);

        assertThat(outcomes(NOW, start("ride", "1", NOW).at(new Sequence(0, 2))))
                .containsExactly(SUPERSEDED);
    }

    @Test
    void aQueueTakesOverAQueryThatALaggingSinkAddedAfterItsRidesEnd() {
        log.add(NOW, query("ride", "1", FEED));

        assertThat(outcomes(NOW, start("ride", "1", NOW - 9).at(new Sequence(0, 0)), end("ride", NOW - 5)))
                .containsOnly(APPLIED);
    }

    @Test
    void aQueryThatWasAddedByNumberTakesTheNamesOfARepeat() {
        Query named = query(Clashes.ONE.first(), "ann", FEED);
        log.addPlain(NOW, named.named(QueryNames.NONE));
        AppliedLog standby = AppliedLog.successor("http://test").atSecond(NOW);
        standby.copy(log);
        log.addPlain(NOW, named);
        standby.copy(log);

        assertThat(standby.lives(named.id())).map(StandingQuery::query).containsExactly(named);
        assertThat(outcomes(NOW, end(Clashes.ONE.second(), NOW + 1))).containsExactly(NAME_TAKEN);
    }

    @Test
    void aFloorGivesItsTimeToQueriesWithNoneAndANewerStartGivesThemTheirNames() {
        Query named = query("ride", "rider", FEED);
        long version = log.add(NOW, named.named(QueryNames.NONE), query("5", "5", "elsewhere"))
                .addedVersions()[0];
        log.apply(new Command.RaiseFloor(NOW, FEED, nanos(NOW), -1, 10));
        log.apply(new Command.RaiseFloor(NOW, FEED, nanos(NOW - 100), -1, 10));

        assertThat(outcomes(NOW, end("ride", NOW - 1), start("other", "1", NOW), start(named, NOW + 1)))
                .containsExactly(SUPERSEDED, TOO_OLD, APPLIED);
        assertThat(log.lives(RIDE))
                .containsExactly(new StandingQuery(named, NOW + 1, Query.FOREVER, version, nanos(NOW + 1)));
        assertThat(log.lives(5).getFirst().asOf()).isEqualTo(StandingQuery.NO_TIME);
        assertThat(log.endPlain(NOW, RIDE).refusal()).isNull();
    }

    @Test
    void whatDoesNotFitLeavesNoTraceAndEndsHaveRoomAWhileLonger() {
        log.limit = new QueryLimit(100_000, 500, 0);
        Change[] starts = IntStream.range(0, 200)
                .mapToObj(i -> start("ride " + i, "1", NOW))
                .toArray(Change[]::new);
        assertThat(outcomes(NOW, starts)).startsWith(APPLIED).endsWith(FULL);
        assertThat(log.state.rows().ids().of(starts[199].id())).isEmpty();
        assertThat(outcomes(NOW, start("ride 0", "1", NOW + 1), end("ride 199", NOW)))
                .containsOnly(APPLIED);

        Change[] ends =
                IntStream.range(0, 2000).mapToObj(i -> end("none " + i, NOW)).toArray(Change[]::new);
        assertThat(outcomes(NOW, ends)).startsWith(APPLIED).endsWith(FULL);
        assertThat(log.endPlain(NOW, 5).refusal()).isEqualTo(Kind.TOO_MANY);
        assertThat(log.limit.bytesOf(log.state.load())).isLessThan(107_000);
        assertThat(outcomes(NOW, end("ride 1", NOW))).containsExactly(APPLIED);

        log.skipTo(NOW + 4000);
        assertThat(outcomes(-1, start("ride 198", "1", NOW + 1))).containsExactly(APPLIED);
    }

    @Test
    void startsThatMustAllApplyLeaveNothingIfOneIsRefused() {
        log.change(NOW, end("ended", NOW));
        Change plain = untimed(query("plain", "1", FEED));

        assertThat(startAll(plain, start("ride", "1", NOW), start("ended", "1", NOW))
                        .refusal())
                .isEqualTo(Kind.OVERTAKEN);
        assertThat(startAll(start("ride", "1", NOW), untimed(query("ended", "1", FEED)))
                        .refusal())
                .isEqualTo(Kind.NEEDS_VERSION);
        assertThat(startAll(start("ride", "1", NOW), start("ride", "2", NOW + 1))
                        .refusal())
                .isEqualTo(Kind.CONFLICT);
        assertThat(log.at(NOW + 1)).isEmpty();

        assertThat(startAll(plain, start("ride", "1", NOW)).receipts()).hasSize(2);
        assertThat(log.at(NOW + 1)).hasSize(2);
    }

    @Test
    void theFloorsOfTooManyFeedsJoinOneForAll() {
        for (int i = 0; i < FeedTable.SPARE + 500; i++) {
            log.apply(new Command.RaiseFloor(NOW, "feed " + i, nanos(NOW), -1, 10));
        }
        log.pass(NOW + 3601, NOW + 3610);

        assertThat(log.state.rows().feeds().size()).isEqualTo(FeedTable.SPARE);
        assertThat(outcomes(-1, start(query("ride", "1", "feed 0"), NOW))).containsExactly(TOO_OLD);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/restores/delayed-start-runs-after-a-restore.md",
            withExceptions = AssertionError.class)
    void aRestoredClusterRunsNoDelayedStartOfARideThatEndedAfterItsBackup() {
        AppliedLog restored = log.succeededAt(NOW + 60, true);
        Change start = start("ride", "1", NOW + 1);
        log.change(NOW + 1, start, end("ride", NOW + 2));

        restored.change(NOW + 60, start);

        assertThat(Rides.standing(restored, RIDE)).isEmpty();
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka/kafka-records-that-only-a-timestamp-orders.md",
            withExceptions = AssertionError.class)
    void aQueuesRecordThatWasTooFarAheadStaysRefused() {
        Change start = start("ride", "1", NOW + 7200).at(new Sequence(0, 0));
        log.change(NOW, start);
        log.skipTo(NOW + 4000);

        assertThat(outcomes(-1, start)).doesNotContain(APPLIED);
    }
}
