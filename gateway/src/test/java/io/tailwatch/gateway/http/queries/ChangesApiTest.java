package io.tailwatch.gateway.http.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Sequence;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.ChangeJson;
import io.tailwatch.model.wire.Json;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangesApiTest {
    private static final long SECOND = 1_000_000_000;
    private static final long EARLIEST = 1_000_000_000 * SECOND;

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    @Test
    void whatTheClientWritesIsWhatTheClusterGets() {
        List<Change> changes = List.of(
                Change.start(Query.of("ride", "ann", 3), Instant.ofEpochSecond(1_800_000_000, 1)),
                Change.end("ride", "default", Instant.ofEpochSecond(1_800_000_001))
                        .at(new Sequence(Long.MAX_VALUE, 0)),
                Change.end(8, "other", Instant.ofEpochSecond(1_000_000_000)));

        String body = new String(Json.write(changes.stream().map(ChangeJson::of).toList()), UTF_8);
        JsonNode receipts = api.send("POST", "/v1/changes", body).json();

        assertThat(api.cluster.book.timed).isEqualTo(changes);
        assertThat(receipts.findValuesAsText("outcome")).containsOnly("applied").hasSize(3);
        assertThat(receipts.findValuesAsText("query_name")).containsExactly("ride", "ride");
    }

    @Test
    void aMistakeInOneChangeRefusesOnlyThatOne() {
        JsonNode receipts = api.send("POST", "/v1/changes", """
                        [{'query':1,'rider':5},
                         {'k':{'a':[1,{}]},'exclude':[[2],3],'query':2,'rider':5,'as_of':1000000001},
                         {'query':3,'rider':5,'as_of':'2026-01-01T00:00:00'},
                         {'query':4,'as_of':1000000001},
                         {'query':-5,'rider':5,'as_of':1000000001},
                         {'query':6,'rider':5,'as_of':1000000001}]""").json();

        assertThat(receipts)
                .map(receipt -> receipt.path("query").asText() + " "
                        + receipt.get("outcome").asText())
                .containsExactly("1 invalid", "2 invalid", "3 invalid", "4 invalid", " invalid", "6 applied");
        assertThat(String.join("\n", receipts.findValuesAsText("detail")))
                .containsSubsequence(
                        "as_of is missing", "k must be", "with a zone", "rider is missing", "query must be");
        assertThat(api.cluster.book.timed).map(Change::id).containsExactly(6L);
    }

    @Test
    void anOffsetNeedsItsPartition() {
        JsonNode receipts = api.send("POST", "/v1/changes", "[{'query':1,'end':true,'as_of':1000000001,'offset':4}]")
                .json();

        assertThat(receipts.findValuesAsText("detail")).containsExactly("give both partition and offset, or neither");
        api.send("PUT", "/v1/queries/1", "{'rider':5,'as_of':1000000001,'partition':0,'offset':4}")
                .assertRefused(400, "no field");
    }

    @Test
    void soDoesItsTimeOfReading() {
        JsonNode receipts = api.send("POST", "/v1/changes", "[{'query':1,'end':true,'as_of':1000000001,'read_at':4}]")
                .json();

        assertThat(receipts.findValuesAsText("detail")).containsExactly("read_at needs a partition and an offset");
    }

    @Test
    void aBodyThatIsNoArrayOfChangesChangesNothing() {
        String valid = "{'query':1,'rider':5,'as_of':1000000001}";
        api.send("POST", "/v1/changes", valid).assertRefused(400, "array of changes");
        api.send("POST", "/v1/changes", "[" + valid + ",7]").assertRefused(400, "index 1");
        api.send("POST", "/v1/changes", "[" + valid + ",{'k':[").assertRefused(400, "not valid JSON");
        api.send("POST", "/v1/changes", "[" + valid + ",{'k':" + Collections.nCopies(1000, 1) + "}]")
                .assertRefused(400, "k must be");
        api.send("POST", "/v1/changes", Collections.nCopies(10_001, valid).toString())
                .assertRefused(413, "10000 changes");
        api.send("POST", "/v1/changes", "[]").assertJson("[]");
        assertThat(api.cluster.book.timed).isEmpty();
    }

    @Test
    void everyChangeOfAQueryTakesATime() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'as_of':'2001-09-09T01:46:41Z'}")
                .assertJson("{'query':7,'first_tick':0,'added_version':1}");
        api.send("POST", "/v1/queries", "[{'query':8,'rider':5,'as_of':1000000002},{'query':9,'rider':5,'as_of':''}]");
        api.send("DELETE", "/v1/queries/7?as_of=1000000003", "")
                .assertJson("{'query':7,'outcome':'applied','first_tick':0,'last_tick':-1,'added_version':1}");
        api.send("DELETE", "/v1/queries/6?as_of=1000000004", "").assertJson("{'query':6,'outcome':'applied'}");

        assertThat(api.cluster.book.timed)
                .map(Change::asOf)
                .containsExactly(
                        EARLIEST + SECOND,
                        EARLIEST + 2 * SECOND,
                        StandingQuery.NO_TIME,
                        EARLIEST + 3 * SECOND,
                        EARLIEST + 4 * SECOND);
        assertThat(api.cluster.book.timed.getLast().feed()).isEqualTo(QueryBook.ANY_FEED);
    }

    @Test
    void aTimeDoesNotGoWithAnAddedVersion() {
        api.send("PUT", "/v1/queries/7?added_version=1", "{'rider':5,'as_of':1000000001}")
                .assertRefused(400, "only one");
        api.send("DELETE", "/v1/queries/7?added_version=1&as_of=1000000001", "").assertRefused(400, "only one");
        api.send("PUT", "/v1/queries/7", "{'rider':5,'as_of':1000000001,'end':true}")
                .assertRefused(400, "no field 'end'");
    }

    @Test
    void anEndThatIsNotAppliedIsAnError() {
        Map.of(ChangeOutcome.SUPERSEDED, 412, ChangeOutcome.NAME_TAKEN, 409, ChangeOutcome.FULL, 429)
                .forEach((outcome, status) -> {
                    api.cluster.book.outcome = outcome;
                    api.send("DELETE", "/v1/queries/7?as_of=1000000001", "").assertRefused(status, "planted");
                });
    }

    @Test
    void aFloorIsRaisedAndShown() {
        api.get("/v1/feeds/a/floor").assertJson("{}");
        api.send("PUT", "/v1/feeds/a/floor", "{'as_of':1000000060}").assertJson("{'as_of':'2001-09-09T01:47:40Z'}");
        api.get("/v1/feeds/a/floor").assertJson("{'as_of':'2001-09-09T01:47:40Z'}");
        for (String body : List.of("", "{}", "{'as_of':null}", "{'as_of':1000000001,'k':2}", "{'as_of':[1]}")) {
            api.send("PUT", "/v1/feeds/a/floor", body).assertRefused(400, "as_of");
        }
    }

    @ParameterizedTest
    @CsvSource({"821287680.5, 1996", "20270110, 1970", "202701101428, 1976", "1999-12-31T00:00:00Z, 1999"})
    void aTimeOfAnotherEpochIsRefusedOnEveryRouteWithTheDateThatItGives(String time, String year) {
        String start = "{'query':7,'rider':5,'as_of':'" + time + "'}";
        String cause = "reads as " + year;

        api.send("DELETE", "/v1/queries/7?as_of=" + time, "").assertRefused(400, cause);
        api.send("PUT", "/v1/queries/7", start).assertRefused(400, cause);
        api.send("POST", "/v1/queries", "[" + start + "]").assertRefused(400, cause);
        assertThat(api.send("POST", "/v1/changes", "[" + start + "]").body()).contains("invalid", cause);
        assertThat(api.cluster.book.timed).isEmpty();
    }

    @Test
    void anEndKeepsItsVersionBesideItsTime() {
        api.send("DELETE", "/v1/queries/7?unchanged_since=9&as_of=1800000000", "");

        assertThat(api.cluster.book.namedVersions).containsExactly(9L);
    }

    /** Each is so many seconds before the present. */
    @ParameterizedTest
    @CsvSource({
        "0, 120, true",
        "0, 121, false",
        "0, 1799998200, false",
        "900, 1020, true",
        "900, 1021, false",
        "-900, 0, true"
    })
    void everyRouteJudgesTheLastTickAsOfTheChangesOwnTime(long made, long until, boolean isTaken) {
        long now = 1_800_000_000;
        try (TestGateway wall = new TestGateway(Schedule.WALL)) {
            wall.cluster.pass(1000 * now - wall.cluster.nowMillis());
            String start = "{'query':7,'rider':5,'as_of':%d,'until_tick':%d}".formatted(now - made, now - until);

            assertThat(wall.send("POST", "/v1/changes", "[" + start + "]")
                            .json()
                            .findValuesAsText("outcome"))
                    .containsExactly(isTaken ? "applied" : "invalid");
            assertThat(wall.send("POST", "/v1/queries", "[" + start + "]").status())
                    .isEqualTo(isTaken ? 200 : 400);
            assertThat(wall.send("PUT", "/v1/queries/7", start).status()).isEqualTo(isTaken ? 200 : 400);
        }
    }
}
