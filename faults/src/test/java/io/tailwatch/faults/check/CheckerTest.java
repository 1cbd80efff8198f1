package io.tailwatch.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.faults.history.Event;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.faults.history.Event.Goal.Limits;
import io.tailwatch.faults.history.Event.Purpose;
import io.tailwatch.faults.history.Event.Topic;
import io.tailwatch.faults.history.Health;
import io.tailwatch.faults.history.History;
import io.tailwatch.log.ShardHash;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.roads.RoadGraph;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one flaw at a time in a clean history, which goes through its file. The answers are worked out by hand. */
class CheckerTest {
    private static final RoadGraph ONE_ROAD = new RoadGraph(
            new RoadGraph.Nodes(new long[] {0, 1}, new double[] {0, 0}, new double[] {0, 0.001}),
            new RoadGraph.Edges(new int[] {0}, new int[] {0}, new int[] {1}, new int[] {1000}));
    private static final Schedule CLOCK = Schedule.WALL;
    private static final int WINDOW = 4;
    private static final Query QUERY = Query.of(7, 1, 2);
    private static final Topic FEED = Topic.ofFeed(Query.DEFAULT_FEED);
    private static final long FIRST = 100;
    private static final long LAST = 110;
    private static final long TICK = 105;
    private static final long START_MS = TICK * 1000;

    @TempDir
    Path folder;

    private final List<Event> events = new ArrayList<>();

    /** The rider stands still, with vehicles 2 and 3 tied at 10 m on either side. */
    @BeforeEach
    void recordACleanRun() {
        events.add(new Event.Setup(History.FORMAT, CLOCK, WINDOW, true));
        events.add(new Event.Put(QUERY, false, reply(99_000, 200, "{\"first_tick\":100}")));
        events.add(new Event.Opened(1, FEED, FIRST, true, reply(99_500, 200, "")));
        for (long tick = FIRST; tick <= LAST; tick++) {
            send(tick, 1, 500, tick * 1000, "accepted");
            send(tick, 2, 400, tick * 1000, "accepted");
            send(tick, 3, 600, tick * 1000, "accepted");
            events.add(received(1, CLOCK.closeMillis(tick) + 50, answer(tick, 2, 3)));
        }
        events.add(new Event.Closed(1, CLOCK.deadlineMillis(LAST), false));
        events.add(new Event.Fault("none", 101_000, 102_000, List.of(0)));
    }

    private static Exchange reply(long atMs, int status, String body) {
        return new Exchange(0, atMs, atMs + 10, status, body);
    }

    private void send(long tick, long vehicle, int offsetDm, long atMs, String outcome) {
        String body = outcome.equals("accepted")
                ? "{\"accepted\":1,\"rejected\":[]}"
                : "{\"accepted\":0,\"rejected\":[{\"index\":0,\"reason\":\"" + outcome + "\"}]}";
        PositionBatch batch = new PositionBatch(tick, new long[] {vehicle}, new int[] {0}, new int[] {offsetDm});
        events.add(new Event.Sent(Purpose.PROBE, PositionBatchCodec.encode(batch), reply(atMs, 200, body)));
    }

    private static Result answer(long tick, long... vehicles) {
        return new Result(
                QUERY.id(), tick, Status.EXACT, 0, vehicles, new long[] {100 * WINDOW, 100 * WINDOW}, new int[2]);
    }

    private static Event.Received received(long stream, long atMs, Result result) {
        return received(stream, atMs, result.tick(), List.of(result));
    }

    private static Event.Received received(long stream, long atMs, long tick, List<Result> results) {
        byte[] json = ResultJson.writeFeedEvent(new FeedEvent(tick, CLOCK.deadlineMillis(tick), results));
        return new Event.Received(stream, atMs, tick, new String(json, StandardCharsets.UTF_8));
    }

    private int placeOfTheEvent() {
        return IntStream.range(0, events.size())
                .filter(i -> events.get(i) instanceof Event.Received received && received.id() == TICK)
                .findFirst()
                .orElseThrow();
    }

    private void deliver(long afterCloseMs, Result... results) {
        events.set(placeOfTheEvent(), received(1, CLOCK.closeMillis(TICK) + afterCloseMs, TICK, List.of(results)));
    }

