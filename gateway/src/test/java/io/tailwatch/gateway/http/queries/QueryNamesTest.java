package io.tailwatch.gateway.http.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.request.UrlPaths;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Json;
import io.tailwatch.testkit.Clashes;
import java.io.IOException;
import java.net.Socket;
import java.net.URLDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class QueryNamesTest {
    private static final List<String> AWKWARD = List.of(
            "ride-1",
            "007",
            "-5",
            "5.0",
            "9223372036854775808",
            ".",
            "..",
            "../7",
            "a/results",
            "/",
            "100%",
            "%41",
            "a b+c",
            "a \t b",
            "a;b?c#d&e=f",
            "line\r\n\0break",
            "\"\\",
            "Zoë",
            "results",
            "🚕".repeat(Names.MAX_CHARS));

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.MANUAL);

    private TestGateway.Reply send(String method, String path, Object body) {
        return api.sendAsync(method, path, Json.write(body)).join();
    }

    private Query stored(String id) {
        return api.cluster.book.find(Names.number(id)).orElseThrow().query();
    }

    @Test
    void aStoredNameThatNoNewQueryMayHaveCanStillBeReadAndEnded() {
        for (String name : List.of("null", " ", "ride\0", "B\ufffdr")) {
            String path = "/v1/queries/" + UrlPaths.encoded(name);
            send("PUT", path, Map.of("rider", 5)).assertRefused(400, "query: ");
            api.cluster.book.addNow(List.of(Query.of(name, name, 1)));

            assertThat(api.get(path).json().get("rider_name").asText()).isEqualTo(name);
            TestGateway.Reply ended = name.equals("null")
                    ? api.send("DELETE", path, "")
                    : send("POST", "/v1/changes", List.of(Map.of("query", name, "end", true, "as_of", 1_000_000_001)));
            assertThat(ended.status()).isEqualTo(200);
            assertThat(ended.body()).contains("last_tick");
        }
    }

    @Test
    void anyTextIsAnIdInEveryRoute() throws IOException {
        long tick = 0;
        for (String name : AWKWARD) {
            String path = "/v1/queries/" + UrlPaths.encoded(name).replace(".", "%2E");
            JsonNode added =
                    send("PUT", path, Map.of("rider", name, "from_tick", tick)).json();
            assertThat(added.path("query_name").asText()).as(added.toString()).isEqualTo(name);
            assertThat(added.get("query").asLong()).isEqualTo(Names.number(name));
            assertThat(api.get(path).json().get("rider_name").asText()).isEqualTo(name);
            api.cluster.book.close(tick).join();
            try (EventStream stream = api.stream(path + "/results?from=0")) {
                assertThat(URLDecoder.decode(stream.header("Tailwatch-Rider-Name"), UTF_8))
                        .isEqualTo(name);
                assertThat(stream.next().started()).containsExactly(Names.number(name));
            }
            assertThat(api.send("DELETE", path, "").json().get("last_tick").asLong())
                    .isEqualTo(tick++);
        }
    }

    @Test
    void aNameMayGoBesideItsNumber() {
        for (String name : AWKWARD) {
            String path = "/v1/queries/" + Names.number(name) + "?query_name=" + UrlPaths.encoded(name);
            assertThat(api.send("PUT", path, "{'rider':5}").status()).isEqualTo(200);
            assertThat(stored(name).names().query()).isEqualTo(name);
        }
        api.get("/v1/queries/7?query_name=ride-1").assertRefused(400, "query_name is 'ride-1'");
    }

    @Test
    void aQueryMayHaveTheNameOfARoute() {
        for (String name : List.of("version", "history")) {
            api.send("PUT", "/v1/queries/" + name, "{'rider':5}");
            // The document has no room for a second reply of one path, so this goes unchecked.
            assertThat(raw("GET /v1/queries/%s?query_name=%<s".formatted(name))).contains("\"query_name\":\"" + name);
            assertThat(api.send("DELETE", "/v1/queries/" + name, "").body()).contains("last_tick");
        }
        api.get("/v1/queries/version").assertJson("{'version':40}");
    }

    @Test
    void bytesThatAreNoTextPassAsNoName() {
        api.send("PUT", "/v1/queries/caf%EF%BF%BD", "{'rider':5}");
        for (String id : List.of("caf%E9", "caf%ED%A0%80", "café")) {
            assertThat(raw("DELETE /v1/queries/" + id))
                    .startsWith("HTTP/1.1 400")
                    .contains("UTF-8");
        }
        api.send("PUT", "/v1/queries/7", "{'rider':'a\\ud800'}").assertRefused(400, "rider: a name must be whole");
    }

    private String raw(String requestLine) {
        try (Socket socket = api.sendRaw(requestLine, new byte[0], 1, "Connection: close")) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    @Test
    void anotherNameWithTheNumberReachesNothingAndLearnsNothing() {
        api.send("PUT", "/v1/queries/" + Clashes.ONE.first(), "{'rider':5}");
        String other = "/v1/queries/" + Clashes.ONE.second();

        for (String path : List.of(other, other + "?added_version=1", other + "/results", other + "/results?from=0")) {
            TestGateway.Reply reply = api.get(path);
            reply.assertRefused(404, "another name has its number");
            assertThat(reply.body()).doesNotContain(Clashes.ONE.first());
        }
        assertThat(api.send("DELETE", other, "").status()).isEqualTo(404);
        api.send("PUT", other, "{'query':'" + Clashes.ONE.first() + "','rider':5}")
                .assertRefused(400, "the path names");
        assertThat(api.get("/v1/queries/" + Clashes.ONE.number()).body()).contains(Clashes.ONE.first());
    }

    @Test
    void twoVehiclesOfOneQueryCannotShareANumber() {
        String pair = "'%s','%s'".formatted(Clashes.ONE.first(), Clashes.ONE.second());
        api.send("PUT", "/v1/queries/7", "{'rider':5,'exclude':[" + pair + "]}").assertRefused(400, "one number");
        api.send("PUT", "/v1/queries/7", "{'rider':" + pair.replace(",", ",'exclude':[") + "]}")
                .assertRefused(400, "one number");
    }

    @Test
    void aListedQueryCanBePostedAsItIsOrAsJavaScriptRoundsIt() {
        api.send("PUT", "/v1/queries/ride", "{'rider':'ann','exclude':[9,'cab','8','van']}");
        Query stated = stored("ride");
        assertThat(stated.names()).isEqualTo(new QueryNames("ride", "ann", List.of("cab", "van")));
        assertThat(stated.exclude()).containsExactly(9L, Names.number("cab"), 8L, Names.number("van"));

        String listed = api.get("/v1/queries").json().get("queries").toString();
        String rounded = listed;
        for (String name : List.of("ride", "ann", "cab", "van")) {
            rounded = rounded.replaceAll("(?<!\")" + Names.number(name), Double.toString((double) Names.number(name)));
        }
        for (String body : List.of(listed, rounded, rounded.replaceAll("\"\\w+_text\":(\"\\d+\"|\\[.*?]),", ""))) {
            assertThat(QueryParser.readMany(body.getBytes(UTF_8)).getFirst().query())
                    .isEqualTo(stated);
        }
    }

    @Test
    void aNumberAndANameMustAgree() {
        Map.of(
                        "{'rider':5,'rider_name':'ann'}", "rider_name is 'ann'",
                        "{'rider':'bob','rider_name':'ann'}", "rider_name is 'ann'",
                        "{'rider_text':'5','rider_name':'ann'}", "rider_name is 'ann'",
                        "{'rider_name':'5'}", "not a plain number",
                        "{'rider':5,'query_name':'ride'}", "the path names 7",
                        "{'rider':5,'exclude':[1],'exclude_names':['cab']}", "no vehicle that is 'cab'",
                        "{'rider':true}", "rider must be")
                .forEach((body, cause) -> api.send("PUT", "/v1/queries/7", body).assertRefused(400, cause));
    }

    @Test
    void aListingGoesOnAfterAName() {
        List<String> names = Stream.of("a", "b", "c")
                .sorted(Comparator.comparingLong(Names::number))
                .toList();
        names.forEach(name -> api.send("PUT", "/v1/queries/" + name, "{'rider':5}"));
        assertThat(api.get("/v1/queries?after=" + names.getFirst()).json().findValuesAsText("query_name"))
                .isEqualTo(names.subList(1, 3));
    }

    @Test
    void longNamesShortenAPage() {
        String stem = "x".repeat(Names.MAX_CHARS - 4);
        api.cluster.book.addNow(IntStream.range(0, Query.MAX_PER_REQUEST)
                .mapToObj(i -> Query.of(stem + i, stem, 1))
                .toList());
        api.cluster.book.close(0).join();

        for (String listing : List.of("/v1/queries?limit=10000", "/v1/queries/history?limit=10000")) {
            JsonNode page = api.get(listing).json();
            JsonNode rest =
                    api.get(listing + "&after=" + page.required("next_after")).json();
            assertThat(page.get("queries").size() + rest.get("queries").size()).isEqualTo(Query.MAX_PER_REQUEST);
            assertThat(rest.has("next_after")).isFalse();
        }
        api.get("/v1/feeds/default/queries?limit=10000").assertRefused(413, "lower limit");
    }

    @Test
    void aStreamGoesOnWhenItsQueryIsGivenNames() throws IOException {
        long id = Names.number("ride");
        api.send("PUT", "/v1/queries/" + id, "{'rider':5,'from_tick':0}");
        EventStream stream = api.stream("/v1/queries/ride/results?from=0");
        api.cluster.book.rewrite(
                id,
                life -> new StandingQuery(
                        life.query().named(new QueryNames("ride", null, List.of())), 0, life.lastTick(), 1, 5));
        api.cluster.book.close(0).join();
        assertThat(stream.nextSummary()).isEqualTo("0 [EXACT]");
    }
}
