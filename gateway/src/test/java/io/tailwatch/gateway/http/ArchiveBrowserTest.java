package io.tailwatch.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.StreetLabel;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

@EnabledIfSystemProperty(named = "browser", matches = "true")
class ArchiveBrowserTest extends MapInBrowser {
    private static final String FROM = "2026-09-21T22:15+02:00";
    private static final String UNTIL = "2026-09-21T22:25:30+02:00";

    private final List<CaseRequest> asked = new CopyOnWriteArrayList<>();

    private String answer(CaseRequest request, OutputStream geoJson) throws IOException {
        asked.add(request);
        if ("<i>lost</i>".equals(request.query())) {
            throw new BadInputException("the archive has no query " + request.query());
        }
        String report = request.exclude().contains("car-9, AB 123 CD")
                ? "Warning: the excluded vehicle car-9, AB 123 CD has no position."
                : "<b>Thin</b> ticks";
        String paths =
                MapIncidentBrowserTest.PATHS.replace("\"window\"", "\"report\":\"%s\",\"window\"".formatted(report));
        geoJson.write(paths.getBytes(UTF_8));
        return "5";
    }

    @Test
    void anAgentSignsInAndOpensARideByItsNameAndLocalTimes(@TempDir Path folder) throws IOException {
        StreetLabel.write(List.of(new StreetLabel("Rue <du> \"Pont\", é", 10.0005, 20, 0)), folder);
        api = new TestGateway(Schedule.MANUAL);
        try (var archive = new TestArchive(folder, this::answer)) {
            browser.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "Europe/Berlin"));
            browser.get(archive.uri("/").toString());
            awaitSignIn();
            assertThat(text("case")).isEmpty();
            type("token", archive.watcher.secret());
            awaitRoads();
            awaitText("#case-note", "Times are in Europe/Berlin");
            browser.executeScript("document.getElementById('case-from').value = '2026-09-21T22:15';"
                    + "document.getElementById('case-until').value = '2026-09-21T22:25:30'");

            type("case-id", "trip/7 & ü");
            awaitText("#case-problem", "the right 'vehicles'");
            type("token", archive.agent.secret());
            type("case-id", "trip/7 & ü");

            awaitText("#incident-matches", "1 " + FOLLOWER + " 1 2");
            awaitPaths(3);
            assertThat(asked)
                    .containsExactly(
                            new CaseRequest("trip/7 & ü", null, null, null, List.of(), FROM, UNTIL, null, false));
            assertThat(text("incident-report")).isEqualTo("<b>Thin</b> ticks");
            assertThat(text("case-save")).isEqualTo("Save as a file");
            browser.findElements(By.cssSelector("#incident-longest button"))
                    .getLast()
                    .click();
            awaitText("#incident-time", "Tick 11");
            TestGateway.await(
                    "a street's name is drawn", () -> (Boolean)
                            browser.executeScript("return [...document.querySelectorAll('#map canvas')].some(c =>"
                                    + " c.getContext('2d').getImageData(0, 0, c.width, c.height).data"
                                    + ".some((v, i, all) => i % 4 === 0 && v > 100 && all[i + 3] === 255))"));
            screenshot("archive");

            type("case-id", "<i>lost</i>");
            awaitText("#case-problem", "has no query <i>lost</i>");
            awaitPaths(0);
            assertThat(text("incident") + text("case-save")).isEmpty();

            browser.findElement(By.cssSelector("#case-kind [value=rider]")).click();
            browser.findElement(By.id("case-exclude")).sendKeys("car, 1\n9\n");
            browser.findElement(By.id("case-trail")).click();
            browser.findElement(By.id("case-partial")).click();
            type("case-id", "phone-1");
            awaitPaths(3);
            assertThat(asked.getLast())
                    .isEqualTo(new CaseRequest(
                            null, "phone-1", null, "trail", List.of("car, 1", "9"), FROM, UNTIL, null, true));
        }
    }

    private TestArchive signedIn(Path folder) {
        api = new TestGateway(Schedule.MANUAL);
        var archive = new TestArchive(folder, this::answer);
        browser.executeCdpCommand("Emulation.setTimezoneOverride", Map.of("timezoneId", "Europe/Berlin"));
        browser.get(archive.uri("/").toString());
        awaitSignIn();
        type("token", archive.agent.secret());
        awaitText("#case-note", "Times are in");
        awaitRoads();
        return archive;
    }

    private static void ask(String id, String from, String until) {
        browser.executeScript(
                "document.getElementById('case-from').value = arguments[0]; document.getElementById('case-until').value = arguments[1]",
                from,
                until);
        type("case-id", id);
    }

    @Test
    void aTimeThatTheClocksSkippedOrRepeatedIsNotGuessed(@TempDir Path folder) {
        try (var _ = signedIn(folder)) {
            ask("7", "2026-03-29T02:30", "2026-03-29T03:30");
            awaitText("#case-problem", "There was no 2026-03-29 02:30");
            ask("7", "2026-10-25T02:50", "2026-10-25T02:10");
            awaitText("#case-problem", "The clocks showed 2026-10-25 02:50 twice");
            assertThat(asked).isEmpty();

            browser.findElement(By.cssSelector("#case-from-which [value='+02:00']"))
                    .click();
            browser.findElement(By.cssSelector("#case-until-which [value='+01:00']"))
                    .click();
            browser.findElement(By.id("case-open")).click();
            awaitPaths(3);
            browser.navigate().refresh();
            awaitPaths(3);

            assertThat(asked)
                    .extracting(request -> request.query() + " " + request.from() + " " + request.until())
                    .containsExactly(
                            "7 2026-10-25T02:50+02:00 2026-10-25T02:10+01:00",
                            "7 2026-10-25T02:50+02:00 2026-10-25T02:10+01:00");
            screenshot("archive-repeated-hour");
        }
    }

    @Test
    void anExclusionThatMatchesNobodyIsAWarningAndNoMessageOutlastsItsCase(@TempDir Path folder) throws IOException {
        try (var _ = signedIn(folder)) {
            browser.findElement(By.id("incident-file"))
                    .sendKeys(Files.writeString(folder.resolve("other.json"), "{}")
                            .toString());
            awaitText("#incident-problem", "is not a paths.geojson");
            browser.findElement(By.cssSelector("#case-kind [value=rider]")).click();
            browser.findElement(By.id("case-exclude")).sendKeys("car-9, AB 123 CD");

            ask("5", "2026-09-21T22:15", "2026-09-21T22:25");

            awaitText("#incident-warnings", "car-9, AB 123 CD has no position");
            awaitText("#case-problem", "Put each vehicle on a line of its own");
            assertThat(text("incident-problem")).isEmpty();
            screenshot("archive-warning");
            browser.findElement(By.id("incident-file"))
                    .sendKeys(Files.writeString(folder.resolve("paths.geojson"), MapIncidentBrowserTest.PATHS)
                            .toString());
            TestGateway.await(
                    "the warning has gone", () -> text("incident-warnings").isEmpty());
            assertThat(text("case-problem")).isEmpty();
        }
    }
}
