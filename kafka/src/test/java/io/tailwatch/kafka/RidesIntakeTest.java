package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.StandingQuery;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.errors.ConnectException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
class RidesIntakeTest {
    private static final String ONE = "car-0bf78e0e51069037";
    private static final String WITH_ITS_HASH = "car-20d67af0a5be8ee3";

    private final StubCluster cluster = new StubCluster(1000, 500);
    private final MemoryOldState state = new MemoryOldState();
    private final Settings settings = cluster.settings(RidesSink.definition(), Map.of());
    private final StubWorker worker = new StubWorker(2, context -> new RidesIntake(settings, context, state));
    private final long now = System.currentTimeMillis();

    RidesIntakeTest() throws IOException {}

    @AfterEach
    void close() {
        worker.close();
        cluster.close();
    }

    private void write(long ride, String event, long timestamp, String more) {
        worker.write(0, timestamp, event + ride, "{'ride':%d,'event':'%s','rider':5%s}".formatted(ride, event, more));
    }

    private StandingQuery query(long ride) {
        return Objects.requireNonNull(cluster.queries.running().get(ride));
    }

    @Test
    void aStartWithoutRoomHoldsBackItsOffsetAndNothingElse() throws InterruptedException {
        cluster.queries.setRoom(1);
        write(1, "start", now, "");
        worker.drain();
        cluster.queries.setRoom(0);
        write(2, "start", now, "");
        worker.step(1);
        write(1, "end", now, "");
        worker.runUntil(() -> cluster.queries.running().isEmpty());
        assertThat(worker.committed(0)).isEqualTo(1);

        cluster.queries.setRoom(1);
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @Test
    void aStartThatIsTriedAgainKeepsItsPlaceInTheOrderOfReading() throws InterruptedException {
        cluster.queries.setRoom(0);
        write(1, "start", now, "");
        worker.runUntil(() -> cluster.queries.received().size() >= 2);
        write(1, "end", now, "");
        worker.drain();

        assertThat(cluster.queries.received().stream()
                        .map(change -> Objects.requireNonNull(change.sequence()).readAt())
                        .distinct())
                .hasSize(2)
                .isSorted();
    }

    @Test
    void tooManyStartsWithoutRoomAreDeadLetters() throws InterruptedException {
        cluster.queries.setRoom(0);
        for (int ride = 0; ride <= RidesIntake.MOST_WITHOUT_ROOM; ride++) {
            write(ride, "start", now, "");
        }
        worker.runUntil(() -> !worker.refusals.isEmpty());
        assertThat(worker.refusals.values()).containsExactly("full");

        cluster.queries.setRoom(Integer.MAX_VALUE);
        int refused =
                Integer.parseInt(worker.refusals.keySet().iterator().next().replace("start", ""));
        worker.refusals.clear();
        worker.restart();
        worker.offset(StubWorker.partition(0), refused);
        worker.step(1);
        while (worker.committed(0) <= refused) {
            worker.step(0);
        }
        assertThat(cluster.queries.running()).doesNotContainKey((long) refused);
    }

    @Test
    void aRepeatedStartChangesNothingAndAnotherReplacesTheQueryWithNoEnd() throws InterruptedException {
        write(1, "start", now - 9000, "");
        worker.drain();
        StandingQuery first = query(1);
        write(1, "start", now - 5000, "");
        worker.drain();
        assertThat(query(1).query()).isEqualTo(first.query());
        assertThat(query(1).addedVersion()).isEqualTo(first.addedVersion());

        write(1, "start", now, ",'k':3");
        worker.drain();
        assertThat(query(1).query().k()).isEqualTo(3);
        assertThat(cluster.queries.ends()).isZero();
    }

    @Test
    void aStartCorrectsOneWithItsTimeAndTheirEndStillWins() throws InterruptedException {
        String time = ",'time':" + now / 1000;
        write(1, "start", now, time);
        write(1, "start", now, time + ",'exclude':[7]");
        write(2, "start", now, time);
        write(2, "end", now, time);
        write(2, "start", now, time + ",'k':3");
        worker.drain();
        StandingQuery corrected = query(1);
        assertThat(corrected.query().exclude()).containsExactly(7L);
        assertThat(worker.refusals).isEmpty();

        worker.resetOffsets();
        worker.drain();
        assertThat(cluster.queries.running().values()).containsExactly(corrected);
    }

    @Test
    void aStartThatDiffersFromItsTieInAnotherPartitionIsADeadLetter() throws InterruptedException {
        String start = "{'ride':1,'event':'start','rider':%d,'time':%d}";
        worker.write(0, now, "first", start.formatted(5, now));
        worker.drain();
        worker.write(1, now, "same", start.formatted(5, now));
        worker.write(1, now, "other", start.formatted(6, now));
        worker.drain();

        assertThat(worker.refusals).isEqualTo(Map.of("other", "superseded"));
    }

    @Test
    void aRepeatMayListItsExclusionsInAnotherOrder() throws InterruptedException {
        write(1, "start", now - 9000, ",'exclude':['cab',7,'van']");
        worker.drain();
        long version = query(1).addedVersion();
        write(1, "start", now, ",'exclude':['van','cab',7]");
        worker.drain();
        assertThat(query(1).addedVersion()).isEqualTo(version);
        assertThat(query(1).query().names().exclude()).containsExactly("cab", "van");
    }

    @Test
    void aRideIsSentWithItsNames() throws InterruptedException {
        worker.write(0, now, "", "{'ride':'trip/1','event':'start','rider':'ana'}");
        worker.drain();
        assertThat(query(Names.number("trip/1")).query().names()).isEqualTo(new QueryNames("trip/1", "ana", List.of()));
    }

    @Test
    void aRepeatedStartRevivesNoRideThoughTheTaskKnowsNothingOfItsEnd() throws InterruptedException {
        write(1, "end", now, ",'time':" + now);
        worker.drain();
        worker.restart();
        write(1, "start", now, ",'time':" + (now - 5000));
        worker.drain();
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void recordsWithNoTimeGoByTimestampAndThenByOffset() throws InterruptedException {
        write(1, "start", now, "");
        write(1, "end", now, "");
        write(2, "end", now, "");
        write(2, "start", now, "");
        write(3, "start", now, "");
        write(3, "end", now - 1, "");
        for (int delivery = 0; delivery < 2; delivery++) {
            worker.drain();
            assertThat(cluster.queries.running()).containsOnlyKeys(2L, 3L);
            assertThat(worker.refusals).containsEntry("end3", "superseded").doesNotContainKey("end1");
            worker.resetOffsets();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acrossPartitionsTheLaterTimestampDecidesWhicheverIsReadFirst(boolean laterFirst) throws InterruptedException {
        Runnable earlier = () -> {
            write(1, "start", now - 1, "");
            write(2, "end", now - 1, "");
        };
        Runnable later = () -> {
            worker.write(1, now, "", "{'ride':1,'event':'end'}");
            worker.write(1, now, "", "{'ride':2,'event':'start','rider':5}");
        };
        for (Runnable records : laterFirst ? List.of(later, earlier) : List.of(earlier, later)) {
            records.run();
            worker.drain();
        }
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @Test
    void andAnEndFollowsAStartOfTheSameTimestamp() throws InterruptedException {
        write(2, "start", now, "");
        write(1, "start", now, "");
        worker.write(1, now, "", "{'ride':1,'event':'end'}");
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @Test
    void aRideNeitherReplacesNorEndsAnotherFeedsQuery() throws InterruptedException {
        cluster.queries.addOverHttp(Query.of(1, 77, 3));
        StandingQuery other = query(1);

        write(1, "start", now - 1000, "");
        worker.drain();
        assertThat(query(1)).isEqualTo(other);
        assertThat(worker.refusals.values()).containsExactly("invalid");

        write(1, "end", now, "");
        worker.drain();
        assertThat(cluster.queries.running()).containsValue(other);
    }

    private StubWorker sink(String connector, String feed) {
        Settings own = cluster.settings(RidesSink.definition(), Map.of("name", connector, Settings.FEED, feed));
        return new StubWorker(2, context -> new RidesIntake(own, context, state));
    }

    @ParameterizedTest
    @CsvSource({"renamed, kafka", "rides, other"})
    void aSinkWithANewNameOrFeedRevivesNoRide(String connector, String feed) throws InterruptedException {
        try (StubWorker before = sink("rides", "kafka")) {
            before.write(0, now, "end", "{'ride':1,'event':'end','time':%d}".formatted(now));
            before.drain();
        }
        try (StubWorker after = sink(connector, feed)) {
            after.write(1, now, "start", "{'ride':1,'event':'start','rider':6,'time':%d}".formatted(now - 5000));
            after.drain();
        }
        assertThat(cluster.queries.running()).isEmpty();
    }

    /** However long a thread stands still, a start is then still within its patience. */
    private void stopTheClock() {
        cluster.clock = () -> now;
    }

    @Test
    void anotherFeedsRefusedStartSupersedesNoEnd() throws InterruptedException {
        write(1, "start", now - 5000, "");
        worker.drain();
        try (StubWorker other = sink("other", "other")) {
            other.write(1, now, "start", "{'ride':1,'event':'start','rider':6}");
            other.drain();
            assertThat(other.refusals.values()).containsExactly("invalid");
        }

        write(1, "end", now - 2, "");
        worker.drain();
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void aStartThatWasRefusedForItsIdStaysSoOnceThatIsFree() throws InterruptedException {
        try (StubWorker other = sink("other", "other")) {
            other.write(1, now, "start", "{'ride':1,'event':'start','rider':6}");
            other.drain();
            write(1, "start", now, "");
            worker.drain();
            other.write(1, now + 1, "end", "{'ride':1,'event':'end'}");
            other.drain();
        }
        worker.resetOffsets();
        worker.drain();
        assertThat(cluster.queries.running()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, 0, 2})
    void aStartWaitsForTheEndInAnotherFeedAndIsADeadLetterIfThatIsLater(int endsLaterMillis)
            throws InterruptedException {
        stopTheClock();
        write(1, "start", now - 5000, "");
        worker.drain();
        try (StubWorker other = sink("other", "other")) {
            int looks = cluster.queries.looks();
            other.write(1, now, "start", "{'ride':1,'event':'start','rider':6}");
            other.runUntil(() -> cluster.queries.looks() >= looks + 2 || other.hasCommittedAll());
            assertThat(other.committed(1)).isZero();

            write(1, "end", now + endsLaterMillis, "");
            worker.drain();
            other.drain();
            assertThat(other.refusals).isEqualTo(endsLaterMillis < 0 ? Map.of() : Map.of("start", "invalid"));
        }
        assertThat(cluster.queries.running().values())
                .extracting(running -> running.query().feed())
                .isEqualTo(endsLaterMillis < 0 ? List.of("other") : List.of());
    }

    @Test
    void aRecordThatWasTooFarAheadStaysRefusedWhenItsTimeHasCome() throws InterruptedException {
        long ahead = now + 7_200_000;
        write(1, "start", now, ",'time':" + ahead);
        write(1, "end", now, ",'time':" + now);
        write(2, "end", now, ",'time':" + ahead);
        write(2, "start", now, ",'time':" + now);
        worker.drain();
        cluster.clock = () -> ahead;
        worker.resetOffsets();
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    private void redeliverAStartAfterItsEndOverHttp(boolean remembers) throws InterruptedException {
        write(1, "start", now, "");
        worker.drain();
        cluster.queries.endOverHttp(1);
        if (!remembers) {
            cluster.queries.forgetEnded();
        }
        worker.resetOffsets();
        worker.drain();
    }

    @Test
    void onlyANewStartRevivesARideThatWasEndedOverHttp() throws InterruptedException {
        redeliverAStartAfterItsEndOverHttp(true);
        assertThat(cluster.queries.running()).isEmpty();

        write(1, "start", now + 1, "");
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(1L);
    }

    @Test
    void alsoOnceTheClusterHasForgottenIt() throws InterruptedException {
        redeliverAStartAfterItsEndOverHttp(false);
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void aMuchLaterStartProlongsARide() throws InterruptedException {
        write(1, "start", now - 3_700_000, "");
        worker.drain();
        write(1, "start", now, "");
        worker.drain();
        assertThat(query(1).lastTick()).isEqualTo(now / 1000 + 86_400);
        assertThat(cluster.queries.ends()).isZero();
    }

    @Test
    void anExpiredStartSupersedesNothing() throws InterruptedException {
        String longAgo = ",'time':" + (now - 26 * 3_600_000);
        write(1, "start", now, "");
        worker.drain();
        write(1, "end", now, "");
        write(1, "start", now, longAgo);
        write(2, "start", now, "");
        write(2, "start", now, longAgo);
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {",'k':101", ",'measure':'trial'", ",'time':'soon'", ",'time':9000000000", ",'time':1000000000"})
    void aRefusedStartLeavesTheValidOneOfItsBatchAlsoWhenBothComeAgain(String flaw) throws InterruptedException {
        write(1, "start", now, ",'k':3");
        write(1, "start", now + 1, flaw);
        worker.drain();
        StandingQuery valid = query(1);
        assertThat(valid.query().k()).isEqualTo(3);
        assertThat(worker.refusals).hasSize(1);

        worker.resetOffsets();
        worker.drain();
        assertThat(cluster.queries.running()).containsValue(valid);
    }

    @Test
    void anEndThatTheNextStartSupersedesStillCounts() throws InterruptedException {
        write(1, "start", now - 80_000, "");
        worker.drain();
        write(1, "end", now - 9000, "");
        write(1, "start", now - 9000, "");
        worker.drain();
        assertThat(query(1).lastTick()).isEqualTo(now / 1000 - 9 + 86_400);

        cluster.queries.setRoom(0);
        write(1, "end", now, "");
        write(1, "start", now, "");
        worker.runUntil(() -> cluster.queries.running().isEmpty());
    }

    /** A time so many nanoseconds after a whole second. */
    private String timeAs(String form, int nanos) {
        Instant time = Instant.ofEpochSecond(now / 1000, nanos);
        return ",'time':"
                + switch (form) {
                    case "iso" -> "'" + time + "'";
                    case "s" -> "%d.%09d".formatted(time.getEpochSecond(), nanos);
                    case "us" -> ChronoUnit.MICROS.between(Instant.EPOCH, time);
                    default -> ChronoUnit.NANOS.between(Instant.EPOCH, time);
                };
    }

    @ParameterizedTest
    @CsvSource({"iso,1", "s,1000", "us,1000", "ns,1"})
    void timesWithinOneMillisecondKeepTheirOrder(String form, int stepNanos) throws InterruptedException {
        String earlier = timeAs(form, 200_000);
        String later = timeAs(form, 200_000 + stepNanos);
        write(1, "end", now, earlier);
        write(2, "start", now, later);
        write(3, "end", now, later);
        write(4, "start", now, earlier);
        write(5, "end", now, earlier);
        worker.drain();
        write(1, "start", now, later);
        write(2, "end", now, earlier);
        write(3, "start", now, earlier);
        write(4, "end", now, later);
        write(5, "start", now, earlier);
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(1L, 2L);

        worker.restart();
        write(1, "end", now, earlier);
        write(4, "start", now, earlier);
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(1L, 2L);

        worker.resetOffsets();
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(1L, 2L);
    }

    /** A double rounds every eighth millisecond's nanoseconds down. */
    @Test
    void anEndInNanosecondsTiesWithAStartInMilliseconds() throws InterruptedException {
        for (int ride = 1; ride <= 8; ride++) {
            long millis = now - ride;
            write(ride, "start", now, ",'time':" + millis);
            write(ride, "end", now, ",'time':" + millis * 1_000_000);
        }
        worker.drain();
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void timesWithinOneMillisecondAlsoKeepTheirOrderThroughARestart() throws InterruptedException {
        write(1, "end", now, timeAs("us", 200_000));
        worker.drain();
        worker.restart();
        write(1, "start", now, timeAs("us", 500_000));
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 404, 408, 429, 503})
    void aProxysAnswerEndsNoRideAndNoTask(int status) throws InterruptedException {
        write(1, "start", now, "");
        worker.drain();
        cluster.proxy = method -> method.equals("POST") ? status : 200;
        write(1, "end", now, "");
        worker.runUntil(() -> cluster.turnedAway.get() >= 2 || worker.hasCommittedAll());
        assertThat(worker.committed(0)).isEqualTo(1);

        cluster.proxy = method -> 200;
        worker.drain();
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void aRefusedTokenFailsTheTask() {
        cluster.proxy = method -> 401;
        try (StubWorker refused = new StubWorker(1, context -> new RidesIntake(settings, context, state))) {
            refused.write(0, now, "start1", "{'ride':1,'event':'start','rider':5}");
            assertThatThrownBy(refused::drain)
                    .isInstanceOf(ConnectException.class)
                    .hasMessageContaining("401");
        }
    }

    @Test
    void aTaskWithoutServersReturnsAndGivesUpItsPartitions() throws InterruptedException {
        cluster.proxy = method -> 503;
        worker.restart();
        write(1, "start", now, "");
        worker.step(1);
        worker.revoke(0);
        cluster.proxy = method -> 200;
        worker.write(1, now, "", "{'ride':2,'event':'start','rider':5}");
        worker.runUntil(() -> worker.committed(1) == 1);
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @Test
    void aRideWithAnothersHashNeitherReplacesNorEndsItsQuery() throws InterruptedException {
        worker.write(0, now, "first", "{'ride':'%s','event':'start','rider':5}".formatted(ONE));
        worker.drain();
        worker.restart();
        worker.write(0, now, "start", "{'ride':'%s','event':'start','rider':6}".formatted(WITH_ITS_HASH));
        worker.write(0, now, "end", "{'ride':'%s','event':'end'}".formatted(WITH_ITS_HASH));
        worker.drain();
        assertThat(worker.refusals).isEqualTo(Map.of("start", "invalid", "end", "invalid"));
        assertThat(query(Names.number(ONE)).query().rider()).isEqualTo(5);
    }

    private void redeliverAStartWithAnothersHash(boolean holderIsKept) throws InterruptedException {
        worker.write(1, now, "holder", "{'ride':'%s','event':'end'}".formatted(ONE));
        worker.drain();
        worker.write(0, now, "start", "{'ride':'%s','event':'start','rider':6}".formatted(WITH_ITS_HASH));
        worker.drain();
        if (!holderIsKept) {
            cluster.queries.forgetEnded();
        }
        worker.committed.remove(StubWorker.partition(0));
        worker.restart();
        worker.drain();
    }

    @Test
    void itStaysRefusedWhenItIsDeliveredAgain() throws InterruptedException {
        redeliverAStartWithAnothersHash(true);
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void alsoOnceTheOtherRideIsForgotten() throws InterruptedException {
        redeliverAStartWithAnothersHash(false);
        assertThat(cluster.queries.running()).isEmpty();
    }

    @Test
    void oneServers401FailsNoTask() throws InterruptedException {
        cluster.proxy = method -> method.equals("POST") && cluster.turnedAway.get() == 0 ? 401 : 200;
        write(1, "start", now, "");
        worker.drain();
        assertThat(cluster.queries.running()).containsOnlyKeys(1L);
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/kafka/kafka-records-that-only-a-timestamp-orders.md",
            withExceptions = AssertionError.class)
    void aStartWithNoTimeThatIsRepeatedAfterItsEndRevivesNothing() throws InterruptedException {
        write(1, "start", now - 2, "");
        write(1, "end", now - 1, "");
        write(1, "start", now, "");
        worker.drain();
        assertThat(cluster.queries.running()).isEmpty();
    }
}
