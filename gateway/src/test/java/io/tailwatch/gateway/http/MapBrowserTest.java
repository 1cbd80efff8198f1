package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WindowType;

/** What the map claims, and when it stops claiming it. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapBrowserTest extends MapInBrowser {
    @Test
    void showsAQuerysListAndPathsAndEveryReasonToDoubtThem() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, FOLLOWER, 8);
        awaitText("#headline", "Exact and on time");
        publish(Status.EXACT, 0, FOLLOWER, 9);
        awaitText("#matches tr:nth-child(2)", "2 9 20 m 1 s");
        awaitText("#matches tr:nth-child(1)", "1 " + FOLLOWER + " 10 m ≥ 2 s");
        awaitPaths(3);
        awaitRoads();

        publish(Status.INCOMPLETE, Result.NOT_LIVE);
        awaitText("[data-state=stale] #headline", "STALE: incomplete");
        publish(Status.LATE, 0, FOLLOWER);
        awaitText("[data-state=stale] #headline", "STALE: late");
        awaitText("#matches", "≥ 4 s");
        publish(Status.EXACT, 7, FOLLOWER);
        awaitText("[data-state=silent] #headline", "RIDER SILENT for 7 s");
        publish(Status.NO_PATH, Result.NOT_LIVE);
        awaitText("[data-state=silent] #explanation", "not an all-clear");
    }

    @Test
    void saysWhenResultsStopAndResumesByItself() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitText("#headline", "Exact and on time");
        api.cluster.majority = false;
        awaitText("[data-state=stale] #headline", "STALE: no new results");
        publish(Status.EXACT, 0, 8);
        api.cluster.majority = true;
        awaitText("#explanation", "tick " + tick);
    }

    @Test
    void aPageFromTheBackForwardCacheDropsItsOldVerdictAndWatchesAgain() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitText("#headline", "Exact and on time");
        browser.executeScript("addEventListener('pageshow', () => window.restored = document.body.dataset.state)");
        open("/icon.svg");
        await("the page has left", () -> api.gauge("tailwatch.streams") == 0);
        browser.navigate().back();
        await("the page comes from the cache", () -> browser.executeScript("return window.restored") != null);
        assertThat(browser.executeScript("return window.restored")).isNotEqualTo("exact");
        await("the page has subscribed again", () -> api.gauge("tailwatch.streams") == 1);
        publish(Status.EXACT, 0, 9);
        awaitText("#explanation", "tick " + tick);
    }

    /** A browser opens at most six connections to a server, whatever the number of tabs. */
    @Test
    void sevenWindowsAllDrawTheirPaths() {
        watchOnTheWallClock();
        try (ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor()) {
            // Results keep coming, so that no stream frees its connection by falling silent.
            AtomicBoolean followed = new AtomicBoolean();
            var _ = clock.scheduleAtFixedRate(
                    () -> publish(Status.EXACT, 0, followed.get() ? new long[] {8, 9} : new long[0]),
                    0,
                    1,
                    TimeUnit.SECONDS);
            for (int windows = 2; windows <= 7; windows++) {
                browser.switchTo().newWindow(WindowType.WINDOW);
                open("/?query=7");
                awaitText("#explanation", "tick");
            }
            followed.set(true);
            for (String window : browser.getWindowHandles()) {
                browser.switchTo().window(window);
                awaitPaths(3);
            }
        }
    }

    @Test
    void aListWhosePathsCannotBeLoadedIsStale() {
        watchOnTheManualClock();
        browser.executeScript(
                "const real = fetch;"
                        + "window.fetch = (url, options) => url.includes('/path') ? new Promise(() => {}) : real(url, options)");
        api.cluster.book.close(0).join();
        awaitText("[data-state=stale] #headline", "STALE: old paths");
    }

    @Test
    void onTheManualClockADeadServerIsStaleToo() {
        watchOnTheManualClock();
        api.cluster.book.close(0).join();
        awaitText("#headline", "Exact and on time");
        killTheServer();
        awaitText("[data-state=stale] #headline", "STALE: no new results");
    }

    @Test
    void theClusterViewClaimsNothingOnceItsServerIsDead() {
        api = new TestGateway(Schedule.WALL);
        open("/?view=cluster");
        awaitText("#servers-up", "1 of 2");
        killTheServer();
        awaitText("#problems", "No server answers");
        assertThat(browser.findElement(By.id("servers-up")).getText()).isEqualTo("–");
        assertThat(browser.findElements(By.cssSelector("#servers tr, .regions")))
                .isEmpty();
    }

    @Test
    void addsAQueryForAPickedRiderAndEndsItOnLeaving() {
        api = new TestGateway(Schedule.MANUAL);
        open("/?rider=");
        awaitText("#error", "names no rider");
        browser.findElement(By.id("rider")).sendKeys("5", Keys.ENTER);
        await("the page has subscribed", () -> api.gauge("tailwatch.streams") == 1);
        api.cluster.book.close(0).join();
        awaitText("#matches tr:nth-child(10)", "1 tick");
        assertThat(api.cluster.book.ofFeed("map", 1, 1).getFirst().query().rider())
                .isEqualTo(5);
        open("/");
        await("the query has ended", () -> api.cluster.book.ofFeed("map", 1, 1).isEmpty());
    }

    @Test
    void aPageOfAnotherSiteFollowsAQueryWithItsTokenAcrossAReconnect(@TempDir Path folder) {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        api.cluster.book.addNow(List.of(Query.of(7, 5, 2)));
        api.cluster.book.close(1).join();
        try (TestGateway site = new TestGateway(Schedule.MANUAL)) {
            String token = api.send(
                            "POST",
                            "/v1/queries/7/token?origin=" + site.uri(""),
                            "",
                            "Authorization",
                            "Bearer " + secretFor(tokens, Tokens.Right.QUERY))
                    .json()
                    .get("token")
                    .asText();
            browser.get(site.uri("/healthz").toString());
            browser.executeScript(
                    "window.ticks = []; window.source = new EventSource(arguments[0]); source.onmessage = e => ticks.push(e.lastEventId)",
                    api.uri("/v1/queries/7/results?from=0&access_token=" + token)
                            .toString());
            await("two ticks come", () -> "0,1".equals(browser.executeScript("return ticks.join()")));
            api.cluster.majority = false;
            await("the stream ends", () -> api.parts.streams().openCount() == 0);
            api.cluster.majority = true;
            api.cluster.book.close(2).join();
            await("it resumes", () -> "0,1,2".equals(browser.executeScript("return ticks.join()")));
        }
    }

    @Test
    void asksForATokenAndShowsTheCluster(@TempDir Path folder) {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        open("/?view=cluster");
        awaitSignIn();
        browser.findElement(By.id("token")).sendKeys(secretFor(tokens, Tokens.Right.QUERY), Keys.ENTER);
        awaitText("#servers", "0 12 ms");
        assertThat(text("servers").replaceAll("\\s+", " ")).matches("0 12 ms \\d+\\.\\d\\d – 9 DOWN");
        awaitText("#servers-up", "1 of 2");
        await(
                "regions are drawn",
                () -> !browser.findElements(By.className("regions")).isEmpty());
    }

    @Test
    void aQueryThatNoTokenCouldEndIsEndedWithTheNextGoodOne(@TempDir Path folder) {
        Tokens old = Tokens.create(folder.resolve("tokens.json"));
        Tokens rotated = Tokens.create(folder.resolve("rotated.json"));
        api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, old, HttpClient.newBuilder());
        open("/?rider=5");
        awaitSignIn();
        type("token", secretFor(old, Tokens.Right.QUERY));
        awaitSubscribed(api);
        long first = api.cluster.book.ofFeed("map", 1, 1).getFirst().query().id();
        api.tokens = rotated;
        await("it asks for a token", () -> browser.findElement(By.id("token")).isDisplayed());
        browser.executeScript("""
                const real = fetch;
                window.ends = 0;
                window.fetch = (url, options) => real(url, options).finally(() => { ends += options.method === 'DELETE'; });
                """);

        type("token", "typo");
        await("both tokens have been tried", () -> (Boolean) browser.executeScript("return ends >= 2"));
        await("it asks again", () -> browser.findElement(By.id("token")).isDisplayed());
        type("token", secretFor(rotated, Tokens.Right.QUERY));

        await(
                "the first query ends",
                () -> api.cluster.book.ofFeed("map", 1, 1).stream()
                        .noneMatch(own -> own.query().id() == first));
    }

    @Test
    void aMistypedTokenLeavesNoQueryOfThePage(@TempDir Path folder) {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.MANUAL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        String secret = secretFor(tokens, Tokens.Right.QUERY);
        IntSupplier queries = () -> api.send("GET", "/v1/feeds/map/queries", "", "Authorization", "Bearer " + secret)
                .json()
                .size();
        open("/?rider=5");
        awaitSignIn();
        browser.findElement(By.id("token")).sendKeys(secret, Keys.ENTER);
        await("the page follows its query", () -> api.parts.streams().openCount() > 0);
        assertThat(queries.getAsInt()).isOne();

        browser.findElement(By.id("change-token")).click();
        browser.findElement(By.id("token")).sendKeys("typo", Keys.ENTER);
        await("the query ends", () -> queries.getAsInt() == 0);
    }
}
