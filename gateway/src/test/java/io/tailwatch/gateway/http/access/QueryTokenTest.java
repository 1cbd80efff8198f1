package io.tailwatch.gateway.http.access;

import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.EventStream;
import io.tailwatch.gateway.http.TestGateway;
import io.tailwatch.gateway.http.results.GrantedQuery;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.testkit.Clashes;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Query 7 lists vehicles 1 and 2, and its rider is 5. */
class QueryTokenTest {
    private Tokens tokens;

    @AutoClose
    private TestGateway api;

    @BeforeEach
    void start(@TempDir Path folder) {
        tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        api.cluster.book.addNow(List.of(Query.of(7, 5, 2), Query.of(8, 6, 9)));
        api.cluster.book.close(4).join();
    }

    private String[] as(Right... rights) {
        return new String[] {"Authorization", "Bearer " + secretFor(tokens, rights)};
    }

    private TestGateway.Reply ask(String parameters) {
        return api.send("POST", "/v1/queries/7/token" + parameters, "", as(Right.QUERY));
    }

    private String tokenByAll(String parameters) {
        return api.send("POST", "/v1/queries/7/token" + parameters, "", as(Right.values()))
                .json()
                .required("token")
                .asText();
    }

    private void giveRights(String name, Right... rights) {
        api.tokens = tokens.with(api.tokens.tokens().stream()
                .filter(token -> !token.name().equals(name) || rights.length > 0)
                .map(token ->
                        token.name().equals(name) ? new Tokens.Token(name, token.secret(), List.of(rights)) : token)
                .toList());
    }

    private String token(String parameters) {
        return ask(parameters).json().required("token").asText();
    }

    @Test
    void readsItsOwnStreamAndNoOther() throws IOException {
        String token = token("");
        try (EventStream inUrl = api.stream("/v1/queries/7/results?from=3&access_token=" + token);
                EventStream inHeader = api.stream("/v1/queries/7/results?from=4", "Authorization", "Bearer " + token)) {
            assertThat(inUrl.nextSummary()).isEqualTo("3 [EXACT]");
            assertThat(inHeader.nextSummary()).isEqualTo("4 [EXACT]");
        }
        api.get("/v1/queries/8/results?access_token=" + token).assertRefused(403, "is for query 7");
    }

    @Test
    void readsThePathsOfItsLatestMatchesOnly() {
        String token = "?access_token=" + tokenByAll("?paths=true");
        api.get("/v1/vehicles/2/path" + token).assertJson("{'positions':[]}");
        api.get("/v1/vehicles/3/path" + token).assertRefused(403, "latest matches");
        api.get("/v1/vehicles/5/path" + token).assertRefused(403, "latest matches");

        api.cluster.book.endNow(7);
        api.cluster.book.close(6).join();
        api.get("/v1/vehicles/2/path" + token).assertJson("{'positions':[]}");
        api.cluster.book.close(7).join();
        api.get("/v1/vehicles/2/path" + token).assertRefused(403, "latest matches");
        TestGateway.await("no stream is left", () -> api.parts.streams().openCount() == 0);
        assertThat(Status.values())
                .as("no subscriber got a result")
                .allMatch(status -> api.parts.streams().delivered(status) == 0);
    }

    @Test
    void neverReachesAnotherQueryWithItsId() throws IOException {
        String earlier = "access_token=" + tokenByAll("?paths=true");
        api.cluster.book.endNow(7);
        api.cluster.book.addNow(List.of(Query.of(7, 6, 4)));
        api.cluster.book.close(5).join();
        api.send("POST", "/v1/queries/7/token", "", as(Right.QUERY)).assertRefused(428, "added_version");
        String later = "access_token=" + token("?added_version=2");

        assertThat(api.get("/v1/queries/7/results?from=5&" + earlier).status()).isEqualTo(204);
        api.get("/v1/vehicles/4/path?" + earlier).assertRefused(403, "latest matches");
        try (EventStream stream = api.stream("/v1/queries/7/results?" + later, "Last-Event-ID", "1")) {
            assertThat(stream.nextSummary()).isEqualTo("5 [EXACT]");
        }
    }

    @Test
    void isGivenOutAndUsedByNameButNeverByAnotherNameWithItsNumber() throws IOException {
        api.cluster.book.addNow(List.of(Query.of(Clashes.ONE.first(), "5", 2)));
        api.cluster.book.close(5).join();
        String own = "/v1/queries/" + Clashes.ONE.first();
        String other = "/v1/queries/" + Clashes.ONE.second();

        api.send("POST", other + "/token", "", as(Right.QUERY)).assertRefused(404, "another name");
        String token = api.send("POST", own + "/token", "", as(Right.QUERY))
                .json()
                .required("token")
                .asText();
        api.get(other + "/results?from=5&access_token=" + token).assertRefused(403, "another query");
        try (EventStream stream = api.stream(own + "/results?from=5&access_token=" + token)) {
            assertThat(stream.nextSummary()).isEqualTo("5 [EXACT]");
        }
    }

