package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Names;
import io.tailwatch.model.Result;
import io.tailwatch.model.ResultNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResultsOutletTest {
    private static final long NOW = 1_800_000_000_000L;
    private static final long TICK = NOW / 1000;

    /** With so long a close delay nothing is late, however slowly a test runs. */
    private static final long DELAY = 3_600_000;

    private final StubCluster cluster = new StubCluster(1000, DELAY);
    private final MemoryOldState state = new MemoryOldState();
    private final List<Struct> values = new ArrayList<>();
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
                offset,
                state);
    }

    /** The ticks of the records that it writes, until one is of that tick or later. Their offsets are committed. */
    private List<Long> readThrough(ResultsOutlet outlet, long tick) throws InterruptedException {
        cluster.publishedTick = tick;
        List<Long> ticks = new ArrayList<>();
        while (ticks.isEmpty() || ticks.get(ticks.size() - 1) < tick) {
            for (SourceRecord record : outlet.next()) {
                ticks.add(((Struct) record.value()).getInt64("tick"));
                values.add((Struct) record.value());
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

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'tick':1799999900,'query':'1'}",
                "{'format':2,'tick':1799999900,'query':'1','time_ms':1799999900000,'stale':'{}','stale_before':'{}'}"
            })
    void anOffsetOfAnEarlierReleaseStillCounts(String json) throws Exception {
        offset = Json.MAPPER.readerForMapOf(Object.class).readValue(json.replace('\'', '"'));
        assertThat(restartAndReadThrough(TICK - 98)).containsExactly(TICK - 99, TICK - 98);
    }

    @Test
    void namesComeFromTheClusterOrOnceFromTheOldStateTopic() throws InterruptedException {
        state.add("'device':'old van'");
        state.add("'ride':{'id':'trip','ends':false,'millis':1,'stated':true,'topic':'t','partition':0,'offset':0}");
        long[] vehicles = {Names.number("old van"), Names.number("new van"), 7};
        cluster.results = tick ->
                List.of(new Result(Names.number("trip"), tick, Status.EXACT, 0, vehicles, new long[3], new int[3])
                        .named(new ResultNames(null, null, new @Nullable String[] {null, "new van", null})));
        restartAndReadThrough(TICK - 99);
        assertThat(values.get(0).get("ride")).isEqualTo("trip");
        assertThat(values.get(0).<Struct>getArray("matches"))
                .extracting(match -> match.get("device"))
                .containsExactly("old van", "new van", "7");

        restartAndReadThrough(TICK - 98);
        assertThat(state.reads).hasValue(1);
    }

    @ParameterizedTest
    @CsvSource({"false, -50, -50", "true, -50, ", "true, 150, ", "false, -9000, "})
    void withNoOffsetItBeginsWithThePresentAndWhatTheFeedHasHadIsAGap(
            boolean hasForgotten, long firstResult, @Nullable Long gapFrom) throws InterruptedException {
        offset = null;
        long closed = cluster.schedule.lastClosedAt(NOW);
        cluster.partial = tick -> hasForgotten && tick < closed - 90_000;
        cluster.results = tick -> tick < closed + firstResult ? List.of() : List.of(Result.noPath(1, tick));

        restartAndReadThrough(closed + 200);

        Struct gap = values.get(0);
        assertThat(List.of(gap.get("reason"), gap.get("from_tick")))
                .containsExactly("gap", gapFrom == null ? 0 : closed + gapFrom);
        assertThat(gap.getInt64("tick")).isGreaterThanOrEqualTo(closed - 1);
        assertThat(values.get(1).getInt64("tick")).isEqualTo(Math.max(gap.getInt64("tick") + 1, closed + firstResult));
    }

    @Test
    void aFeedWithNoPastHasNoGap() throws InterruptedException {
        offset = null;
        long first = cluster.schedule.lastClosedAt(NOW) + 150;
        cluster.results = tick -> tick < first ? List.of() : List.of(Result.noPath(1, tick));

        assertThat(restartAndReadThrough(first)).containsExactly(first);
    }

    @Test
    void aRideThatTheClusterHasForgottenGetsNoRecordButItsTicksAreAGap() throws InterruptedException {
        cluster.partial = tick -> tick < TICK + 9;
        cluster.results = tick -> tick < TICK + 9 ? List.of() : List.of(Result.noPath(1, tick));

        assertThat(restartAndReadThrough(TICK + 9)).containsExactly(TICK + 8, TICK + 9);
        assertThat(values.get(0).get("from_tick")).isEqualTo(TICK - 100);
    }

    @Test
    void aRestartIsNoChangeButSaysEachRidesResultAgain() throws InterruptedException {
        onlyChanges = true;
        cluster.clock = () -> NOW + DELAY - 90_000;
        long closed = cluster.schedule.lastClosedAt(cluster.clock.getAsLong());
        cluster.results =
                tick -> List.of(tick <= closed ? Result.noPath(1, tick).late() : Result.noPath(1, tick));
        cluster.publishedTick = closed + 100;
        try (ResultsOutlet outlet = start()) {
            List<SourceRecord> records = List.of();
            while (records.isEmpty()) {
                records = outlet.next();
            }
            Struct first = (Struct) records.get(0).value();
            assertThat(first.getInt64("tick")).isGreaterThan(closed);
            assertThat(first.get("resumed")).isEqualTo(true);
        }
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
}
