package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapIncidentBrowserTest extends MapInBrowser {
    static final String PATHS = """
            {"type":"FeatureCollection","query_text":"7","from_tick":10,"until_tick":12,"window":2,"features":[
            {"properties":{"vehicle_text":"5","ticks":[9,11,12],"silent_ticks":[4,0,0]},
             "geometry":{"type":"LineString","coordinates":[[20,10],[20,10.001],[20.002,10.001]]}},
            {"properties":{"vehicle_text":"9223372036854775805","ticks":[11,12],"best_rank":1,"ticks_listed":2,
             "ranks":[2,0,1],"silent_ticks":[3,null,0]},
             "geometry":{"type":"LineString","coordinates":[[20,10.001],[20.001,10.001]]}},
            {"properties":{"vehicle_text":"<b>8</b>","ticks":[10],"best_rank":1,"ticks_listed":2,
             "ranks":[1,1,0],"silent_ticks":[0,1,null]},
             "geometry":{"type":"Point","coordinates":[20,10]}}]}""";

    @Test
    void showsTheWindowThatEndsAtTheChosenTickAndRefusesOtherFiles(@TempDir Path folder) throws IOException {
        api = new TestGateway(Schedule.MANUAL);
        open("/?view=incident");

        choose(Files.writeString(folder.resolve("paths.geojson"), PATHS));
        awaitText("#incident-matches", "1 " + FOLLOWER + " 1 2");
        awaitPaths(3);
        browser.findElement(By.id("incident-tick")).sendKeys(Keys.HOME);
        awaitText("#incident-time", "Tick 10");
        awaitText("#incident-matches", "1 <b>8</b> 1 2 2 " + FOLLOWER + " silent for 3 ticks 1 2");
        awaitText("#incident-silence", "RIDER SILENT for 4 ticks");
        assertThat(browser.findElements(By.cssSelector("#map .rider-dot"))).isEmpty();

        browser.findElement(By.id("incident-tick")).sendKeys(Keys.RIGHT);
        awaitText("#incident-time", "Tick 11");
        assertThat(browser.findElement(By.id("incident-matches")).getText()).isEqualTo("1 <b>8</b> 1 2");
        assertThat(browser.findElement(By.id("incident-silence")).getText()).isEmpty();

        choose(Files.writeString(folder.resolve("other.json"), "{\"features\":[]}"));
        awaitText("#incident-problem", "is not a paths.geojson");
        awaitPaths(0);
    }

    @Test
    void aRiderWhosePhoneReportsEveryFewSecondsIsSilentOnlyAfterTwelve(@TempDir Path folder) throws IOException {
        api = new TestGateway(Schedule.MANUAL);
        open("/?view=incident");

        choose(Files.writeString(folder.resolve("paths.geojson"), """
                {"from_tick":40,"until_tick":41,"window":60,"tick_ms":1000,"features":[
                {"properties":{"vehicle_text":"5","ticks":[4,9,14,19,24,29],"silent_ticks":[11,12]},
                 "geometry":{"type":"LineString","coordinates":[[20,10],[20,10],[20,10],[20,10],[20,10],[20,10.001]]}}]}"""));
        awaitText("#incident-silence", "RIDER SILENT for 12 ticks");
        browser.findElement(By.id("incident-tick")).sendKeys(Keys.HOME);
        awaitText("#incident-time", "Tick 40");
        assertThat(browser.findElement(By.id("incident-silence")).getText()).isEmpty();
    }

    @Test
    void ticksHaveTheirClockTimeIfTheFileGivesTheirLength(@TempDir Path folder) throws IOException {
        api = new TestGateway(Schedule.MANUAL);
        open("/?view=incident");
        browser.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "UTC"));

        choose(Files.writeString(
                folder.resolve("paths.geojson"), PATHS.replace("\"window\"", "\"tick_ms\":2000,\"window\"")));

        awaitText("#incident-time", "Tick 12, ");
        assertThat(text("incident-time")).contains("1970", ":00:24", "UTC");
        assertThat(text("incident-query")).contains(":00:20", ":00:24");
    }

    @Test
    void anIncompleteResultIsNotShownAsWhole(@TempDir Path folder) throws IOException {
        api = new TestGateway(Schedule.MANUAL);
        open("/?view=incident");
        choose(Files.writeString(
                folder.resolve("paths.geojson"), PATHS.replace("\"window\"", "\"incomplete_ticks\":[12],\"window\"")));

        awaitText("#incident-silence", "INCOMPLETE");
    }

    /** The archive lacks ticks 11 to 14. The rider has no position after tick 10, and only incomplete results list vehicle 9. */
    @Test
    void aHoleInTheArchiveIsNoSilenceAndCountsForNobody(@TempDir Path folder) throws IOException {
        api = new TestGateway(Schedule.MANUAL);
        open("/?view=incident");
        choose(Files.writeString(folder.resolve("paths.geojson"), """
                {"from_tick":10,"until_tick":17,"window":60,"incomplete_ticks":[11,12,13,14,15,16,17],
                "gaps":[[11,14]],"unknown":[[11,14]],"features":[
                {"properties":{"vehicle_text":"5","ticks":[10],"silent_ticks":[0,1,2,3,4,5,6,7]},
                 "geometry":{"type":"Point","coordinates":[20,10]}},
                {"properties":{"vehicle_text":"8","ticks":[],"ticks_listed":8,"ranks":[1,1,1,1,1,1,1,1],"silent_ticks":[0,1,2,3,4,5,6,7]}},
                {"properties":{"vehicle_text":"9","ticks":[],"ticks_listed":4,"ranks":[0,0,0,0,2,2,2,2],
                 "silent_ticks":[null,null,null,null,9,0,0,0]}}]}"""));

        awaitText("#incident-silence", "RIDER SILENT for 3 ticks or more");
        assertThat(text("incident-longest")).isEqualTo("8: 1 of 1 complete ticks");
        browser.findElement(By.id("incident-tick")).sendKeys(Keys.LEFT);
        awaitText("#incident-time", "Tick 16");
        assertThat(text("incident-silence")).startsWith("INCOMPLETE").doesNotContain("SILENT");
        assertThat(text("incident-matches").replaceAll("\\s+", " ")).isEqualTo("1 8 1 1 2 9 – 0");
        screenshot("incomplete");
        browser.findElement(By.id("incident-tick")).sendKeys(Keys.LEFT, Keys.LEFT);
        awaitText("#incident-time", "Tick 14");
        assertThat(text("incident-silence")).startsWith("UNKNOWN").doesNotContain("SILENT");
        assertThat(text("incident-matches")).isEmpty();
    }

    @Test
    void aLiveAlarmNamesItsRiderAndLeavesTheIncidentsMapAlone(@TempDir Path folder) throws IOException {
        watchOnTheWallClock();
        publish(Status.EXACT, 0, 8);
        publish(Status.EXACT, 4, 8);
        awaitText("#banner", "Rider 5 RIDER SILENT");

        browser.findElement(By.id("show-incident")).click();
        choose(Files.writeString(folder.resolve("paths.geojson"), PATHS.replace("\"5\"", "\"6\"")));

        awaitText("#incident-rider", "Rider 6");
        assertThat(text("alarm")).contains("Rider 5", "RIDER SILENT");
        assertThat(text("banner")).isEmpty();
        assertThat(browser.findElement(By.className("leaflet-overlay-pane")).getCssValue("filter"))
                .isEqualTo("none");
        browser.findElement(By.id("alarm")).click();
        awaitText("[data-state=silent] #banner", "Rider 5 RIDER SILENT");
        assertThat(text("alarm")).isEmpty();
    }

    private static void choose(Path file) {
        browser.findElement(By.id("incident-file")).sendKeys(file.toString());
    }
}
