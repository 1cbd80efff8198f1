package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** The map while servers fail and tokens are refused. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapFailoverBrowserTest extends MapInBrowser {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void movesToALiveServerWhenItsOwnDies(boolean secured) throws IOException {
        Keys keys = secured
                ? CertificateAuthority.create(folder, "test")
                        .issue(new Member(0, "127.0.0.1", 0, 0), folder.resolve("0.pem"), folder.resolve("0.key"))
                : null;
        Tokens tokens = secured ? Tokens.create(folder.resolve("tokens.json")) : null;
        try (TestGateway first = startPair(keys, tokens)) {
            browser.get(first.uri("/?query=7").toString().replace("127.0.0.1", secured ? "127.0.0.1" : "localhost"));
            if (secured) {
                awaitSignIn();
                type("token", secretFor(tokens, Tokens.Right.QUERY, Tokens.Right.VEHICLES));
            }
            awaitSubscribed(first);
            first.cluster.publish(tick + 1);
            awaitText("#headline", "Exact and on time");
            publish(Status.EXACT, 0, 8);
        }
        awaitSubscribed(api);
        publish(Status.EXACT, 0, 9, FOLLOWER);
        awaitText("[data-state=exact] #explanation", "tick " + tick);
        awaitPaths(3);
        type("rider", "8");
        await(
                "the live server takes its query",
                () -> !api.cluster.book.ofFeed("map", tick + 9, tick + 9).isEmpty());
    }

    @ParameterizedTest
    @ValueSource(strings = {"404 page not found", "{\"error\":\"Not Found\"}"})
    void aProxyThatHasLostItsRouteEndsNoQuery(String body) {
        watchOnTheWallClock();
        browser.executeScript("""
                const [real, body] = [fetch, arguments[0]];
                window.fetch = async (url, options) => {
                  if (!url.includes('keepalive_ms')) return real(url, options);
                  window.streamsAsked = (window.streamsAsked ?? 0) + 1;
                  return streamsAsked === 1 ? new Response(body, {status: 404}) : real(url, options);
                }""", body);
        await("it asks again", () -> Boolean.TRUE.equals(browser.executeScript("return window.streamsAsked > 1")));
        awaitSubscribed(api);
        publish(Status.EXACT, 0, 9, FOLLOWER);
        awaitPaths(3);
    }

    @Test
    void movesToAServerThatWasAddedAfterItLoaded() {
        try (TestGateway first = startPair(null, null)) {
            Member second = first.cluster.members.removeLast();
            browser.get(first.uri("/?view=cluster").toString());
            awaitText("#speaker", "As server 0 sees it");
            first.cluster.members.add(second);
            first.cluster.majority = false;
            awaitText("#speaker", "As server 1 sees it");
        }
    }

    @Test
    void leavesAServerThatIsDraining() {
        try (TestGateway first = startPair(null, null)) {
            browser.get(first.uri("/?view=cluster").toString());
            awaitText("#speaker", "As server 0 sees it");
            browser.executeScript("""
                    const real = fetch;
                    window.fetch = async (url, options) => {
                      if (!url.endsWith('status')) return real(url, options);
                      const status = await (await real(url, options)).json();
                      status.servers.find(({id}) => id === 0).draining = 'slow_disk';
                      return Response.json(status);
                    }""");
            awaitText("#speaker", "As server 1 sees it");
        }
    }

    @Test
    void theClusterViewLeavesAServerWithoutAMajorityAndSaysWhoseWordItShows() {
        try (TestGateway first = startPair(null, null)) {
            browser.get(first.uri("/?view=cluster").toString());
            awaitText("#speaker", "As server 0 sees it. Tailwatch 1.2.3");
            first.cluster.majority = false;
            awaitText("#speaker", "As server 1 sees it");
            api.cluster.majority = false;
            awaitText("#problems", "Server 1 cannot reach a majority");
            awaitText("#servers", "9 out of reach");
        }
    }

    @Test
    void theClusterViewTakesTheWordOfAServerWithoutAMajorityIfNoOtherAnswers() {
        try (TestGateway first = startPair(null, null)) {
            browser.get(first.uri("/?view=cluster").toString());
            awaitText("#speaker", "As server 0 sees it");
            api.cluster.majority = false;
        }
        awaitText("#problems", "Server 1 cannot reach a majority");
    }

    @Test
    void aServerThatDiesTakesNoStaleResultsOutOfTheLastMinute() {
        api = new TestGateway(Schedule.WALL);
        open("/?view=cluster");
        browser.executeScript("""
                const real = fetch;
                const load = (server, stale) => ({server, match_cpu_ms: 1, cores: 1, on_time: 100 - stale, stale});
                window.loads = [load(0, 0), load(9, 50)];
                window.fetch = async (url, options) => url.endsWith('status')
                    ? Response.json({...await (await real(url, options)).json(), loads, version: loads.length})
                    : real(url, options)""");
        awaitText("#on-time", "75%");
        browser.executeScript("loads.pop()");
        awaitText("#speaker", "Tailwatch 1.");
        assertThat(browser.findElement(By.id("on-time")).getText()).isEqualTo("75%");
        awaitText("#servers", "100%");
        api.cluster.majority = false;
        awaitText("#problems", "cannot reach a majority");
        assertThat(browser.findElement(By.id("cluster-view")).getText()).doesNotContain("%");
        screenshot("no-majority");
    }

    @Test
    void aStartDuringAnOutageIsRetriedAndSoAreRoads() {
        api = new TestGateway(Schedule.MANUAL);
        api.cluster.majority = false;
        block("*/v1/*");
        open("/?rider=5");
        awaitText("#error", "Trying again");
        block("*/v1/map/roads/*");
        awaitText("#error", "majority");
        api.cluster.majority = true;
        awaitSubscribed(api);
        api.cluster.book.close(0).join();
        awaitText("#headline", "Exact and on time");
        block();
        awaitRoads();
    }

    @Test
    void anyTokenThatFallsShortCanBeReplaced() {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        prepare(api);
        open("/?query=7");
        awaitSignIn();
        type("token", "pässword");
        awaitText("#token-problem", "not a token");
        type("token", "revoked");
        awaitText("#error", "not one of this cluster's");
        type("token", "“" + secretFor(tokens, Tokens.Right.QUERY) + "”");
        awaitSubscribed(api);
        publish(Status.EXACT, 0, 8);
        awaitText("#error", "without paths");
        awaitText("#headline", "Exact and on time");
        type("token", secretFor(tokens, Tokens.Right.QUERY, Tokens.Right.VEHICLES));
        await("paths are drawn", () -> {
            publish(Status.EXACT, 0, 8);
            return browser.findElements(By.cssSelector("#map svg path")).size() == 2;
        });
        api.tokens = Tokens.create(folder.resolve("others.json"));
        awaitText("#error", "not one of this cluster's");
        awaitText("[data-state=stale] #headline", "no new results");
        assertThat(browser.findElement(By.id("token")).isDisplayed()).isTrue();
    }

    @Test
    void aPageOfAnotherSiteFollowsItsQueryWithAPhonesTokenThroughAFault() throws IOException {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        prepare(api);
        String token = api.send(
                        "POST",
                        "/v1/queries/7/token",
                        "",
                        "Authorization",
                        "Bearer " + secretFor(tokens, Tokens.Right.QUERY))
                .json()
                .get("token")
                .asText();
        try (TestGateway otherSite = new TestGateway(Schedule.MANUAL)) {
            browser.get(otherSite.uri("/healthz").toString());
        }
        String results = api.uri("/v1/queries/7/results?from=" + (tick + 1)).toString();
        browser.executeScript("""
                const [results, token] = arguments;
                const say = (text) => document.body.append(` ${text}`);
                const source = new EventSource(`${results}&access_token=${token}`);
                source.onmessage = ({lastEventId}) => say(lastEventId);
                source.onerror = () => { window.errors = (window.errors ?? 0) + 1; };
                document.body.replaceChildren();
                return fetch(results, {headers: {Authorization: `Bearer ${token}`}}).then(({status}) => say(status))""", results, token);
        long first = tick + 1;
        publish(Status.EXACT, 0, 8);
        awaitText("body", "200 " + first);
        api.cluster.majority = false;
        await("it has been refused twice", () -> (Boolean) browser.executeScript("return window.errors >= 3"));
        publish(Status.EXACT, 0, 8);
        publish(Status.EXACT, 0, 8);
        api.cluster.majority = true;
        awaitText("body", "200 %d %d %d".formatted(first, first + 1, first + 2));
    }

    /** Returns server 0. Server 1 is {@link #api}. */
    private TestGateway startPair(Keys keys, Tokens tokens) {
        TestGateway first =
                new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, keys, tokens, HttpClient.newBuilder());
        api = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, keys, tokens, HttpClient.newBuilder());
        Member second = new Member(1, "127.0.0.1", api.parts.self().httpPort(), 1);
        first.cluster.members.add(second);
        api.cluster.members.set(0, second);
        api.cluster.members.add(first.parts.self());
        prepare(first);
        prepare(api);
        return first;
    }
}
