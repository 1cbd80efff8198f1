package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResultsOutletTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long TICK = NOW / 1000;

    /** With so long a close delay nothing is late, however slowly a test runs. */
    private static final long DELAY = 3_600_000;

    private final StubCluster cluster = new StubCluster(1000, DELAY);
    private final MemoryState state = new MemoryState();
    private @Nullable Map<String, ?> offset = Map.of("tick", TICK - 100, "query", "1");
    private boolean onlyChanges;

    ResultsOutletTest() throws IOException {
        cluster.clock = () -> NOW;
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private ResultsOutlet start() {
        return new ResultsOutlet(
                cluster.settings(
                        ResultsSource.definition(),
                        Map.of(ResultsSource.TOPIC, "out", ResultsSource.ONLY_CHANGES, "" + onlyChanges)),
                Bookmark.of(offset),
                state.open());
    }

    /** The ticks of the records that it writes, until one is of that tick or later. Their offsets are committed. */
    private List<Long> readThrough(ResultsOutlet outlet, long tick) throws InterruptedException {
        cluster.publishedTick = tick;
        List<Long> ticks = new ArrayList<>();
        while (ticks.isEmpty() || ticks.get(ticks.size() - 1) < tick) {
            for (SourceRecord record : outlet.next()) {
                ticks.add(((Struct) record.value()).getInt64("tick"));
                offset = record.sourceOffset();
            }
            assertThat(ticks).hasSizeLessThan(10_000);
        }
        return ticks;
    }

    private List<Long> restartAndReadThrough(long tick) throws InterruptedException {
        try (ResultsOutlet outlet = start()) {
            return readThrough(outlet, tick);
        }
    }

    private void lullOfRelease050(String after, long nextTick) {
        state.keys.add("""
                {"format":1,"lull":{"connector":"results","feed":"kafka","after":"%s","next_tick":%d}}""".formatted(after, nextTick));
    }

    @Test
    void anOffsetAndALullOfRelease050StillCountUnlessTheLullIsFromAWrongClock() throws Exception {
        offset = Json.MAPPER.readerForMapOf(Object.class).readValue("{\"tick\":1799999900,\"query\":\"1\"}");
        lullOfRelease050("1799999900/1", TICK - 50);
        lullOfRelease050("1799999960/1", TICK - 20);
        lullOfRelease050("1799999900/1", TICK + 600);
        assertThat(restartAndReadThrough(TICK - 49)).containsExactly(TICK - 50, TICK - 49);
    }

    @ParameterizedTest
    @ValueSource(longs = {500, 2000})
    void anOffsetSurvivesARestoreWithOtherTicks(long tickMillis) throws InterruptedException {
        Map<String, ?> ofRelease050 = offset;
        restartAndReadThrough(TICK - 90);
        cluster.schedule = new Schedule(false, tickMillis, DELAY);
        assertThat(restartAndReadThrough(NOW / tickMillis)).startsWith((NOW - 90_000) / tickMillis);
        offset = ofRelease050;
        assertThat(restartAndReadThrough(NOW / tickMillis)).startsWith((NOW - 100_000) / tickMillis);
    }

    @Test
    void aRunningTaskFollowsARestoreWithOtherTicks() throws InterruptedException {
        try (ResultsOutlet outlet = start()) {
            readThrough(outlet, TICK - 90);
            cluster.schedule = new Schedule(false, 500, DELAY);
            assertThat(readThrough(outlet, 2 * TICK)).startsWith(2 * (TICK - 90));
        }
    }

    @Test
    void afterAResetItBeginsWithThePresent() throws InterruptedException {
        offset = null;
        long closed = cluster.schedule.lastClosedAt(NOW);
        lullOfRelease050("", closed - 500);
        state.keys.add(new String(Json.write(Entry.of(new Entry.Reset("results"))), UTF_8));
        assertThat(restartAndReadThrough(closed + 200).get(0)).isGreaterThanOrEqualTo(closed);
    }

    @Test
    void aProxysAnswerSkipsAndRepeatsNoTick() throws InterruptedException {
        try (ResultsOutlet outlet = start()) {
            readThrough(outlet, TICK - 90);
            cluster.proxy = method -> 404;
            while (cluster.turnedAway.get() < 2) {
                assertThat(outlet.next()).isEmpty();
            }
            cluster.proxy = method -> 200;
            assertThat(readThrough(outlet, TICK - 88)).containsExactly(TICK - 89, TICK - 88);
        }
    }

    @Test
    void aRideThatTheClusterHasForgottenHasARecordForEachOfItsTicks() throws InterruptedException {
        assertThat(ticksOfAForgottenRide(false)).containsExactly(TICK + 1, TICK + 2, TICK + 3, TICK + 9);
    }

    @Test
    @ExpectedToFail(value = "journal/bug-kafka-forgotten-rides.md", withExceptions = AssertionError.class)
    void andNoneAfterAnEndOverHttpThatNoConnectorSaw() throws InterruptedException {
        assertThat(ticksOfAForgottenRide(true)).containsExactly(TICK + 1, TICK + 2, TICK + 3, TICK + 9);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRideThatWasSeenToEndOverHttpGetsNoMoreRecords(boolean restarts) throws InterruptedException {
        state.keys.add(new String(Json.write(Entry.of(new Entry.Span("kafka", 7, NOW, NOW + DELAY))), UTF_8));
        cluster.results = tick -> List.of(Result.noPath(tick == TICK ? 7 : 1, tick));
        try (ResultsOutlet outlet = start()) {
            readThrough(outlet, TICK + 1);
            cluster.partial = true;
            assertThat(restarts ? restartAndReadThrough(TICK + 3) : readThrough(outlet, TICK + 3))
                    .containsExactly(TICK + 2, TICK + 3);
        }
    }

    /** The ride lasts three ticks. The last record is another ride's. */
    private List<Long> ticksOfAForgottenRide(boolean endedOverHttp) throws InterruptedException {
        Settings settings = cluster.settings(RidesSink.definition(), Map.of());
        try (StubWorker rides = new StubWorker(1, context -> new RidesIntake(settings, context, state.open()))) {
            rides.write(0, NOW, "", "{'ride':7,'event':'start','rider':5}");
            rides.drain();
            cluster.clock = () -> NOW + 3000;
            // An end over HTTP leaves no trace in Kafka, nor in a cluster that has forgotten the ride.
            if (!endedOverHttp) {
                rides.write(0, NOW, "", "{'ride':7,'event':'end'}");
                rides.drain();
            }
        }
        cluster.partial = true;
        cluster.results = tick -> tick < TICK + 9 ? List.of() : List.of(Result.noPath(1, tick));
        return restartAndReadThrough(TICK + 9);
    }

    @Test
    void resultsWhoseNamesAreKnownDoNotWaitForTheStateTopic() throws InterruptedException {
        try (ResultsOutlet outlet = start()) {
            readThrough(outlet, TICK - 90);
            state.down = true;
            assertThat(readThrough(outlet, TICK - 89)).containsExactly(TICK - 89);
        }
    }

    @Test
    void aRestartIsNoChange() throws InterruptedException {
        onlyChanges = true;
        try (ResultsOutlet outlet = start()) {
            readThrough(outlet, TICK - 99);
            cluster.publishedTick = TICK - 95;
            while (state.keys.stream().noneMatch(key -> key.contains("\"next_tick\":" + (TICK - 94)))) {
                assertThat(outlet.next()).isEmpty();
            }
        }
        cluster.results = tick -> List.of(
                tick <= TICK - 95 || tick == TICK - 90 ? Result.noPath(1, tick).late() : Result.noPath(1, tick));
        assertThat(restartAndReadThrough(TICK - 90)).containsExactly(TICK - 90);
    }

    @Test
    void norIsOneAfterATickWithManyStaleResults() throws InterruptedException {
        assertThat(changesAfterATickThatWasHalfLate(2 * Staleness.MOST_OTHERS)).isZero();
    }

    @Test
    void howeverManyTheyWere() throws InterruptedException {
        assertThat(changesAfterATickThatWasHalfLate(2 * Staleness.MOST_OTHERS + 2))
                .isZero();
    }

    /** Counts the records of the first tick after a restart, whose results are those of the tick before. */
    private long changesAfterATickThatWasHalfLate(int rides) throws InterruptedException {
        onlyChanges = true;
        cluster.results = tick -> LongStream.rangeClosed(1, tick < TICK - 99 ? 1 : rides)
                .mapToObj(ride -> ride % 2 == 0 && tick < TICK - 97
                        ? Result.noPath(ride, tick).late()
                        : Result.noPath(ride, tick))
                .toList();
        restartAndReadThrough(TICK - 99);
        return restartAndReadThrough(TICK - 97).stream()
                .filter(tick -> tick < TICK - 97)
                .count();
    }
}