    private Set<Rule> broken() throws IOException {
        Path file = folder.resolve("history.jsonl.gz");
        try (History history = new History(file)) {
            events.forEach(history);
        }
        HistoryEvidence evidence = new HistoryEvidence();
        History.read(file, evidence);
        return Checker.check(evidence, ONE_ROAD).broken();
    }

    @Test
    void passesACleanRun() throws IOException {
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAPositionLostFromTheResults() throws IOException {
        send(TICK, 4, 501, START_MS, "accepted");
        assertThat(broken()).containsExactly(Rule.WRONG_RESULT);
    }

    @Test
    void findsALostPositionThatNoResultShows() throws IOException {
        send(TICK, 4, 0, START_MS, "accepted");
        assertThat(broken()).isEmpty();
        send(TICK, 4, 0, START_MS + 4000, "late");
        assertThat(broken()).containsExactly(Rule.LOST_POSITION);
    }

    @Test
    void findsTwoPositionsForOneTick() throws IOException {
        send(TICK, 4, 0, START_MS, "accepted");
        send(TICK, 4, 1, START_MS, "accepted");
        assertThat(broken()).containsExactly(Rule.TWO_POSITIONS);
    }

    @Test
    void findsARefusedAttemptThatWasSaved() throws IOException {
        send(TICK, 4, 0, START_MS, "unavailable");
        send(TICK, 4, 0, START_MS + 4000, "accepted");
        assertThat(broken()).containsExactly(Rule.SAVED_AFTER_RESULT);
    }

    @Test
    void wantsEveryUnknownOutcomeResolved() throws IOException {
        send(TICK, 4, 0, START_MS, "unknown");
        assertThat(broken()).containsExactly(Rule.NO_OUTCOME);
        send(TICK, 4, 0, START_MS + 4000, "accepted");
        assertThat(broken()).isEmpty();
    }

    @Test
    void anOutcomeMayExpireUnknownOnlyIfItsShardWaitedItOut() throws IOException {
        int shard = ShardHash.shardOf(4, 2);
        events.add(new Event.WaitedOut(List.of(shard), 2, START_MS - 9000, START_MS - 3000));
        events.add(new Event.WaitedOut(List.of(shard), 2, START_MS + 3000, START_MS + 9000));
        events.add(new Event.WaitedOut(List.of(1 - shard), 2, START_MS, START_MS + 9000));
        send(TICK, 4, 0, START_MS, "unknown");
        send(TICK, 4, 0, START_MS + 200_000, "expired");
        assertThat(broken()).containsExactly(Rule.NO_OUTCOME);
        events.add(new Event.WaitedOut(List.of(0, 1), 2, START_MS, START_MS + 9000));
        assertThat(broken()).isEmpty();
        send(TICK, 5, 0, START_MS, "unknown");
        assertThat(broken()).containsExactly(Rule.NO_OUTCOME);
    }

    @Test
    void findsATickClosedEarly() throws IOException {
        send(TICK, 4, 0, START_MS, "late");
        assertThat(broken()).containsExactly(Rule.WRONG_REASON);
    }

    @Test
    void findsAWrongTie() throws IOException {
        deliver(50, answer(TICK, 3, 2));
        assertThat(broken()).containsExactly(Rule.WRONG_RESULT);
    }

    @Test
    void checksLateResultsToo() throws IOException {
        deliver(2000, answer(TICK, 3, 2).late());
        assertThat(broken()).containsExactly(Rule.WRONG_RESULT);
    }

    @Test
    void findsASkippedTick() throws IOException {
        events.remove(placeOfTheEvent());
        assertThat(broken()).containsExactly(Rule.SKIPPED_TICK);
    }

    @Test
    void findsARepeatedTick() throws IOException {
        events.add(placeOfTheEvent(), events.get(placeOfTheEvent()));
        assertThat(broken()).containsExactly(Rule.REPEATED_TICK);
    }

    @Test
    void findsATickRepeatedAfterAReconnect() throws IOException {
        events.add(new Event.Opened(2, FEED, TICK + 1, false, reply(START_MS, 200, "")));
        events.add(received(2, CLOCK.closeMillis(TICK), answer(TICK, 2, 3)));
        assertThat(broken()).containsExactly(Rule.REPEATED_TICK);
    }

    @Test
    void findsAQueryMissingFromItsFeed() throws IOException {
        deliver(50);
        assertThat(broken()).containsExactly(Rule.WRONG_QUERIES);
    }

    @Test
    void findsARefusedQueryInAFeed() throws IOException {
        events.add(new Event.Put(Query.of(8, 99, 1), false, reply(99_000, 503, "{}")));
        deliver(50, answer(TICK, 2, 3), Result.noPath(8, TICK));
        assertThat(broken()).containsExactly(Rule.WRONG_QUERIES);
    }

    @Test
    void findsAQueryThatWasForgotten() throws IOException {
        events.add(new Event.Put(QUERY, false, reply(START_MS, 200, "{\"first_tick\":106}")));
        assertThat(broken()).containsExactly(Rule.LOST_QUERY);
    }

    private void change(Query query, int use, boolean ends, long atMs, int status, long first, long last) {
        String body = "{\"rider\":%d,\"first_tick\":%d,\"last_tick\":%d}".formatted(query.rider(), first, last);
        events.add(new Event.Reused(query, use, ends, true, reply(atMs, status, body)));
    }

    private static Query reused(long rider) {
        return new Query(8, rider, 2, "other", List.of(), Query.AT_ONCE, Query.FOREVER);
    }

    /** Query 8 is for rider 98 at ticks 101 and 102, and for rider 99 from 103. */
    private void reuseAnId() {
        change(reused(98), 0, false, 100_500, 200, 101, 0);
        change(reused(98), 0, true, 102_500, 200, 101, 102);
        change(reused(99), 1, false, 102_600, 200, 103, 0);
    }

    @Test
    void aChangeThatTheRunEndedBeforeSettlingMayHaveBeenMadeButNotBeforeItWasSent() throws IOException {
        change(reused(98), 0, false, 100_500, 200, 101, 0);
        events.add(new Event.Opened(2, Topic.ofFeed("other"), 104, false, reply(103_000, 200, "")));
        events.add(received(2, CLOCK.closeMillis(104), 104, List.of()));
        events.add(new Event.Reused(reused(98), 0, true, false, reply(103_500, Exchange.NO_REPLY, "")));
        assertThat(broken()).isEmpty();
        events.set(
                events.size() - 1, new Event.Reused(reused(98), 0, true, false, reply(104_500, Exchange.NO_REPLY, "")));
        assertThat(broken()).containsExactly(Rule.WRONG_QUERIES);

        events.removeLast();
        change(reused(98), 0, true, 102_500, 200, 101, 102);
        events.add(received(2, CLOCK.closeMillis(105), Result.noPath(8, 105)));
        events.add(new Event.Reused(reused(99), 1, false, false, reply(104_500, Exchange.NO_REPLY, "")));
        assertThat(broken()).isEmpty();
        events.set(
                events.size() - 1,
                new Event.Reused(reused(99), 1, false, false, reply(105_500, Exchange.NO_REPLY, "")));
        assertThat(broken()).containsExactly(Rule.WRONG_QUERIES);
    }

    @Test
    void findsAChangeThatNoRepeatSettledInTheTimeForARecovery() throws IOException {
        change(reused(98), 0, false, 100_500, 200, 101, 0);
        events.add(new Event.Reused(reused(98), 0, true, false, reply(103_500, 504, "")));
        events.add(new Event.Reused(reused(98), 0, true, false, reply(164_000, 504, "")));
        assertThat(broken()).containsExactly(Rule.UNSETTLED_CHANGE);
        change(reused(98), 0, true, 165_000, 200, 101, 104);
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAQueryThatAnOldCopyEnded() throws IOException {
        reuseAnId();
        change(reused(99), 1, true, 108_500, 200, 103, 108);
        assertThat(broken()).isEmpty();
        events.removeLast();
        change(reused(99), 1, true, 108_500, 200, 103, 104);
        assertThat(broken()).containsExactly(Rule.UNDONE_CHANGE);
    }

    @Test
    void findsAQueryThatAnOldCopyRevived() throws IOException {
        reuseAnId();
        change(reused(99), 1, true, 104_500, 200, 103, 104);
        change(reused(99), 2, false, 108_500, 200, 106, 0);
        assertThat(broken()).containsExactly(Rule.UNDONE_CHANGE);
        events.removeLast();
        change(reused(97), 2, false, 108_500, 409, 0, 0);
        assertThat(broken()).containsExactly(Rule.UNDONE_CHANGE);
    }

    @Test
    void findsARequestWithNoVersionThatReachedALaterQuery() throws IOException {
        reuseAnId();
        events.add(new Event.NoVersion(8, 1, "DELETE", reply(104_500, 428, "")));
        assertThat(broken()).isEmpty();
        events.add(new Event.NoVersion(8, 1, "a resume", reply(104_600, 204, "")));
        assertThat(broken()).containsExactly(Rule.SERVED_WITHOUT_VERSION);
    }

    @Test
    void findsADeletedQueryThatALostRequestBroughtBack() throws IOException {
        events.add(new Event.Put(QUERY, false, reply(98_000, Exchange.NO_REPLY, "")));
        events.add(new Event.Deleted(QUERY.id(), reply(START_MS, 200, "{\"last_tick\":105}")));
        assertThat(broken()).containsExactly(Rule.WRONG_QUERIES);
    }

    @Test
    void findsAStreamThatPassesToTheNextQueryOfItsId() throws IOException {
        reuseAnId();
        events.add(new Event.Opened(2, new Topic("other", 8, 101), 102, false, reply(103_000, 200, "")));
        events.add(received(2, CLOCK.closeMillis(102), Result.noPath(8, 102)));
        assertThat(broken()).isEmpty();
        events.add(received(2, CLOCK.closeMillis(103), Result.noPath(8, 103)));
        assertThat(broken()).containsExactly(Rule.WRONG_QUERIES);
    }

    @Test
    void findsAResumeThatIsDeniedTheRestOfItsQuery() throws IOException {
        reuseAnId();
        events.add(new Event.Opened(2, new Topic("other", 8, 101), 102, false, reply(104_000, 204, "")));
        assertThat(broken()).containsExactly(Rule.UNEXPECTED);
    }

    @Test
    void findsAComputedResultThatAReconnectDoesNotGetThoughOnlyOneServerWasLost() throws IOException {
        resumeIncomplete();
        assertThat(broken()).containsExactly(Rule.INCOMPLETE_RESUME);
        events.add(new Event.Outage(List.of(1), START_MS + 2000, START_MS + 20_000));
        assertThat(broken()).containsExactly(Rule.INCOMPLETE_RESUME);
        events.add(new Event.Outage(List.of(2), START_MS + 30_000, START_MS + 40_000));
        assertThat(broken()).as("one after the other").containsExactly(Rule.INCOMPLETE_RESUME);
        events.add(new Event.Paused(3, START_MS + 31_000, START_MS + 32_000));
        assertThat(broken()).as("two at once").isEmpty();
    }

    @Test
    void withFiveReplicasOnlyAThirdLostServerExcusesIt() throws IOException {
        resumeIncomplete();
        events.add(new Event.Observed(reply(START_MS - 10_000, 200, "{\"replicas\":5}")));
        events.add(new Event.Outage(List.of(1, 2), START_MS + 30_000, START_MS + 40_000));
        assertThat(broken()).containsExactly(Rule.INCOMPLETE_RESUME);
        events.add(new Event.Paused(3, START_MS + 31_000, START_MS + 32_000));
        assertThat(broken()).isEmpty();
    }

    @Test
    void aResultThatWasNeverComputedMayBeIncompleteOnAReconnect() throws IOException {
        deliver(900, Result.incomplete(QUERY.id(), TICK));
        resumeIncomplete();
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAStreamThatWaitsForThePastThoughOnlyAnotherServerIsLost() throws IOException {
        events.add(new Event.Opened(2, FEED, TICK, false, reply(START_MS + 20_000, 200, "")));
        events.add(received(2, START_MS + 22_000, answer(TICK, 2, 3).late()));
        events.add(new Event.Outage(List.of(1), START_MS + 19_000, START_MS + 30_000));
        assertThat(broken()).containsExactly(Rule.HELD_UP);
        events.add(new Event.Paused(0, START_MS + 20_000, START_MS + 21_500));
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAStreamThatIsSilentUntilItEnds() throws IOException {
        events.add(new Event.Opened(2, FEED, TICK, false, reply(START_MS + 20_000, 200, "")));
        events.add(new Event.Closed(2, START_MS + 21_000, true));
        assertThat(broken()).isEmpty();
        events.set(events.size() - 1, new Event.Closed(2, START_MS + 22_000, true));
        assertThat(broken()).containsExactly(Rule.HELD_UP);
        events.add(
                events.size() - 1,
                received(2, START_MS + 20_100, answer(TICK, 2, 3).late()));
        assertThat(broken()).as("after one event").containsExactly(Rule.HELD_UP);
        events.add(new Event.Paused(0, START_MS + 20_200, START_MS + 21_500));
        assertThat(broken()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 503})
    void findsAResumeThatAReadyServerKeepsPuttingOff(int status) throws IOException {
        putOff(status, 20_000, 23_000);
        assertThat(broken()).as("it is not ready").isEmpty();
        for (long ms = 19_000; ms < 40_000; ms += 500) {
            events.add(new Event.Ready(0, START_MS + ms));
        }
        assertThat(broken()).containsExactly(Rule.HELD_UP);
        events.add(new Event.Voters(List.of(0, 1, 2), START_MS + 20_000));
        events.add(new Event.Paused(3, START_MS + 20_000, START_MS + 40_000));
        assertThat(broken()).as("one holder is left").containsExactly(Rule.HELD_UP);
        events.add(new Event.Paused(4, START_MS + 20_000, START_MS + 40_000));
        putOff(status, 30_000, 30_500);
        assertThat(broken())
                .as("a short stall of both, and another subscriber's one try")
                .isEmpty();
        putOff(status, 23_000, 25_000);
        assertThat(broken()).as("a long one").containsExactly(Rule.HELD_UP);
    }

    private void putOff(int status, long fromMs, long toMs) {
        for (long ms = fromMs; ms < toMs; ms += 500) {
            events.add(new Event.Opened(ms, FEED, TICK, false, reply(START_MS + ms, status, "")));
            if (status == 200) {
                events.add(new Event.Closed(ms, START_MS + ms + 400, true));
            }
        }
    }

    @Test
    void twoFaultsExcuseAWaitingStreamOnlyWhileBothLast() throws IOException {
        events.add(new Event.Opened(2, FEED, TICK, false, reply(START_MS + 40_000, 200, "")));
        events.add(received(2, START_MS + 42_000, answer(TICK, 2, 3).late()));
        events.add(new Event.Outage(List.of(0, 1, 2), 0, START_MS + 5000));
        assertThat(broken()).as("long over").containsExactly(Rule.HELD_UP);
        events.add(new Event.Outage(List.of(1), START_MS + 20_000, START_MS + 50_000));
        assertThat(broken()).as("alone").containsExactly(Rule.HELD_UP);
        events.add(new Event.Outage(List.of(2), START_MS + 43_000, START_MS + 50_000));
        assertThat(broken()).as("afterwards").containsExactly(Rule.HELD_UP);
        events.add(new Event.Outage(List.of(2), START_MS + 21_000, START_MS + 22_000));
        assertThat(broken()).as("one is long back").containsExactly(Rule.HELD_UP);
        events.add(new Event.Outage(List.of(2), START_MS + 38_000, START_MS + 39_000));
        assertThat(broken()).isEmpty();
        events.add(new Event.Voters(List.of(0, 1, 3), START_MS + 38_000));
        assertThat(broken()).as("one is no voter").containsExactly(Rule.HELD_UP);
    }

    @Test
    void aFaultExcusesAWaitingStreamOnlyForItsOwnLength() throws IOException {
        events.add(new Event.Opened(2, FEED, TICK, false, reply(START_MS + 40_000, 200, "")));
        events.add(received(2, START_MS + 50_000, answer(TICK, 2, 3).late()));
        events.add(new Event.Paused(0, START_MS + 41_000, START_MS + 42_000));
        assertThat(broken()).containsExactly(Rule.HELD_UP);
        for (long ms = 43_000; ms < 49_000; ms += 1000) {
            events.add(new Event.Put(QUERY, false, reply(START_MS + ms, 503, "")));
        }
        assertThat(broken()).as("refusing queries is no excuse").containsExactly(Rule.HELD_UP);
        events.add(new Event.Ready(0, START_MS + 49_000));
        assertThat(broken()).as("until its server is ready").isEmpty();
        events.add(new Event.Put(QUERY, false, reply(START_MS + 45_000, 200, "{\"first_tick\":100}")));
        assertThat(broken()).as("it took a query before that").containsExactly(Rule.HELD_UP);
        events.removeLast();
        events.add(new Event.Ready(0, START_MS + 45_000));
        assertThat(broken()).containsExactly(Rule.HELD_UP);
    }

    @Test
    void oneFaultNeverExcusesALostResultWhateverItsServerAndMoment() throws IOException {
        resumeIncomplete();
        events.add(new Event.Outage(List.of(1), CLOCK.closeMillis(TICK) + 50, START_MS + 10_000));
        assertThat(broken()).as("just as it was delivered").containsExactly(Rule.INCOMPLETE_RESUME);
        events.set(events.size() - 1, new Event.Outage(List.of(0), START_MS + 59_900, START_MS + 70_000));
        assertThat(broken()).as("of the stream's own server").containsExactly(Rule.INCOMPLETE_RESUME);
    }

    private void resumeIncomplete() {
        events.add(new Event.Opened(2, FEED, TICK, false, reply(START_MS + 60_000, 200, "")));
        events.add(received(2, START_MS + 60_100, Result.incomplete(QUERY.id(), TICK)));
    }

    @Test
    void findsALateResultMarkedExact() throws IOException {
        deliver(1300, answer(TICK, 2, 3).late());
        assertThat(broken()).isEmpty();
        deliver(1300, answer(TICK, 2, 3));
        assertThat(broken()).containsExactly(Rule.LATE_AS_EXACT);
    }

    @Test
    void aPauseExcusesOnlyWhatCouldHaveBeenWrittenBeforeIt() throws IOException {
        deliver(5000, answer(TICK, 2, 3));
        events.add(new Event.Paused(0, START_MS, START_MS + 6000));
        assertThat(broken()).containsExactly(Rule.LATE_AS_EXACT);
        events.set(events.size() - 1, new Event.Paused(0, CLOCK.closeMillis(TICK) + 40, START_MS + 6000));
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsAServerThatNeverRecovers() throws IOException {
        events.add(new Event.Fault("restart", 103_000, 104_000, List.of(0, 1)));
        assertThat(broken()).containsExactly(Rule.NO_RECOVERY);
    }

    @Test
    void findsAResultThatIsCertainBeforeANewGenerationHasFilledItsWindow() throws IOException {
        events.add(new Event.Renewed(0, 1, FIRST - 2 * WINDOW + 2));
        events.add(new Event.Renewed(0, 3, LAST + 1));
        assertThat(broken()).isEmpty();
        events.add(new Event.Renewed(0, 2, FIRST - 2 * WINDOW + 3));
        assertThat(broken()).containsExactly(Rule.CERTAIN_TOO_SOON);
    }

    @Test
    void onlyAGenerationThatBeganInAFaultGivesItMoreTime() {
        var health = new Health();
        var fault = new Event.Fault("two-lost", 100_000, 110_000, List.of(0));
        health.accept(new Event.Renewed(0, 1, 99));
        health.accept(new Event.Renewed(0, 3, 171));
        assertThat(health.recoveryLimit(fault, CLOCK, 60)).isEqualTo(170);
        health.accept(new Event.Renewed(0, 2, 130));
        assertThat(health.recoveryLimit(fault, CLOCK, 60)).isEqualTo(130 + 118 + 10);
    }

    @Test
    void findsEachPartOfAGoalThatIsReachedTooLate() throws IOException {
        deliver(50, Result.incomplete(QUERY.id(), TICK));
        for (long tick = TICK + 1; tick <= LAST; tick++) {
            var batch = new PositionBatch(tick, new long[] {1}, new int[] {0}, new int[] {500});
            Exchange accepted = reply(tick * 1000, 200, "{\"accepted\":1,\"rejected\":[]}");
            events.add(new Event.Sent(Purpose.TRAFFIC, PositionBatchCodec.encode(batch), accepted));
        }
        events.add(new Event.Goal(START_MS - 2000, List.of(0), new Limits(3, 3, 3)));
        assertThat(broken()).isEmpty();
        for (Limits tooShort : List.of(new Limits(2, 3, 3), new Limits(3, 2, 3), new Limits(3, 3, 2))) {
            events.set(events.size() - 1, new Event.Goal(START_MS - 2000, List.of(0), tooShort));
            assertThat(broken()).as("%s", tooShort).containsExactly(Rule.NO_RECOVERY);
        }
    }

    @Test
    void findsAMinorityThatGoesOnAnswering() throws IOException {
        events.add(new Event.Minority(0, 103_000, 109_000));
        assertThat(broken()).containsExactlyInAnyOrder(Rule.MINORITY_ANSWERED, Rule.MINORITY_STREAM);
    }
}
