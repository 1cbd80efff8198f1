package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.StandingQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster has the queries of an earlier release's sink, and the state topic its marks. */
@Timeout(60)
class RidesUpgradeTest {
    private static final long TRIP = Names.number("trip");

    private final StubCluster cluster = new StubCluster(1000, 500);
    private final MemoryOldState state = new MemoryOldState();
    private final long now = System.currentTimeMillis();
    private final List<String> topic = new ArrayList<>();

    RidesUpgradeTest() throws IOException {}

    @AfterEach
    void close() {
        cluster.close();
    }

    private void write(String event, String more) {
        topic.add("{'ride':'trip','event':'%s','rider':'ana'%s}".formatted(event, more));
    }

    /** Of the last record, as 0.5.0 wrote it if there is no more. */
    private void mark(boolean ends, long millis, boolean stated, String more) {
        state.add("'ride':{'id':'trip','ends':%s,'millis':%d,'stated':%s,'topic':'topic','partition':0,'offset':%d%s}"
                .formatted(ends, millis, stated, topic.size() - 1, more));
    }

    private void span() {
        state.add("'span':{'feed':'kafka','query':%d,'first_millis':1,'last_millis':2}".formatted(TRIP));
    }

    private void run(long startMillis) {
        cluster.queries.addOverHttp(new Query(
                TRIP, Names.number("ana"), 10, "kafka", List.of(), Query.AT_ONCE, startMillis / 1000 + 86_400));
    }

    /** A new sink reads the whole topic. Returns the ride's query. */
    private @Nullable StandingQuery upgrade() throws InterruptedException {
        Settings settings = cluster.settings(RidesSink.definition(), Map.of());
        try (StubWorker worker = new StubWorker(1, context -> new RidesIntake(settings, context, state))) {
            topic.forEach(json -> worker.write(0, now, "", json));
            worker.write(0, now, "", "{'ride':1,'event':'end'}");
            worker.drain();
        }
        return cluster.queries.running().get(TRIP);
    }

    @Test
    void aRunningRideGetsItsNamesOnceAndKeepsItsQuery() throws InterruptedException {
        state.add("'device':'ana'");
        state.add("'lull':{'connector':'results','feed':'kafka','after':'','next_tick':1}");
        write("start", "");
        mark(false, now - 7_200_000, false, ",'sink':{'connector':'rides','feed':'kafka'}");
        span();
        run(now - 7_200_000);
        topic.clear();

        StandingQuery running = Objects.requireNonNull(upgrade());

        assertThat(running.query().names()).isEqualTo(new QueryNames("trip", "ana", List.of()));
        assertThat(running.addedVersion()).isOne();
        assertThat(upgrade()).isEqualTo(running);
        assertThat(state.reads).hasValue(1);
    }

