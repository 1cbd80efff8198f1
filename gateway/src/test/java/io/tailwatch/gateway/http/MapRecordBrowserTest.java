package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;

/** What the map knows of a rider stays with that rider, and each piece is shown with its own time. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapRecordBrowserTest extends MapInBrowser {
    @AfterEach
    void unblock() {
        block();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPathFromAnEarlierVisitSaysHowMuchOlderItIsThanTheLastPosition(boolean leavesThePage) {
        long pathEnd = tick;
        watchARide();
        if (leavesThePage) {
            open("/icon.svg");
        } else {
            browser.executeScript("history.pushState(null, '', '/'); dispatchEvent(new Event('popstate'))");
        }
        await("the page has left", () -> api.gauge("tailwatch.streams") == 0);
        long lastSeen = pathEnd + 90;
        forgetPaths();
        api.cluster.answers = (query, at) -> at - lastSeen < 60
                ? new Result(
                        7, at, Status.EXACT, (int) Math.max(0, at - lastSeen), new long[] {9}, new long[1], new int[1])
                : Result.noPath(7, at);
        tick = lastSeen + 70;
        api.cluster.publish(tick);

        browser.navigate().back();

        await("the alarm", () -> {
            api.cluster.publish(++tick);
            LockSupport.parkNanos(200_000_000);
            return text("explanation").contains("Last seen at " + timeOf(lastSeen));
        });
        awaitText("#banner", "OLD PATH: it ends at " + timeOf(pathEnd) + ", 90 s before the rider was last seen");
        awaitText("#map .path-end", "Path ends at " + timeOf(pathEnd));
        assertThat(ridersDot().getCssValue("opacity")).isEqualTo("0");
        screenshot("old-path");
    }

    @Test
    void aLastPlaceThatNeverLoadedIsNotTakenFromTheEndOfThePath() {
        long pathEnd = tick;
        watchARide();
        block("*/path?*");
        for (int silentTicks : new int[] {0, 0, 0, 1, 2, 3}) {
            publish(Status.EXACT, silentTicks, 8);
        }

        awaitText("[data-state=silent] #banner", "it ends at " + timeOf(pathEnd) + ", 4 s before");
        assertThat(ridersDot().getCssValue("opacity")).isEqualTo("0");
    }

    @Test
    void aPathFromAnEarlierVisitIsNeverUnderAnExactResult() {
        watchARide();
        type("rider", "8");
        awaitText("#rider-name", "Rider 8");
        api.cluster.publish(tick += 100);
        browser.executeScript("""
                const real = fetch;
                window.fetch = (url, options) => url.includes('/path') ? new Promise(() => {}) : real(url, options);
                new MutationObserver(() => { window.wasExact ||= document.title === 'Rider 5 · Tailwatch'; })
                    .observe(document.querySelector('title'), {childList: true});
                history.back()""");
        awaitText("#rider-name", "Rider 5");

        await("the paths are called old", () -> {
            publish(Status.EXACT, 0, 9);
            LockSupport.parkNanos(100_000_000);
            return text("headline").equals("STALE: old paths");
        });
        assertThat(browser.executeScript("return window.wasExact")).isEqualTo(false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReloadInAnOutageKeepsASilentRidersAlarmListAndPlace(boolean nothingAnswers) {
        long lastSeen = tick;
        watchARide();
        fallSilent();
        api.cluster.majority = false;
        if (nothingAnswers) {
            block("*/v1/*");
        }

        browser.navigate().refresh();

        awaitText("[data-state=silent] #explanation", "STALE: no new results");
        assertThat(text("banner")).contains("Rider 5", "RIDER SILENT").doesNotContain("OLD PATH");
        awaitText("#explanation", "Last seen at " + timeOf(lastSeen));
        awaitText("#matches", "1 8");
        awaitText("#map .path-end", "Here at " + timeOf(lastSeen));
        assertThat(ridersDot().getCssValue("opacity")).isEqualTo("1");
    }

    @Test
    void anAlarmThatAnEarlierReleasesPageStoredComesBack() {
        watchOnTheWallClock();
        api.cluster.majority = false;
        browser.executeScript("""
                const tick = arguments[0];
                sessionStorage.setItem('tailwatch-last-seen-2', JSON.stringify([{
                  rider: '6', tick, listTick: tick + 2, source: 'query 1', quiet: {since: tick + 1, through: tick + 9},
                  matches: [{vehicle: '8', score_m: 600, silent_ticks: 0, rank: 1, colour: '#fff', ticks: 3}],
                  paths: {6: [{tick, lat: 10, lon: 20}]}, alarm: {state: 'silent'},
                }]))""", tick - 9);

        type("rider", "6");

        awaitText("#banner", "Rider 6 RIDER SILENT for 9 s");
        awaitText("#matches", "1 8 10 m 3 s");
        awaitPaths(1);
    }

    @Test
    void theNextRiderGetsNothingOfTheLastOnes() {
        watchARide();
        fallSilent();
        awaitText("#list-age", "OLD: the list at");
        api.cluster.majority = false;

        type("rider", "9");

        awaitText("#rider-name", "Rider 9");
        assertThat(text("list-age")).isEmpty();
        assertThat(text("matches")).isEmpty();
        assertThat(text("banner")).doesNotContain("OLD PATH");
        assertThat(browser.getTitle()).doesNotContain("SILENT");
        awaitPaths(0);
        await(
                "the path's label has faded",
                () -> browser.findElements(By.className("path-end")).isEmpty());
    }

    @Test
    void inAnOutageWatchKeepsTheLastListAndTheStartPageForgetsNoDoubt() {
        watchARide();
        api.cluster.majority = false;
        awaitText("#headline", "STALE: no new results");

        type("rider", "5");
        awaitText("#list-age", "OLD: the list at " + timeOf(tick) + ", from query 7");
        awaitText("#matches", "1 8");
        awaitPaths(2);

        browser.executeScript("history.pushState(null, '', '/'); dispatchEvent(new Event('popstate'))");
        assertThat(text("banner")).isEmpty();
        type("rider", "9");
        assertThat(text("headline")).isEqualTo("STALE: no new results");
    }

    @Test
    void aStartPageThatLoadsInAnOutageDoesNotWaitCalmly() {
        watchOnTheWallClock();
        api.cluster.majority = false;
        open("/");
        awaitRoads();
        // As when the other servers are frozen, and each call waits for them.
        browser.executeScript("window.fetch = () => new Promise(() => {})");

        type("rider", "9");

        assertThat(text("headline")).isEqualTo("STALE: no new results");
    }

    @Test
    void aSilenceGoesOnCountingInAnOutageAndSaysHowFarItIsConfirmed() {
        watchARide();
        fallSilent();
        api.cluster.majority = false;

        api.cluster.pass(600_000);

        await("it counts", () -> text("headline").matches("RIDER SILENT for (9|10) min"));
        awaitText("#explanation", "confirmed only until " + timeOf(tick));
    }

    @Test
    void onAPhoneTheAlarmCoversNeitherTheLastPlaceNorAnotherView() {
        watchARide();
        fallSilent();
        api.cluster.majority = false;
        awaitText("#explanation", "STALE");
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 560, "deviceScaleFactor", 1, "mobile", true));
        try {
            await("the dot is under the banner", () -> isBetween("#banner", "#map [title='Vehicle 5']", "aside"));
            await("its label is in sight", () -> isBetween("#banner", "#map .path-end", "aside"));
            screenshot("silent-phone");
            browser.findElement(By.id("show-incident")).click();
            await("the alarm is in its place", () -> isBetween("header", "#alarm", "#incident-view"));
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }

    @Test
    void theLabelOfTheLastPlaceIsCentredUnderIt() {
        watchARide();
        api.cluster.majority = false;
        awaitText("#headline", "STALE");

        await("it is centred", () -> (Boolean) browser.executeScript("""
                const [label, dot] = ['.path-end', '#map .rider-dot'].map((one) => document.querySelector(one).getBoundingClientRect());
                return Math.abs(label.left + label.right - dot.left - dot.right) < 20"""));
    }

    @Test
    void theFieldAndItsComplaintDoNotOutlastTheirRider() {
        watchARide();
        type("rider", "8");
        type("rider", " ");
        awaitText("#rider-problem", "cannot be empty");

        browser.navigate().back();

        awaitText("#rider-name", "Rider 5");
        assertThat(browser.findElement(By.id("rider")).getDomProperty("value")).isEmpty();
        assertThat(text("rider-problem")).isEmpty();
    }

    @Test
    void oneLostRequestIsNoOutage() {
        watchARide();
        browser.executeScript("""
                const real = fetch;
                window.puts = 0;
                window.fetch = (url, options) => options.method === 'PUT' && puts++ === 0 ? Promise.reject(new TypeError()) : real(url, options);
                window.said = '';
                const error = document.getElementById('error');
                new MutationObserver(() => { said += error.textContent; }).observe(error, {childList: true});""");

        type("rider", "8");

        await("it has tried again", () -> (Boolean) browser.executeScript("return puts > 1"));
        assertThat(browser.executeScript("return said")).isEqualTo("");
    }

    private static boolean isBetween(String above, String middle, String below) {
        return (Boolean) browser.executeScript("""
                const [above, middle, below] = [...arguments].map((one) => document.querySelector(one).getBoundingClientRect());
                return above.bottom <= middle.top && middle.bottom <= below.top""", above, middle, below);
    }

    @Test
    void aBestEffortListIsStaleAndProvesAPositionButNoSilence() {
        watchARide();
        publish(Status.INCOMPLETE, 0, 9);
        awaitText("#matches", "1 9");
        awaitText("[data-state=stale] #explanation", "not an all-clear");
        assertThat(text("list-age")).contains("INCOMPLETE");
        long lastSeen = tick;
        for (int silentTicks = 1; silentTicks <= 3; silentTicks++) {
            publish(Status.INCOMPLETE, silentTicks);
        }
        awaitText("[data-state=stale] #explanation", "No position of the rider's is known after " + timeOf(lastSeen));

        publish(Status.EXACT, 4, FOLLOWER);
        awaitText("[data-state=silent] #matches", "1 " + FOLLOWER);
        publish(Status.INCOMPLETE, 5, 9);
        awaitText("[data-state=silent] #explanation", "STALE: incomplete");
        awaitText("#matches", "1 " + FOLLOWER);

        publish(Status.INCOMPLETE, 0, 9);
        awaitText("[data-state=stale] #matches", "1 9");
        assertThat(text("list-age")).contains("INCOMPLETE");
    }

    /** Rider 5's path ends a tick before the one result, which lists vehicle 8. */
    private void watchARide() {
        watchOnTheWallClock();
        publish(Status.EXACT, 1, 8);
        awaitPaths(2);
    }

    private void fallSilent() {
        publish(Status.EXACT, 2, 8);
        publish(Status.EXACT, 3, 9);
        awaitText("#headline", "RIDER SILENT for 3 s");
    }

    private void forgetPaths() {
        synchronized (api.cluster) {
            api.cluster.saved.clear();
        }
    }

    private static String timeOf(long tick) {
        return (String) browser.executeScript(
                "return new Date(arguments[0] * 1000).toLocaleTimeString().replace(/\\s/g, ' ')", tick);
    }
}
