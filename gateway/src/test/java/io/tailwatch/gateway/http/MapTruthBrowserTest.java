package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;

/** The map shows nothing old, unknown or of another rider as this rider's present, and drops no alarm. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapTruthBrowserTest extends MapInBrowser {
    @Test
    void aQueryThatIsReplacedBeforeItsFirstResultHasEnded() {
        api = new TestGateway(Schedule.WALL);
        api.cluster.publish(tick);
        api.send("PUT", "/v1/queries/7", "{'rider':5,'from_tick':%d}".formatted(tick + 20));
        watch("/?query=7");
        awaitText("#explanation", "for the query to start");
        giveTheIdToRider9();

        api.cluster.answers = (query, at) -> query.rider() == 9
                ? new Result(query.id(), at, Status.EXACT, 0, new long[] {8}, new long[] {600}, new int[1])
                : new Result(query.id(), at, Status.EXACT, 0, new long[0], new long[0], new int[0]);

        await("the end", () -> {
            publishAgain();
            return browser.getTitle().startsWith("STALE: the query has ended · Rider 5");
        });
        assertThat(text("matches")).isEmpty();
    }

    @Test
    void aRiderGetsNoPastFromAnIdThatWasOnceTheirs() {
        watchOnTheWallClock();
        awaitText("#suggestions", "5");
        giveTheIdToRider9();
        publishMany(20, Status.EXACT, 0, 8);
        tick += 70;
        publishMany(3, Status.EXACT, 0, 8);
        api.cluster.answers = (query, at) -> query.rider() == 9
                ? new Result(query.id(), at, Status.EXACT, 0, new long[] {8}, new long[] {600}, new int[1])
                : noPath(query, at);

        type("rider", "5");

        await("the alarm", () -> {
            publishAgain();
            return browser.getTitle().startsWith("RIDER SILENT");
        });
        assertThat(text("explanation")).contains("This page knows of no earlier position");
        assertThat(text("matches")).isEmpty();
    }

    @Test
    void aRiderGetsNoPastFromTheEarlierQueryWithTheirId() {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        publishMany(70, Status.EXACT, 0, 8);
        giveTheIdToRider9();
        api.cluster.answers = (query, at) -> query.rider() == 5
                ? new Result(query.id(), at, Status.EXACT, 0, new long[] {8}, new long[] {600}, new int[1])
                : noPath(query, at);
        for (int i = 0; i < 5; i++) {
            publishAgain();
        }

        open("/?query=7");

        await("the alarm", () -> {
            publishAgain();
            return browser.getTitle().startsWith("RIDER SILENT");
        });
        assertThat(text("rider-name")).isEqualTo("Rider 9");
        assertThat(text("matches")).isEmpty();
    }

    @Test
    void pathsThatMayNoLongerBeReadLeaveTheMap(@TempDir Path folder) {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        String secret = secretFor(tokens, Right.QUERY, Right.VEHICLES);
        api = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        prepare(api);
        open("/?query=7");
        awaitSignIn();
        type("token", secret);
        awaitSubscribed(api);
        publish(Status.EXACT, 0, 8);
        awaitPaths(2);

        api.tokens = tokens.with(List.of(new Tokens.Token("all", secret, List.of(Right.QUERY))));
        publish(Status.EXACT, 0, 8);

        awaitText("#error", "without paths");
        publish(Status.EXACT, 4, 8);
        awaitText("#headline", "RIDER SILENT");
        publish(Status.EXACT, 0, 8);
        awaitText("#headline", "Exact and on time");
        assertThat(browser.findElements(By.cssSelector("#map svg path, #map [title^=Vehicle]")))
                .isEmpty();
    }

    @Test
    void aStepBackOfTheBrowsersClockRevivesNoOldList() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitText("#matches", "8");
        awaitText("#headline", "STALE: no new results");

        browser.executeScript("""
                const now = Date.now;
                Date.now = () => now() - 120000;
                document.dispatchEvent(new Event('visibilitychange'))""");

        assertThat(text("headline")).isEqualTo("STALE: no new results");
    }

    @ParameterizedTest
    @CsvSource({"false,Exact and on time", "true,the query has ended"})
    void inASuccessorClusterOnlyTheSameAddedVersionIsTheSameQuery(boolean addedAnew, String headline) {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitText("#matches", "8");
        // The same server stands for the successor, behind a load balancer.
        browser.executeScript("""
                const real = fetch;
                window.fetch = async (url, options) => url.endsWith('status')
                    ? Response.json({...await (await real(url, options)).json(), cluster_id: 'new'})
                    : real(url, options)""");
        api.cluster.majority = false;
        await("the stream ends", () -> api.parts.streams().openCount() == 0);
        if (addedAnew) {
            api.cluster.book.endNow(7);
            api.cluster.book.addNow(List.of(Query.of(7, 5, 10)));
        }
        api.cluster.majority = true;
        long switchedAt = tick;

        await("the verdict", () -> {
            publish(Status.EXACT, 0, 9);
            LockSupport.parkNanos(100_000_000);
            return text("headline").contains(headline) && tick > switchedAt + 15;
        });
        assertThat(text("rider-name")).isEqualTo("Rider 5");
        assertThat(api.parts.streams().openCount()).isEqualTo(addedAnew ? 0 : 1);
    }

    @Test
    void aHeldListSaysWhenItIsAnotherQuerys() {
        watchOnTheWallClock();
        api.cluster.book.addNow(List.of(Query.of(70, 5, 1)));
        publish(Status.EXACT, 0, 8);
        publish(Status.EXACT, 4, 9);
        awaitText("#list-age", "OLD");
        assertThat(text("list-age")).doesNotContain("query");
        api.cluster.answers = MapTruthBrowserTest::noPath;

        open("/?query=70");

        awaitText("#list-age", "from query 7");
    }

    @Test
    void thePastIsReadBackFromNowAndNotFromAnOldStatus() {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        publishMany(70, Status.EXACT, 0);
        watch("/?query=7");
        browser.executeScript("""
                const real = fetch;
                window.fetch = async (url, options) => {
                  if (url.includes('counted=false')) window.pastFrom = url.match(/from=(\\d+)/)[1];
                  if (!url.endsWith('status')) return real(url, options);
                  const status = await (await real(url, options)).json();
                  // As if the page were frozen for 30 s with the reply unread.
                  const now = Date.now;
                  if (!window.thawed) Date.now = () => now() + 30000;
                  window.thawed = true;
                  return Response.json(status);
                };
                dispatchEvent(new PageTransitionEvent('pageshow', {persisted: true}))""");

        await("the past is read", () -> browser.executeScript("return window.pastFrom") != null);
        assertThat((Long) browser.executeScript("return Number(window.pastFrom)"))
                .isGreaterThan(tick - 35);
    }

    @Test
    void inAnOutageASilentRiderKeepsTheAlarmAndThePlaceWhateverIsClicked() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitPaths(2);
        publish(Status.EXACT, 4, 9);
        awaitText("#headline", "RIDER SILENT");
        api.cluster.majority = false;
        awaitText("#explanation", "STALE: no new results");

        type("rider", "5");
        assertThat(browser.getTitle()).startsWith("RIDER SILENT");
        type("rider", "8");
        assertThat(browser.getTitle()).startsWith("STALE");
        browser.findElement(By.cssSelector("#suggestions button")).click();

        assertThat(browser.getTitle()).startsWith("RIDER SILENT");
        assertThat(text("explanation")).contains("STALE: no new results");
        awaitPaths(2);
    }

    @Test
    void aFullStorageCostsEarlierRidersPathsAndNoAlarm() {
        watchOnTheWallClock();
        browser.executeScript("""
                for (let size = 0, step = 1 << 23; step > 0; step >>= 1) {
                  try {
                    const earlier = { rider: '1', matches: [], paths: { 1: 'x'.repeat(size + step) } };
                    sessionStorage.setItem('tailwatch-last-seen-2', JSON.stringify([earlier]));
                    size += step;
                  } catch {}
                }""");
        // Filling the storage can stall the page until it drops its stream or a request, so results go on, as a
        // cluster's do.
        var dueNanos = new AtomicLong(System.nanoTime());
        await("2 paths are drawn", () -> {
            if (System.nanoTime() - dueNanos.get() >= 0) {
                publish(Status.EXACT, 0, 8);
                dueNanos.set(System.nanoTime() + 2_000_000_000L);
            }
            return browser.findElements(By.cssSelector("#map svg path")).size() == 2;
        });
        publish(Status.EXACT, 4, 9);
        awaitText("#headline", "RIDER SILENT");
        api.cluster.majority = false;

        type("rider", "8");
        awaitText("#rider-name", "Rider 8");
        browser.findElement(By.cssSelector("#suggestions button")).click();
        assertThat(browser.getTitle()).startsWith("RIDER SILENT");
    }

    @Test
    void anOutageLongerThanTheServersMemoryErasesNoLastPath() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitPaths(2);
        synchronized (api.cluster) {
            api.cluster.saved.clear();
        }
        publish(Status.INCOMPLETE, Result.NOT_LIVE);
        await(
                "the match has left the map",
                () -> browser.findElements(By.cssSelector("#map [title='Vehicle 8']"))
                        .isEmpty());

        publish(Status.NO_PATH, Result.NOT_LIVE);

        awaitText("#headline", "RIDER SILENT");
        awaitPaths(2);
    }

    @Test
    void timeInTheListIsNotCountedAcrossAnOutage() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitText("#matches", "≥ 1 s");
        publishMany(30, Status.INCOMPLETE, Result.NOT_LIVE);
        awaitText("#headline", "incomplete");

        api.cluster.answers = (query, at) -> at <= tick - 1
                ? Result.incomplete(query.id(), at)
                : new Result(query.id(), at, Status.EXACT, 0, new long[] {8}, new long[] {600}, new int[1]);
        api.cluster.publish(++tick);

        awaitText("#matches", "8");
        assertThat(text("matches")).endsWith("≥ 1 s");
    }

    private static Result noPath(Query query, long at) {
        return new Result(query.id(), at, Status.NO_PATH, Result.NOT_LIVE, new long[0], new long[0], new int[0]);
    }

    private void giveTheIdToRider9() {
        api.send("DELETE", "/v1/queries/7", "");
        api.cluster.book.addNow(List.of(Query.of(7, 9, 10)));
    }

    private void publishMany(int ticks, Status status, int silentTicks, long... vehicles) {
        for (int i = 0; i < ticks; i++) {
            publish(status, silentTicks, vehicles);
        }
    }

    private void publishAgain() {
        api.cluster.publish(++tick);
        LockSupport.parkNanos(50_000_000);
    }
}
