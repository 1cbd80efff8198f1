package io.tailwatch.gateway.http.positions;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.store.Stamp;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatestPlacesTest {
    /** It begins at 2027-01-15T08:00:00Z. */
    private static final long TICK = 1_800_000_000;

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    LatestPlacesTest() {
        api.cluster.now = TICK * 1000 + 400;
    }

    /** One vehicle's fixes, each at the offset of its index. */
    private static TestGateway.Reply post(TestGateway api, String envelope, String times) {
        String[] each = times.split(";", -1);
        List<String> positions = IntStream.range(0, each.length)
                .mapToObj(i -> "{'vehicle':'cab','edge':17,'offset_m':" + i + "," + each[i] + "}")
                .toList();
        return api.send("POST", "/v1/positions", "{'positions':" + positions + "," + envelope + "}");
    }

    private static String outcomes(JsonNode reply) {
        String[] all = new String
                [reply.path("accepted").asInt() + reply.path("rejected").size()];
        Arrays.fill(all, "accepted");
        reply.path("rejected")
                .forEach(one ->
                        all[one.path("index").asInt()] = one.path("reason").asText());
        return String.join(" ", all);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            6000 | 'time':1799999994000                                          | accepted
            6000 | 'time':1799999993999                                          | late
            6100 | 'time':'2027-01-15T07:59:53.900Z'                             | accepted
            6000 | 'time':'2026-01-15T08:00:00Z'                                 | late
            6000 | 'gps_time':1484035214                                         | accepted
            6000 | 'gps_time':1484035208                                         | late
            0    | 'time':1799999999.5                                           | late
            6000 | 'time':null                                                   | accepted
            1000 | 'time':1800000002                                             | invalid
            6000 | 'time':1800000002                                             | accepted
            6000 | 'time':1800000006999                                          | accepted
            6000 | 'time':1800000007                                             | invalid
            90000 | 'time':1800000011                                            | invalid
            6000 | 'ts':1800000002; 'ts':1800000004; 'ts':1800000003             | conflict accepted conflict
            6000 | 'time':'2027-01-15T07:59:58'                                  | invalid
            6000 | 'time':1799999900,'accuracy':2000                             | invalid
            6000 | 'fixTime':1799999900,'deviceTime':1800000000                  | late
            6000 | 'ts':1799999990; 'ts':1799999996; 'ts':1799999998; 'ts':1799999997 | late conflict accepted conflict
            6000 | 'ts':1800000001.5; 'ts':1799999996                            | conflict accepted
            6000 | 'ts':1799999996; 'ts':1799999998,'valid':false                | accepted invalid
            """)
    void theNewestFixThatFitsCountsForTheRunningTickAndARepeatNamesThat(int maxAge, String times, String expected) {
        JsonNode reply = post(api, "'max_age_ms':" + maxAge, times).json();

        assertThat(reply.path("tick").asLong()).isEqualTo(TICK);
        assertThat(outcomes(reply)).isEqualTo(expected);
        api.cluster.now = TICK * 1000 + 3000;
        assertThat(post(api, "'max_age_ms':" + maxAge + ",'tick':" + TICK, times)
                        .json())
                .isEqualTo(reply);
        int saved = List.of(expected.split(" ")).indexOf("accepted");
        assertThat(api.get("/v1/vehicles/cab/path").json().findValues("offset_m"))
                .extracting(JsonNode::asInt)
                .isEqualTo(saved < 0 ? List.of() : List.of(saved));
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void theNewestCountsThoughOneHasTheNameAndAnotherItsNumber(boolean nameFirst, boolean strict) {
        List<String> ids = List.of("'cab'", "'" + Names.number("cab") + "'");
        String fix = "{'vehicle':%s,'edge':17,'offset_m':%d,'time':%d}";
        String older = fix.formatted(ids.get(nameFirst ? 0 : 1), 1, TICK * 1000 + 100);
        String newer = fix.formatted(ids.get(nameFirst ? 1 : 0), 2, TICK * 1000 + 300);
        String envelope = strict ? "'tick':" + TICK : "'max_age_ms':6000";

        var reply = api.send("POST", "/v1/positions", "{" + envelope + ",'positions':" + List.of(older, newer) + "}");

        assertThat(outcomes(reply.json())).isEqualTo("conflict accepted");
        assertThat(api.get("/v1/vehicles/cab/path").json().findValues("offset_m"))
                .extracting(JsonNode::asInt)
                .containsExactly(2);
    }

    @Test
    void theLatestFixCountsAgainInTheNextTick() {
        post(api, "'max_age_ms':6000", "'time':1799999998");
        api.cluster.now = TICK * 1000 + 1000;

        post(api, "'max_age_ms':6000,'tick':null", "'time':1799999998")
                .assertJson("{'tick':1800000001,'accepted':1,'rejected':[]}");
    }

    @Test
    void theLogGetsEachTimeAndWhetherItsFixMayBeInAnotherTick() {
        String times =
                "'time':1799999996250; 'time':null; 'time':1799999998500; 'time':1799999990000; 'time':1799990000000";
        long older = 1_799_999_996_250L;
        long newer = 1_799_999_998_500L;

        post(api, "'max_age_ms':6000", times);
        assertThat(api.cluster.lastStamps)
                .containsExactly(
                        Stamp.of(newer, Stamp.Kind.FOR_ANY_TICK),
                        Stamp.NONE,
                        Stamp.of(older, Stamp.Kind.FOR_ANY_TICK),
                        Stamp.of(1_799_999_990_000L, Stamp.Kind.TOO_OLD),
                        Stamp.of(1_799_990_000_000L, Stamp.Kind.TOO_OLD));

        post(api, "'max_age_ms':6000,'tick':" + TICK, times);
        assertThat(api.cluster.lastStamps)
                .containsExactly(
                        Stamp.of(newer, Stamp.Kind.FOR_ITS_TICK),
                        Stamp.NONE,
                        Stamp.of(older, Stamp.Kind.FOR_ITS_TICK),
                        Stamp.NONE,
                        Stamp.NONE);

        post(api, "'tick':" + TICK, "'time':" + TICK);
        assertThat(api.cluster.lastStamps).isEmpty();
    }

    @Test
    void otherBatchesStayStrict() {
        assertThat(outcomes(post(api, "'max_age_ms':null,'tick':" + TICK, "'time':1799999998")
                        .json()))
                .isEqualTo("invalid");
        post(api, "'max_age_ms':''", "'time':" + TICK).assertRefused(400, "tick is missing");
    }

    @Test
    void aBadEnvelopeIsRefused() {
        for (String age : List.of("-1", "3600001", "1.5", "'soon'", "[1]")) {
            post(api, "'max_age_ms':" + age, "'time':" + TICK).assertRefused(400, "max_age_ms must be a whole number");
        }
        post(api, "'max_age_ms':1,'max_age_ms':2", "'time':" + TICK).assertRefused(400, "given twice");
        post(api, "'max_age_ms':6000,'time':1799999990", "'time':null").assertRefused(400, "is before its tick");
        assertThat(post(api, "'max_age_ms':6000,'time':1799999995", "'time':null")
                        .status())
                .isEqualTo(200);
    }

    @Test
    void onTheManualClockTheTickAfterTheLastClosedIsRunning() {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            post(manual, "'max_age_ms':6000", "'time':98").assertRefused(400, "the manual clock has none yet");
            post(manual, "'tick':99", "'time':99");
            manual.send("POST", "/v1/ticks/99/close", "");

            JsonNode reply = post(manual, "'max_age_ms':6000", "'time':80; 'time':95; 'time':97")
                    .json();

            assertThat(reply.path("tick").asLong()).isEqualTo(100);
            assertThat(outcomes(reply)).isEqualTo("late conflict accepted");
        }
    }

    @ParameterizedTest
    @CsvSource({"8, 1800000000", "1807, 1800000000", "1807, 1800000000000"})
    void aManualClockThatCountsFromZeroIgnoresDates(long tick, long time) {
        try (TestGateway manual = new TestGateway(Schedule.MANUAL)) {
            JsonNode reply = post(manual, "'max_age_ms':6000,'tick':" + tick, "'time':" + time)
                    .json();

            assertThat(outcomes(reply)).isEqualTo("accepted");
        }
    }

    @Test
    void theStatusSaysHowManyFixesCountedAndHowOldTheyAreInTheirResult() throws IOException {
        api.cluster.publish(TICK - 10);
        api.cluster.book.addNow(List.of(Query.of(7, 5, 10)));
        api.cluster.publish(TICK - 1);
        var results = api.stream("/v1/queries/7/results", "Last-Event-ID", Long.toString(TICK - 1));
        api.cluster.now = TICK * 1000 + 400;
        post(api, "'max_age_ms':6000", "'time':1799999900; 'time':1799999997; 'time':1799999998");
        api.cluster.publish(TICK);
        results.nextSummary();
        long deliveryMillis = api.cluster.now - Schedule.WALL.closeMillis(TICK);

        await(
                "the counts are in",
                () -> api.get("/v1/status").json().path("fixes").hasNonNull("to_result_ms"));

        assertThat(api.get("/v1/status").json().path("fixes"))
                .hasToString("{\"received\":3,\"accepted\":1,\"with_max_age\":3,\"to_result_ms\":"
                        + (3500 + deliveryMillis) + ",\"partial\":true}");
    }
}
