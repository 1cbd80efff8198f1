package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.roads.Point;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapTrailBrowserTest extends MapInBrowser {
    private static final int LAG = 4;
    private static final int CORNER_DM = 1000;

    private long start;
    private boolean isSilent;
    private final NavigableSet<Long> ridersTicks = new ConcurrentSkipListSet<>();

    @BeforeEach
    void addATrailQuery() {
        api = new TestGateway(Schedule.WALL);
        api.cluster.publish(tick - 1);
        api.cluster.book.addNow(List.of(Query.of(7, 5, 10).by(Measure.TRAIL)));
        api.cluster.publish(tick);
        start = tick;
        ridersTicks.add(start);
    }

    @AfterEach
    void leaveThePhone() {
        browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }

    /** It waits for each result, which the next tick would make late. */
    private void show(int ticks, long... listed) {
        for (int i = 0; i < ticks; i++) {
            drive(1, Status.EXACT, listed);
            String script = "return window.shown.includes('tick %d')".formatted(tick);
            await("the page has shown tick " + tick, () -> Boolean.TRUE.equals(browser.executeScript(script)));
        }
    }

    private void watchTheQuery() {
        watch("/?query=7");
        browser.executeScript("""
                window.shown = [];
                const said = document.getElementById('explanation');
                new MutationObserver(() => shown.push(said.textContent)).observe(said, { childList: true });""");
    }

    /** The rider goes round the corner at 10 m a tick. The follower is {@link #LAG} ticks behind, and the others one. */
    private void drive(int ticks, Status status, long... listed) {
        int[] lags =
                Arrays.stream(listed).mapToInt(id -> id == FOLLOWER ? LAG : 1).toArray();
        api.cluster.answers = (query, at) -> new Result(
                query.id(),
                at,
                status,
                (int) (at - ridersTicks.headSet(at, true).last()),
                listed,
                new long[lags.length],
                new int[lags.length],
                query.measure() == Measure.TRAIL ? lags : new int[0]);
        for (int i = 0; i < ticks; i++) {
            tick++;
            long[] points = {placeAt(tick), placeAt(tick - 1), placeAt(tick - 1), placeAt(tick - LAG)};
            if (!isSilent) {
                ridersTicks.add(tick);
            }
            api.cluster
                    .save(tick, new long[] {isSilent ? 6 : 5, 8, 9, FOLLOWER}, points)
                    .join();
            api.cluster.publish(tick);
        }
    }

    private long placeAt(long at) {
        int dm = Math.clamp(100 * (at - start), 0, 3 * CORNER_DM);
        return dm < CORNER_DM ? Point.of(0, dm) : Point.of(1, dm - CORNER_DM);
    }

    @Test
    void theLongestListedRisesToTheTopWithItsLagAndTheRidersRoute() {
        watchTheQuery();
        show(3, 8);
        show(2, 9, FOLLOWER);
        awaitText("#matches tr", "1 8 last listed 2 s ago");
        awaitText(".lag-label", "1 s behind");

        show(17, FOLLOWER);
        awaitText(".lag-label", "4 s behind");
        awaitText("#matches tr", "19 s");
        awaitPaths(3);
        show(1, 9, FOLLOWER);
        awaitPaths(4);
        show(1, 9, FOLLOWER);
        awaitText("#matches tr", "1 " + FOLLOWER + " 4 s behind 0.2 km 1 turn 21 s");
        assertThat(text("watching")).contains("longest first", "no proof").doesNotContain("Mean gap", "alarm");
        double follower = lagPixels();
        screenshot("trail");

        new Actions(browser)
                .moveToElement(browser.findElement(By.linkText("9")))
                .perform();
        awaitText(".lag-label", "1 s behind");
        assertThat(lagPixels()).isLessThan(follower);
        new Actions(browser)
                .moveToElement(browser.findElement(By.tagName("h1")))
                .perform();

        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 360, "height", 740, "deviceScaleFactor", 2, "mobile", true));
        awaitText(".lag-label", "4 s behind");
        assertThat(browser.executeScript("return document.documentElement.scrollWidth"))
                .isEqualTo(360L);
        screenshot("trail-phone");
    }

    private static double lagPixels() {
        return Double.parseDouble(String.valueOf(
                browser.executeScript("return document.querySelector('.lag-stretch').getTotalLength()")));
    }

    @Test
    void staleTicksCountNeitherWayButThePastThatThePageAsksForDoes() {
        drive(40, Status.EXACT, FOLLOWER);
        watchTheQuery();
        show(1, FOLLOWER);
        int seconds = Integer.parseInt(
                browser.findElement(By.className("meter")).getText().replace(" s", ""));
        assertThat(seconds).isBetween(30, 42);
        drive(2, Status.LATE, FOLLOWER, 9);
        drive(3, Status.INCOMPLETE, 8);
        awaitText("#matches", "last listed 5 s ago");
        awaitText("#matches", seconds + " s 2 8 1 s behind – 0 s");
        show(1, FOLLOWER);
        awaitText("#matches .meter", (seconds + 1) + " s");
        assertThat(browser.findElements(By.cssSelector("#matches tr"))).hasSize(1);
    }

    @Test
    void aCountThatBeganInMidRideIsALeastValue() {
        drive(100, Status.EXACT, FOLLOWER);
        watchTheQuery();
        show(2, FOLLOWER);
        awaitRow("≥ [\\d.]+ km ≥ 0 turns ≥ \\d+ s");
    }

    @Test
    void aReloadKeepsTheCountWholeAndLateResultsMakeItALeastValue() {
        drive(30, Status.EXACT, FOLLOWER);
        watchTheQuery();
        show(40, FOLLOWER);
        leave();
        drive(5, Status.EXACT, FOLLOWER);
        watchTheQuery();
        awaitRow("behind 0.3 km");
        long counted = tick - start;
        assertThat(row()).endsWith("km 1 turn " + counted + " s");

        drive(2, Status.LATE, FOLLOWER);
        show(1, FOLLOWER);
        awaitText("#matches .meter", "≥ " + (counted + 1) + " s");
    }

    @Test
    void aFollowerKeepsItsCountThoughTheRiderFellSilentWhileThePageWasAway() {
        drive(30, Status.EXACT, FOLLOWER);
        watchTheQuery();
        awaitRow("0.3 km");
        long counted = tick - start;
        leave();
        drive(20, Status.EXACT, FOLLOWER);
        isSilent = true;
        drive(70, Status.EXACT, FOLLOWER);

        watch("/?query=7");

        awaitText("#headline", "RIDER SILENT");
        awaitText("#matches .meter", "≥ " + (counted + 1) + " s");
        assertThat(row()).contains("≥ 0.3 km");
    }

    @Test
    void aPageThatIsOpenedInASilenceShowsTheRouteAndKeepsEachMeasuresRowsApart() {
        drive(30, Status.EXACT, FOLLOWER);
        isSilent = true;
        drive(10, Status.EXACT, FOLLOWER);

        watch("/?query=7");
        awaitText("#headline", "RIDER SILENT");
        awaitText("#matches tr", "0.3 km");
        assertThat(row()).contains("1 turn");

        browser.findElement(By.id("by-trail")).click();
        awaitText("#watching", "Mean gap");
        assertThat(row()).doesNotContain("km", "behind");
        awaitOwnQuery(FOLLOWER + " 0 m");
        assertThat(text("headline")).contains("RIDER SILENT");

        browser.findElement(By.id("by-trail")).click();
        awaitText("#matches tr", "0.3 km");
    }

    /** The ride of the Java client's test of a corner, which is at tick 30. */
    @ParameterizedTest
    @CsvSource({"20, 1, 420", "30, 0, 315", "31, 0, 305"})
    void nothingFromBeforeAListingCounts(int firstListed, int turns, int mostMetres) {
        open("/");
        assertThat(browser.executeAsyncScript("""
                const [first, most, done] = arguments;
                import('./odometer.js').then(({ Odometer, newRoute }) => {
                  const odometer = new Odometer(newRoute());
                  for (let tick = 0; tick <= 60; tick++) {
                    odometer.add({ tick, lat: 10.5 * Math.min(tick, 30) / 111195, lon: 10.5 * Math.max(0, tick - 30) / 111195 });
                  }
                  const { metres, turns } = odometer.between(first, 60);
                  done(`${turns} ${Math.round(metres) <= most}`);
                });""", firstListed, mostMetres)).isEqualTo(turns + " true");
    }

    @Test
    void aLagIntoTheRidersSilenceIsARangeAndTheStretchIsDashed() {
        watchTheQuery();
        show(3, 8);
        isSilent = true;
        drive(20, Status.EXACT, 8);
        isSilent = false;
        show(1, 8);

        awaitText("#matches tr", "0 s to 21 s behind");
        awaitText(".lag-label", "0 s to 21 s behind");
        assertThat(browser.findElements(By.cssSelector("#map path.unseen"))).hasSize(1);
        screenshot("silence");
        show(2, 8);
        awaitText("#matches tr", "8 1 s behind");
    }

    /** The ride of the Java client's test of a tunnel. The test's roads are too short for it. */
    @ParameterizedTest
    @CsvSource({"25, 0, 1500 true", "125, 0, 7500 true", "25, 34, 625 true", "25, 35, 625 false", "10, 35, 250 false"})
    void aGapCountsOnlyForAVehicleThatWasListedThroughIt(int metresATick, int firstListed, String route) {
        open("/");
        assertThat(browser.executeAsyncScript("""
                const [pace, first, done] = arguments;
                import('./odometer.js').then(({ Odometer, newRoute }) => {
                  const odometer = new Odometer(newRoute());
                  for (let tick = 0; tick <= 60; tick++) {
                    if (tick < 10 || tick >= 35) odometer.add({ tick, lat: 1.00001 * pace * tick / 111195, lon: 0 });
                  }
                  const { metres, atLeast } = odometer.between(first, 60);
                  done(`${Math.round(metres)} ${atLeast}`);
                });""", metresATick, firstListed)).isEqualTo(route);
    }

    private void leave() {
        open("/icon.svg");
        await("the page has left", () -> api.gauge("tailwatch.streams") == 0);
    }

    /** A route is shown with the first result after the paths have loaded. */
    private void awaitRow(String pattern) {
        await("the row has " + pattern, () -> {
            show(1, FOLLOWER);
            String end =
                    "return document.querySelector('.path-end')?.textContent.endsWith(new Date(arguments[0] * 1000).toLocaleTimeString())";
            await("the paths have loaded", () -> Boolean.TRUE.equals(browser.executeScript(end, tick)));
            return row().matches(".*" + pattern + ".*");
        });
    }

    private static String row() {
        return text("matches").replaceAll("[\\s\\h]+", " ");
    }

    @Test
    void anyRiderCanBeWatchedByEitherMeasure() {
        watch("/?query=7");
        assertThat(browser.findElement(By.id("by-trail")).isSelected()).isTrue();
        type("rider", "8");
        awaitOwnQuery("4 s behind");
        assertThat(browser.getCurrentUrl()).contains("rider=8", "measure=trail");

        browser.findElement(By.id("by-trail")).click();
        awaitOwnQuery(FOLLOWER + " 0 m");
        assertThat(text("watching")).contains("Mean gap").doesNotContain("4 s behind");
    }

    private void awaitOwnQuery(String row) {
        await("the list has " + row, () -> {
            drive(1, Status.EXACT, FOLLOWER);
            return text("matches").replaceAll("\\s+", " ").contains(row);
        });
    }
}
