package io.tailwatch.gateway.http.queries;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueriesApiTest {
    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    @Test
    void addsShowsAndEndsAQuery() {
        String body = "{'rider':'5','k':3,'feed':'app 1','exclude':[9,'8'],'from_tick':14}";
        api.send("PUT", "/v1/queries/7", body).assertJson("{'query':7,'first_tick':14,'added_version':1}");
        api.send("PUT", "/v1/queries/7", body).assertJson("{'query':7,'first_tick':14,'added_version':1}");
        api.send("PUT", "/v1/queries/7", "{'rider':6}").assertRefused(409, "7");
        String shown = "{'query':7,'rider':5,'k':3,'feed':'app 1','exclude':[9,8],'from_tick':14,'first_tick':14";
        api.get("/v1/queries/7").assertJson(shown + ",'added_version':1}");
        api.send("POST", "/v1/ticks/20/close", "").assertJson("{'tick':20}");
        api.get("/v1/feeds/app%201/queries").assertJson("[" + shown + ",'added_version':1}]");
        api.send("DELETE", "/v1/queries/7", "").assertJson(shown + ",'last_tick':20,'added_version':1}");
        api.send("DELETE", "/v1/queries/8", "").assertRefused(404, "8");
        api.get("/v1/queries/8").assertRefused(404, "8");
    }

    @Test
    void aMeasureIsShownUnlessItIsTheDefault() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'measure':'trail'}");
        api.send("PUT", "/v1/queries/8", "{'rider':5,'measure':'same_tick'}");
        assertThat(api.get("/v1/queries/7").json().path("measure").asText()).isEqualTo("trail");
        assertThat(api.get("/v1/queries").json().findValuesAsText("measure")).containsExactly("trail");
        api.send("PUT", "/v1/queries/7", "{'rider':5}").assertRefused(409, "7");
        for (String wrong : List.of("'Trail'", "1", "['trail']")) {
            api.send("PUT", "/v1/queries/9", "{'rider':5,'measure':" + wrong + "}")
                    .assertRefused(400, "same_tick or trail");
        }
    }

    @Test
    void aFeedsListingHasAQueryThatIsYetToStart() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':14}");
        assertThat(api.get("/v1/feeds/default/queries").body()).contains("\"first_tick\":14");
    }

    @Test
    void anAddedVersionShowsAndEndsNoOtherQueryWithTheId() {
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        api.send("DELETE", "/v1/queries/7", "");
        api.send("PUT", "/v1/queries/7", "{'rider':6}").assertJson("{'query':7,'first_tick':0,'added_version':2}");

        for (String method : List.of("GET", "DELETE")) {
            assertThat(api.send(method, "/v1/queries/7?added_version=1", "").body())
                    .contains("\"rider\":5");
            api.send(method, "/v1/queries/7?added_version=3", "").assertRefused(404, "added_version 3");
        }
        assertThat(api.cluster.book.find(7).orElseThrow().lastTick()).isEqualTo(Query.FOREVER);
    }

    @Test
    void aChangeThatTheClusterDoubtsNeedsAVersion() {
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        api.cluster.book.failure = Kind.NEEDS_VERSION;

        api.send("DELETE", "/v1/queries/7", "").assertRefused(428, "planted");
        api.send("DELETE", "/v1/feeds/default/queries", "").assertRefused(428, "planted");
        api.send("PUT", "/v1/queries/8", "{'rider':5}").assertRefused(428, "planted");
        api.send("POST", "/v1/queries", "[{'query':8,'rider':5}]").assertRefused(428, "planted");
    }

    @Test
    void aPutWithAnAddedVersionReplacesThatQuery() {
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        api.cluster.book.fix(4);
        api.send("PUT", "/v1/queries/7?added_version=1", "{'rider':5,'k':3}")
                .assertJson("{'query':7,'first_tick':5,'added_version':2}");
    }

    @Test
    void aRefusalSaysIfAnEarlierCopyTookEffect() {
        api.cluster.book.failure = Kind.REPEATED;
        TestGateway.Reply reply = api.send("PUT", "/v1/queries/7?unchanged_since=12", "{'rider':5}");
        assertThat(reply.status()).isEqualTo(412);
        assertThat(reply.json().path("repeated").asBoolean()).isTrue();
    }

    @Test
    void seesAQueryAddedThroughAnotherServer() {
        api.cluster.book.unsynced.add(Query.of(7, 5, 10));
        api.get("/v1/queries/7")
                .assertJson(
                        "{'query':7,'rider':5,'k':10,'feed':'default','exclude':[],'first_tick':0,'added_version':1}");
    }

    @Test
    void addsManyOrNone() {
        api.send("POST", "/v1/queries", "[]").assertJson("[]");
        api.send("POST", "/v1/queries", "[{'query':1,'rider':5},{'rider':5}]")
                .assertRefused(400, "index 1: query is missing");
        api.send("POST", "/v1/queries", "{}").assertRefused(400, "array");
        api.send("POST", "/v1/queries", many(10_001)).assertRefused(413, "10000 queries");
        assertThat(api.cluster.book.find(1)).isEmpty();
        assertThat(api.send("POST", "/v1/queries", many(10_000)).json()).hasSize(10_000);
    }

    @Test
    void namesWhatIsWrongWithAQuery() {
        Map.of(
                        "",
                        "JSON object",
                        "{'rider':5",
                        "not valid JSON",
                        "{'k':5}",
                        "rider is missing",
                        "{'rider':5,'k':0}",
                        "k must be",
                        "{'rider':5,'k':101}",
                        "k must be",
                        "{'rider':5,'feed':''}",
                        "feed must be",
                        "{'rider':5,'exclude':" + Collections.nCopies(17, 1) + "}",
                        "at most 16",
                        "{'rider':5,'exclude':[-1]}",
                        "exclude must be",
                        "{'rider':5,'from_tick':9,'until_tick':8}",
                        "before from_tick",
                        "{'rider':5,'query':8}",
                        "the path names 7")
                .forEach((body, cause) -> api.send("PUT", "/v1/queries/7", body).assertRefused(400, cause));
        api.send("PUT", "/v1/queries/" + "x".repeat(257), "{'rider':5}").assertRefused(400, "query id");
    }

    @Test
    void refusesWhatWouldBeSilentlyMisread() {
        Map.of(
                        "{'rider':5,'excludes':[9]}", "no field 'excludes'",
                        "{'rider':5,'untilTick':9}", "no field 'untilTick'",
                        "{'rider':5,'rider':6}", "Duplicate field 'rider'",
                        "{'rider':[5]}", "rider must be",
                        "{'rider':5,'k':2.5}", "k must be",
                        "{'rider':5,'exclude':9}", "exclude must be",
                        "{'rider':5,'feed':'a\\ud800'}", "feed must be",
                        "{'rider':5}{'rider':6}", "more follows")
                .forEach((body, cause) -> api.send("PUT", "/v1/queries/7", body).assertRefused(400, cause));
        api.send("POST", "/v1/queries", "[{'query':7,'rider':5,'K':3}]")
                .assertRefused(400, "index 0: a query has no field 'K'");
        assertThat(api.cluster.book.find(7)).isEmpty();
        api.send("PUT", "/v1/queries/7", "{'rider':5,'k':null,'feed':null,'exclude':null,'until_tick':null}")
                .assertJson("{'query':7,'first_tick':0,'added_version':1}");
    }

    @Test
    void refusesMillisecondsInPlaceOfTicks() {
        try (TestGateway wall = new TestGateway(Schedule.WALL)) {
            wall.cluster.pass(1_790_000_000_000L - wall.cluster.nowMillis());
            for (String field : List.of("from_tick", "until_tick")) {
                wall.send("PUT", "/v1/queries/7", "{'rider':5,'" + field + "':1790000005000}")
                        .assertRefused(400, field + " 1790000005000 is over a year after the current tick, 1790000000");
            }
            wall.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':1790600000,'until_tick':9007199254740991}")
                    .assertJson("{'query':7,'first_tick':1790600000,'added_version':1}");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "[|{},",
                "[{\"exclude\":[|1,",
                "[{\"rider\":[|{},",
                "[{\"feed\":\"|f",
                "[|{\"query\":1,\"rider\":1},"
            })
    void aHugeBodyCostsNoMoreThanItsValidPart(String start, String repeated) {
        byte[] body = (start + repeated.repeat(30_000_000 / repeated.length())).getBytes(StandardCharsets.UTF_8);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThatThrownBy(() -> QueryParser.readMany(body)).isInstanceOf(Refusal.class);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(body.length / 2);
    }

    @Test
    void aChangeNamesTheClientsVersionAndNeverOneThatTheServerChose() {
        api.get("/v1/queries/version").assertJson("{'version':40}");
        api.send("PUT", "/v1/queries/7?unchanged_since=12", "{'rider':5}");
        api.send("DELETE", "/v1/queries/7?unchanged_since=13", "");
        api.send("PUT", "/v1/queries/7", "{'rider':5}");
        api.send("DELETE", "/v1/feeds/default/queries", "").assertJson("{'ended':1,'last_tick':-1}");
        assertThat(api.cluster.book.namedVersions).containsExactly(12L, 13L, QueryBook.PLAIN, QueryBook.PLAIN);

        api.send("DELETE", "/v1/queries/7?unchanged_since=x", "").assertRefused(400, "unchanged_since");
        api.cluster.book.failure = Kind.OVERTAKEN;
        api.send("PUT", "/v1/queries/7?unchanged_since=12", "{'rider':5}").assertRefused(412, "planted");
    }

    @Test
    void tellsAHiddenOutcomeFromARefusal() {
        Map.of(Kind.UNKNOWN, 504, Kind.UNAVAILABLE, 503, Kind.TOO_MANY, 429).forEach((kind, status) -> {
            api.cluster.book.failure = kind;
            api.send("PUT", "/v1/queries/7", "{'rider':5}").assertRefused(status, "planted");
        });
        api.cluster.majority = false;
        api.send("PUT", "/v1/queries/7", "{'rider':5}").assertRefused(503, "majority");
        api.send("DELETE", "/v1/queries/7", "").assertRefused(503, "majority");
        api.send("POST", "/v1/ticks/1/close", "").assertRefused(503, "majority");
    }

    private static String many(int count) {
        return IntStream.range(0, count)
                .mapToObj(id -> "{'query':" + id + ",'rider':5}")
                .toList()
                .toString();
    }

    @Test
    void aQueryAboutThePastIsRefusedUnlessItIsARepeatOrHasOnlyJustRunOut() {
        try (TestGateway wall = new TestGateway(Schedule.WALL)) {
            wall.cluster.publish(1000);
            String body = "{'rider':5,'from_tick':1000,'until_tick':1010}";
            String added = wall.send("PUT", "/v1/queries/1", body).body();
            wall.cluster.publish(1020);
            wall.send("PUT", "/v1/queries/1", body).assertJson(added);
            wall.send("PUT", "/v1/queries/2", body).assertRefused(400, "until_tick 1010 has passed");
            wall.send("POST", "/v1/queries", "[{'query':3,'rider':5,'until_tick':800}]")
                    .assertRefused(400, "replay");
            assertThat(wall.send("POST", "/v1/queries", "[{'query':4," + body.substring(1) + "]")
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void anEmptyFormOfAnIdIsAbsent() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'rider_text':'','query_text':'','exclude':[2],'exclude_text':[]}");
        api.send("PUT", "/v1/queries/8", "{'rider':'','rider_text':'5','exclude':[],'exclude_text':['2']}");

        for (String query : List.of("/v1/queries/7", "/v1/queries/8")) {
            assertThat(api.get(query).body()).contains("\"rider\":5,", "\"exclude\":[2]");
        }
    }

    @Test
    void twoFormsOfAnIdMustAgreeButForRounding() {
        String large = "'rider_text':'1152921504606846977'";
        api.send("PUT", "/v1/queries/7", "{'rider':5,'rider_text':'6'}").assertRefused(400, "rider_text is 6");
        api.send("PUT", "/v1/queries/7", "{'rider':1152921504606846978," + large + "}")
                .assertRefused(400, "rider_text");
        api.send("POST", "/v1/queries", "[{'query':0,'query_text':'7','rider':5}]")
                .assertRefused(400, "query_text");
        api.send("PUT", "/v1/queries/7", "{'rider':5,'exclude':[2,3],'exclude_text':['2']}")
                .assertRefused(400, "exclude_text");
        api.send("PUT", "/v1/queries/7", "{'rider':5,'exclude':[2],'exclude_text':['2','3']}")
                .assertRefused(400, "exclude_text");

        for (String rounded : List.of("1152921504606847000", "1152921504606846976", "1.152921504606847e+18")) {
            assertThat(api.send("PUT", "/v1/queries/7", "{'rider':" + rounded + "," + large + "}")
                            .status())
                    .isEqualTo(200);
        }
    }

    @Test
    void badJsonIsRefusedWithoutTheNamesOfItsParser() {
        api.send("PUT", "/v1/queries/7", "{'rider':5,'k':NaN}").assertRefused(400, "k must be a whole number");
        for (String body :
                List.of("{'rider':+5}", "{/**/}", "{'rider':5", "{'rider':5]", "{'feed':'" + "x".repeat(5000) + "'}")) {
            assertThat(api.send("PUT", "/v1/queries/7", body).body())
                    .contains("not valid JSON")
                    .doesNotContain("Feature", "`");
        }
    }
}
