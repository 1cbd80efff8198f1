package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.roads.Point;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.interactions.Actions;

/** The map as a safety agent uses it. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapAgentBrowserTest extends MapInBrowser {
    @Test
    void backForwardAndReloadKeepTheRiderAndTheViewAndBadInputChangesNothing() {
        watchOnTheWallClock();
        type("rider", "8");
        awaitText("#rider-name", "Rider 8");
        type("rider", " ");
        awaitText("#rider-problem", "cannot be empty");
        type("rider", "9".repeat(257));
        awaitText("#rider-problem", "at most 256 characters");
        browser.findElement(By.id("show-cluster")).click();
        browser.navigate().refresh();
        awaitText("#servers-up", "1 of 2");
        await("the title names the rider", () -> browser.getTitle().contains("Rider 8"));
        browser.navigate().back();
        await(
                "the rider is shown",
                () -> browser.findElement(By.id("rider-name")).getText().equals("Rider 8"));
        browser.navigate().back();
        awaitText("#rider-name", "Rider 5");
        browser.navigate().forward();
        awaitText("#rider-name", "Rider 8");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 257})
    void anAddressWithoutAnIdIsExplained(int length) {
        api = new TestGateway(Schedule.MANUAL);
        open("/?query=" + "x".repeat(length));
        awaitText("#error", "The address names no query. An id");
    }

    @ParameterizedTest
    @ValueSource(strings = {"query=7", "rider=5"})
    void timeInTheListCountsFromPastResultsWhichAreNotMeteredAsLate(String subject) {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        long strangerSince = tick + 480;
        api.cluster.answers = (query, at) -> new Result(
                query.id(),
                at,
                Status.EXACT,
                0,
                new long[] {FOLLOWER, at >= strangerSince ? 8 : 9},
                new long[] {6000, 12000},
                new int[] {0, 12});
        tick += 499;
        api.cluster.publish(tick - 1);
        api.cluster.publish(tick);
        watch("/?" + subject);
        api.cluster.publish(++tick);
        api.cluster.publish(++tick);
        awaitText("#matches tr:nth-child(2)", "2 8 silent for 12 s 20 m 22 s");
        awaitText("#matches tr:nth-child(1)", "10 m ≥ 63 s");
        assertThat(api.parts.streams().delivered(Status.LATE)).isLessThan(3);
    }

    @Test
    void anIdThatNeverReportedIsNoSilentRider() {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        watch("/?rider=6");
        awaitWhilePublishing("No positions from this id", Status.NO_PATH, Result.NOT_LIVE);
        awaitText("[data-state=unseen] #explanation", "not an all-clear");
    }

    @Test
    void aStandingQuerysRiderWhoFellSilentLongAgoRaisesTheAlarm() {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        tick += 200;
        publish(Status.NO_PATH, Result.NOT_LIVE);
        watch("/?query=7");
        awaitWhilePublishing("RIDER SILENT for over", Status.NO_PATH, Result.NOT_LIVE);
        screenshot("silent-long-ago");
    }

    @Test
    void whatThePageSawBeforeItLookedAwayIsNotCalledTheLastPosition() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitPaths(2);
        lookAwayFor(200);
        awaitWhilePublishing("RIDER SILENT for over", Status.NO_PATH, Result.NOT_LIVE);
        awaitText("#explanation", "Later positions may have followed");
        awaitPaths(2);
        assertThat(ridersDot().getCssValue("opacity")).isEqualTo("0");
        screenshot("looked-away");
    }

    @Test
    void aSilentRidersDotIsTheLastPositionThoughThePageKeptALongerPath() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitPaths(2);
        block("*/path?*");
        long lastTick = tick + 2;
        synchronized (api.cluster) {
            api.cluster.saved.clear();
        }
        api.cluster
                .save(lastTick, new long[] {5}, new long[] {Point.of(1, 2000)})
                .join();
        for (int silentTicks : new int[] {1, 0, 1, 2, 3}) {
            publish(Status.EXACT, silentTicks, 8);
        }
        awaitText("#explanation", "Last seen");
        block();
        await("the dot is at the far end of the road", () -> {
            publish(Status.EXACT, (int) (tick + 1 - lastTick), 8);
            java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
            WebElement other = browser.findElement(By.cssSelector("#map [title='Vehicle 8']"));
            return ridersDot().getLocation().x > other.getLocation().x + 50;
        });
        assertThat(ridersDot().getCssValue("opacity")).isEqualTo("1");
    }

    private void lookAwayFor(int ticks) {
        type("rider", "8");
        awaitText("#rider-name", "Rider 8");
        api.cluster.answers = (query, at) -> Result.incomplete(query.id(), at);
        api.cluster.publish(tick += ticks);
        browser.navigate().back();
        awaitText("#rider-name", "Rider 5");
    }

    private void awaitWhilePublishing(String title, Status status, int silentTicks) {
        await(title, () -> {
            publish(status, silentTicks);
            java.util.concurrent.locks.LockSupport.parkNanos(50_000_000);
            return browser.getTitle().startsWith(title);
        });
    }

    @Test
    void inAnOutageNothingThatTheAgentClicksHidesThatTheListIsStale() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitText("#headline", "Exact and on time");
        api.cluster.majority = false;
        awaitText("#headline", "STALE: no new results");
        browser.findElement(By.cssSelector("#suggestions button")).click();
        assertThat(browser.getTitle()).startsWith("STALE");
        screenshot("outage");
        type("rider", "8");
        assertThat(browser.getTitle()).startsWith("STALE");
        browser.navigate().back();
        assertThat(browser.getTitle()).startsWith("STALE");
    }

    @Test
    void aSilentRiderKeepsTheLastPictureAndTheAlarmThroughEverything() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, FOLLOWER, 8);
        awaitPaths(3);
        synchronized (api.cluster) {
            api.cluster.saved.clear();
        }
        publish(Status.NO_PATH, Result.NOT_LIVE);
        assertSilent("Last seen at");
        publish(Status.INCOMPLETE, Result.NOT_LIVE);
        assertSilent("STALE: incomplete");
        browser.navigate().refresh();
        await("the alarm is back", () -> {
            publish(Status.NO_PATH, Result.NOT_LIVE);
            return browser.getTitle().startsWith("RIDER SILENT");
        });
        killTheServer();
        assertSilent("STALE: no new results");
    }

    private void assertSilent(String explanation) {
        awaitText("[data-state=silent] #explanation", explanation);
        awaitText("#list-age", "OLD");
        awaitText("#matches", "1 " + FOLLOWER);
        awaitPaths(3);
        assertThat(browser.getTitle()).startsWith("RIDER SILENT").contains("Rider 5");
    }

    @Test
    void aResultThatArrivesAfterItsDeadlineByTheServersClockIsLate() {
        watchOnTheWallClock();
        api.cluster.statusAheadMillis = 30_000;
        await("it is late", () -> {
            publish(Status.EXACT, 0, 8);
            java.util.concurrent.locks.LockSupport.parkNanos(500_000_000);
            return browser.getTitle().startsWith("STALE: late");
        });
    }

    @Test
    void theArrowKeysPanAwayFromTheRiderUntilTheAgentFollowsAgain() {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        awaitPaths(2);
        WebElement map = browser.findElement(By.id("map"));
        await("the rider is out of sight", () -> {
            map.sendKeys(Keys.chord(Keys.SHIFT, Keys.RIGHT));
            return !isRiderInSight();
        });

        publish(Status.EXACT, 0, 8, 9);

        awaitPaths(3);
        assertThat(text("recentre")).isEqualTo("Follow the rider");
        assertThat(isRiderInSight()).isFalse();
        browser.findElement(By.id("recentre")).click();
        await("the rider is back, with no new result", MapAgentBrowserTest::isRiderInSight);
    }

    private static boolean isRiderInSight() {
        return ridersDot().getRect().x > browser.findElement(By.id("map")).getRect().x;
    }

    @Test
    void onAPhoneTheListFitsAndTheKeyboardCopiesAndLooksUpARowThatMoves() {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 640, "deviceScaleFactor", 2, "mobile", true));
        try {
            watchOnTheWallClock();
            publish(Status.EXACT, 0, FOLLOWER, 8);
            awaitText("#matches", "2 8");
            assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
                    .isEqualTo(360L);
            browser.findElement(By.cssSelector("#suggestions button")).sendKeys(Keys.TAB);
            publish(Status.EXACT, 0, 9, 8, FOLLOWER);
            awaitText("#matches", "3 " + FOLLOWER);
            new Actions(browser).sendKeys(Keys.TAB, Keys.ENTER).perform();
            awaitText("#copied", "Copied " + FOLLOWER);
            new Actions(browser)
                    .keyDown(Keys.SHIFT)
                    .sendKeys(Keys.TAB)
                    .keyUp(Keys.SHIFT)
                    .sendKeys(Keys.ENTER)
                    .perform();
            awaitText("#rider-name", "Rider " + FOLLOWER);
        } finally {
            browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
        }
    }
}
