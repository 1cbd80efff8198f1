package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.roads.Point;
import java.io.File;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WindowType;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** The live map in a real browser. Run with {@code -Dbrowser}; it needs chromium and chromedriver on the PATH. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapBrowserTest {
    /** Above 2^53, where JavaScript's numbers lose digits. */
    private static final long FOLLOWER = Long.MAX_VALUE - 2;

    private static ChromeDriver browser;

    private TestGateway api;
    private long tick;

    @BeforeAll
    static void openBrowser() {
        ChromeOptions options = new ChromeOptions()
                .setBinary(onPath("chromium"))
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--window-size=1280,800")
                .addArguments("--disable-background-networking", "--disable-component-update", "--disable-sync");
        options.setPageLoadTimeout(Duration.ofSeconds(30));
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(onPath("chromedriver"))
                        .build(),
                options);
    }

    @AfterAll
    static void closeBrowser() {
        browser.quit();
    }

    @AfterEach
    void stopGateway() {
        while (browser.getWindowHandles().size() > 1) {
            browser.close();
            browser.switchTo().window(browser.getWindowHandles().iterator().next());
        }
        browser.get("about:blank");
        api.close();
    }

    @Test
    void showsAQuerysListAndPathsAndEveryReasonToDoubtThem() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, FOLLOWER, 8);
        awaitText("#headline", "Exact and on time");
        publish(Status.EXACT, 0, FOLLOWER, 9);
        awaitText("#matches tr:nth-child(2)", "2 9 20 m 1 s");
        awaitText("#matches tr:nth-child(1)", "1 " + FOLLOWER + " 10 m ≥ 2 s");
        await(
                "three paths are drawn",
                () -> browser.findElements(By.cssSelector("#map svg path")).size() == 3);
        await(
                "roads are drawn",
                () -> (Boolean) browser.executeScript("return [...document.querySelectorAll('#map canvas')].some("
                        + "c => c.getContext('2d').getImageData(0, 0, c.width, c.height).data.some(v => v > 0))"));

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
                await(
                        "three paths are drawn",
                        () -> browser.findElements(By.cssSelector("#map svg path"))
                                        .size()
                                == 3);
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
        awaitText("#problems", "does not answer");
        assertThat(browser.findElement(By.id("servers-up")).getText()).isEqualTo("–");
        assertThat(browser.findElements(By.cssSelector("#servers tr, .regions")))
                .isEmpty();
    }

    /** Leaves a server on another port, for the test's end to close. */
    private void killTheServer() {
        TestGateway dying = api;
        api = new TestGateway(Schedule.MANUAL);
        dying.close();
    }

    @Test
    void addsAQueryForAPickedRiderAndEndsItOnLeaving() {
        api = new TestGateway(Schedule.MANUAL);
        open("/?rider=%3Cb%3Ex%3C/b%3E");
        awaitText("#error", "not '<b>x</b>'");
        browser.findElement(By.id("rider")).sendKeys("5", Keys.ENTER);
        await("the page has subscribed", () -> api.gauge("tailwatch.streams") == 1);
        api.cluster.book.close(0).join();
        awaitText("#matches tr:nth-child(10)", "1 tick");
        assertThat(api.cluster.book.ofFeed("map", 1).getFirst().query().rider()).isEqualTo(5);
        open("/");
        await("the query has ended", () -> api.cluster.book.ofFeed("map", 1).isEmpty());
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
        awaitText("#error", "needs a token");
        browser.findElement(By.id("token")).sendKeys(secretFor(tokens, Tokens.Right.QUERY), Keys.ENTER);
        awaitText("#servers", "0 12 ms 0.08 – 1 DOWN");
        awaitText("#servers-up", "1 of 2");
        await(
                "regions are drawn",
                () -> !browser.findElements(By.className("regions")).isEmpty());
    }

    private void watchOnTheManualClock() {
        api = new TestGateway(Schedule.MANUAL);
        open("/?rider=5");
        await("the page has subscribed", () -> api.gauge("tailwatch.streams") == 1);
    }

    /** The server's clock runs an hour ahead, so that no result is late by the browser's. */
    private void watchOnTheWallClock() {
        api = new TestGateway(Schedule.WALL);
        tick = Schedule.WALL.tickAt(System.currentTimeMillis()) + 3600;
        api.cluster.book.addNow(List.of(Query.of(7, 5, 10)));
        api.cluster.publish(tick);
        long[] vehicles = {5, 8, 9, FOLLOWER};
        api.cluster
                .save(
                        tick - 1,
                        vehicles,
                        LongStream.range(0, 4)
                                .map(i -> Point.of(0, 100 * (int) i))
                                .toArray())
                .join();
        api.cluster
                .save(
                        tick,
                        vehicles,
                        LongStream.range(0, 4)
                                .map(i -> Point.of(1, 100 * (int) i))
                                .toArray())
                .join();
        open("/?query=7");
        await("the page has subscribed", () -> api.gauge("tailwatch.streams") == 1);
    }

    private void publish(Status status, int silentTicks, long... vehicles) {
        long[] scores = LongStream.rangeClosed(1, vehicles.length)
                .map(rank -> rank * 6000)
                .toArray();
        api.cluster.answers = (query, at) ->
                new Result(query.id(), at, status, silentTicks, vehicles, scores, new int[vehicles.length]);
        api.cluster.publish(++tick);
    }

    private void open(String target) {
        browser.get(api.uri(target).toString());
    }

    private static void awaitText(String selector, String text) {
        await(selector + " says " + text, () -> {
            Object shown = browser.executeScript("return document.querySelector(arguments[0])?.innerText", selector);
            return String.valueOf(shown).replaceAll("\\s+", " ").contains(text);
        });
    }

    private static File onPath(String program) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, program))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new AssertionError(program + " is not on the PATH"));
    }
}