    @Test
    void isNotGivenForALaterQueryEvenOnceTheFirstIsForgotten() {
        api.cluster.book.endNow(7);
        api.cluster.book.addNow(List.of(Query.of(7, 6, 4)));
        api.cluster.book.forgetOldest(7);
        ask("").assertRefused(428, "added_version");
    }

    @Test
    void staysDeadWhenTheSameRideIsBookedAgain() throws IOException {
        Query booked = new Query(7, 5, 2, Query.DEFAULT_FEED, List.of(), 9, Query.FOREVER);
        api.cluster.book.endNow(7);
        api.cluster.book.addNow(List.of(booked));
        String before = token("?added_version=2");
        api.cluster.book.endNow(7);
        api.cluster.book.addNow(List.of(booked));
        api.cluster.book.close(9).join();

        for (String dead : List.of(before, token("?added_version=2"))) {
            try (Socket socket = api.sendRaw("GET /v1/queries/7/results?from=9&access_token=" + dead, new byte[0], 1)) {
                assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                        .isEqualTo("HTTP/1.1 204");
            }
        }
        api.get("/v1/queries/7/results?added_version=3&access_token=" + before).assertRefused(403, "another query");
    }

    @Test
    void oneOfAnEarlierReleaseReadsItsQueryAfterTheIdWasUsedAgain() {
        var grant = new QueryTokens.Grant("7", "5", 40, StandingQuery.NO_VERSION, 1000, null, false);
        Query query = Query.of(7, 5, 2);

        assertThat(grant.isFor(new StandingQuery(query, 40, 50, QueryBook.standInVersion(40))))
                .isTrue();
        assertThat(grant.isFor(new StandingQuery(query, 40, 50, 9120))).isFalse();
        assertThat(grant.isFor(new StandingQuery(query, 51, 60, QueryBook.standInVersion(40))))
                .isFalse();
    }

    @Test
    void expiresAndTakesItsStreamWithIt() throws IOException {
        String token = token("?seconds=60");
        api.cluster.pass(59_700);
        try (EventStream stream = api.stream("/v1/queries/7/results?access_token=" + token)) {
            api.cluster.pass(300);
            TestGateway.await("it is closed", () -> api.parts.streams().openCount() == 0);
            assertThatThrownBy(stream::next).isInstanceOf(IOException.class);
        }
        api.get("/v1/queries/7/results?access_token=" + token).assertRefused(401, "expired");
        ask("?seconds=14401").assertRefused(400, "seconds");
    }

    @Test
    void isGoodOnlyAsItWasSignedByATokenThatStillStands(@TempDir Path elsewhere) {
        String[] parts = token("").split("\\.", -1);
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
        String claims = new String(Base64.getUrlDecoder().decode(parts[1]), UTF_8);
        String edited = base64.encodeToString(claims.replace("\"7\"", "\"8\"").getBytes(UTF_8));
        String unsigned = base64.encodeToString("{\"alg\":\"none\"}".getBytes(UTF_8));
        QueryTokens.Grant grant = QueryTokens.Grant.of(api.cluster.book.find(7).orElseThrow(), 1000, null, false);
        Tokens revoked = Tokens.create(elsewhere.resolve("tokens.json"));
        for (String bad : List.of(
                parts[0] + "." + edited + "." + parts[2],
                unsigned + "." + parts[1] + ".",
                "..",
                base64.encodeToString("null".getBytes(UTF_8)) + "." + parts[1] + "." + parts[2],
                new QueryTokens(revoked, "test").issue(revoked.tokens().getLast(), grant),
                new QueryTokens(tokens, "another cluster").issue(tokens.tokens().getLast(), grant),
                new QueryTokens(tokens, "test").issue(tokens.tokens().getFirst(), grant),
                secretFor(tokens, Right.QUERY))) {
            api.get("/v1/queries/7/results?access_token=" + bad).assertRefused(401, "only a token for one query");
        }
    }