    @Test
    void whatWasWrittenWhileNoSinkRanStillCounts() throws InterruptedException {
        write("start", ",'time':" + (now - 9_000_000));
        mark(false, now - 9_000_000, true, "");
        run(now - 9_000_000);
        write("end", ",'time':" + (now - 8_000_000));
        topic.add("{'ride':2,'event':'start','rider':5,'time':%d}".formatted(now - 9_001_000));

        assertThat(upgrade()).isNull();
        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @ParameterizedTest
    @ValueSource(longs = {5000, 7_200_000})
    void aRepeatedStartRevivesNoRideThatHadEnded(long agoMillis) throws InterruptedException {
        write("end", ",'time':" + (now - agoMillis));
        mark(true, now - agoMillis, true, "");
        state.add("'ride':{'id':'2','ends':true,'millis':%d,'stated':true,'topic':'topic','partition':1,'offset':0}"
                .formatted(now));
        topic.clear();
        write("start", ",'time':" + (now - agoMillis - 1000));

        assertThat(upgrade()).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aStartWithoutAQueryRunsOnlyIfTheOldSinkHadNotMadeIt(boolean wasMade) throws InterruptedException {
        write("start", "");
        mark(false, now, false, "");
        if (wasMade) {
            span();
            run(now);
            cluster.queries.endOverHttp(TRIP, now / 1000 + 1);
        }

        assertThat(upgrade() == null).isEqualTo(wasMade);
    }

    private void runAnother(long addedMillis) {
        cluster.queries.addOverHttp(
                new Query(2, 5, 10, "kafka", List.of(), Query.AT_ONCE, now / 1000 + 86_400), addedMillis / 1000 + 1);
    }

    private void makeAStart(long millis, String more) {
        state.writtenMillis = millis;
        write("start", ",'time':" + millis + more);
        mark(false, millis, true, "");
        span();
    }

    @Test
    void aLaterQueryShowsThatTheClusterHadARideThatItHasForgotten() throws InterruptedException {
        makeAStart(now - 600_000, "");
        runAnother(now);

        assertThat(upgrade()).isNull();
    }

    @ParameterizedTest
    @CsvSource({"5000, true", "5000, false", "7200000, true", "7200000, false"})
    void aRideThatARestoredOrNewClusterLacksIsStarted(long agoMillis, boolean isRestored) throws InterruptedException {
        if (isRestored) {
            runAnother(now - agoMillis - 1000);
        }
        makeAStart(now - agoMillis, "");
        state.writtenMillis = now;
        state.add("'ride':{'id':'3','ends':true,'millis':%d,'stated':true,'topic':'topic','partition':1,'offset':0}"
                .formatted(now));

        assertThat(upgrade()).isNotNull();
    }

    @Test
    void alsoIfTheBackupHasAnEarlierRideOfItsId() throws InterruptedException {
        run(now - 60_000);
        cluster.queries.endOverHttp(TRIP, now / 1000 - 30);
        makeAStart(now, "");

        assertThat(upgrade()).isNotNull();
    }

    @Test
    void aReplacementThatTheBackupLacksIsMade() throws InterruptedException {
        run(now - 60_000);
        makeAStart(now, ",'k':3");

        assertThat(Objects.requireNonNull(upgrade()).query().k()).isEqualTo(3);
    }

    @Test
    void withNoOldQueryRidesGoOnWhileTheBrokersAreAwayAndTheEndsAreToldLater() throws InterruptedException {
        mark(true, now, true, "");
        state.brokers = new CountDownLatch(1);
        Settings settings = cluster.settings(RidesSink.definition(), Map.of());
        try (StubWorker worker = new StubWorker(1, context -> new RidesIntake(settings, context, state))) {
            worker.write(0, now, "", "{'ride':'trip','event':'start','rider':5,'time':%d}".formatted(now - 1));
            worker.write(0, now, "", "{'ride':2,'event':'start','rider':5}");
            worker.drain();
            state.brokers.countDown();
            worker.runUntil(() -> !cluster.queries.running().containsKey(TRIP));
        }

        assertThat(cluster.queries.running()).containsOnlyKeys(2L);
    }

    @Test
    void aStartThatWasRefusedStaysSo() throws InterruptedException {
        write("start", "");
        mark(false, now, false, "");
        mark(false, 0, false, ",'refused_millis':" + now);

        assertThat(upgrade()).isNull();
    }

    @Test
    void aStartThatWasMarkedButNotMadeReplacesTheQuery() throws InterruptedException {
        run(now);
        write("start", ",'k':3");
        mark(false, now, false, "");

        assertThat(Objects.requireNonNull(upgrade()).query().k()).isEqualTo(3);
    }

    @Test
    void aRedeliveryEndsNoRideThatBeganInTheMillisecondOfTheEndBeforeIt() throws InterruptedException {
        write("start", ",'time':" + (now - 500));
        write("end", ",'time':" + (1000 * now + 100));
        write("start", ",'time':" + (1000 * now + 400));
        mark(false, now, true, "");
        run(now);

        assertThat(upgrade()).isNotNull();
    }

    @Test
    void theClusterLearnsOfAnEndThatTheRunningRidesStartFollowedInItsMillisecond() throws InterruptedException {
        write("end", "");
        mark(true, now, false, "");
        write("start", "");
        mark(false, now, false, ",'rank':" + (now + 1));
        span();
        run(now);
        topic.clear();

        assertThat(Objects.requireNonNull(upgrade()).addedVersion()).isOne();
        assertThat(cluster.queries.received())
                .anyMatch(change -> change.id() == TRIP
                        && change.isEnd()
                        && Objects.equals(RideRecord.sequence(true, false, "topic", 0, 0), change.sequence()));
    }

    @Test
    void norOneThatTheOldOrderPutAfterAnEndWithALaterTime() throws InterruptedException {
        write("end", ",'time':" + (now + 5000));
        mark(true, now + 5000, true, ",'rank':" + (now + 5000));
        write("start", "");
        mark(false, now, false, ",'rank':" + (now + 5001));
        span();
        run(now);

        assertThat(Objects.requireNonNull(upgrade()).addedVersion()).isOne();
    }
}