    @Test
    void worksOnlyFromThePagesOfItsOriginIfItNamesOne() throws IOException, InterruptedException {
        String app = "https://app.example";
        String target = "/v1/vehicles/1/path?access_token=" + tokenByAll("?paths=true&origin=" + app);
        HttpResponse<String> reply = api.client.send(
                HttpRequest.newBuilder(api.uri(target)).header("Origin", app).build(),
                HttpResponse.BodyHandlers.ofString());

        assertThat(reply.statusCode()).isEqualTo(200);
        assertThat(reply.headers().firstValue("Access-Control-Allow-Origin")).isEqualTo(Optional.of(app));
        api.get(target, "Origin", "https://other.example").assertRefused(403, "not made for");
        api.get("/v1/vehicles/1/path?access_token=" + tokenByAll("?paths=true"), "Origin", "capacitor://localhost")
                .assertJson("{'positions':[]}");
        ask("?origin=" + app + "/").assertRefused(400, "no path");
    }

    @Test
    void readsNoPathUnlessATokenThatMayReadThemAskedForThat() {
        String path = "/v1/vehicles/2/path?access_token=";
        api.get(path + token("")).assertRefused(403, "paths=true");
        api.get(path + tokenByAll("")).assertRefused(403, "paths=true");
        ask("?paths=true").assertRefused(403, "vehicles");
        ask("?paths=yes").assertRefused(400, "true or false");

        String withPaths = tokenByAll("?paths=true");
        api.get(path + withPaths).assertJson("{'positions':[]}");
        giveRights("all", Right.QUERY);
        api.get(path + withPaths).assertRefused(403, "vehicles");
    }

    @Test
    void removingATokenOrItsRightEndsItsStreamsAndThoseOfItsPhonesAndNoOthers() throws IOException {
        String feed = "/v1/feeds/default/results?from=5&keepalive_ms=300000";
        String phone = "/v1/queries/7/results?from=5&keepalive_ms=300000&access_token=";
        List<EventStream> kept = List.of(api.stream(feed, as(Right.values())), api.stream(phone + tokenByAll("")));
        List<EventStream> ended = List.of(
                api.stream(feed, as(Right.QUERY)),
                api.stream(phone + token("")),
                api.stream("/v1/positions?from=4", as(Right.EXPORT)));

        giveRights("query");
        giveRights("export", Right.POSITIONS);

        for (EventStream stream : ended) {
            assertThatThrownBy(stream::line)
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
        }
        api.cluster.book.close(5).join();
        for (EventStream stream : kept) {
            assertThat(stream.next().tick()).isEqualTo(5);
        }
    }

    @Test
    void worksInASuccessorClusterForItsOwnQueryAlone() throws IOException {
        Tokens.Token issuer = tokens.tokens().getLast();
        StandingQuery there = api.cluster.book.find(7).orElseThrow();
        StandingQuery anotherRide =
                new StandingQuery(there.query(), there.firstTick(), there.lastTick(), there.addedVersion() + 1);
        QueryTokens old = new QueryTokens(tokens, "old");
        String path = "/v1/queries/7/results?from=4&access_token=";
        String moved = old.issue(issuer, QueryTokens.Grant.of(there, 1000, null, false));
        api.get(path + moved).assertRefused(401, "only a token for one query");

        api.tokens = new Tokens(tokens.format(), tokens.tokens(), "old");

        try (Socket socket = api.sendRaw("GET " + path + moved, new byte[0], 1)) {
            assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
                    .isEqualTo("HTTP/1.1 200");
        }
        api.get(path + old.issue(issuer, QueryTokens.Grant.of(anotherRide, 1000, null, false)))
                .assertRefused(404, "has ended");
        assertThat(old.verify(token("")).orElseThrow().grant().isFor(there)).isTrue();
        assertThat(old.verify(moved).orElseThrow().grant().isFor(anotherRide))
                .as("an earlier ride's token")
                .isFalse();
    }

    @Test
    void holdsOnlyAFewOfTheServersStreams() throws IOException {
        String path = "/v1/queries/7/results?access_token=" + token("");
        List<EventStream> streams = new ArrayList<>();
        while (streams.size() < GrantedQuery.MOST_STREAMS) {
            streams.add(api.stream(path));
        }
        api.get(path).assertRefused(429, "streams open");
        for (EventStream stream : streams) {
            stream.close();
        }
        // So that the next request ends by itself.
        api.send("DELETE", "/v1/queries/7", "", as(Right.QUERY));
        TestGateway.await("room again", () -> api.get(path + "&from=99").status() == 204);
        try (EventStream again = api.stream(path + "&from=4")) {
            assertThat(again.nextSummary()).isEqualTo("4 [EXACT]");
        }
    }

    @Test
    void noneThatReadsPathsIsGivenWithoutItsAuditLine() throws IOException {
        Files.createFile(api.parts.auditFolder());
        api.send("POST", "/v1/queries/7/token?paths=true", "", as(Right.values()))
                .assertRefused(503, "audit");
        assertThat(token("")).isNotEmpty();
    }
}
