package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import io.tailwatch.model.VehicleNames;
import io.tailwatch.roads.Point;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.openqa.selenium.By;

@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapNamesBrowserTest extends MapInBrowser {
    private static final String QUERY = "ride/1?a=b&c #<i>%2F";
    private static final String RIDER = "<b>Zoë</b> \"query\":5";
    private static final String TAXI = "京A·12345 <img src=x>";
    private static final String[] FLEET = {RIDER, TAXI, "007", "__proto__", "x".repeat(Names.MAX_CHARS), "evil\u202Eeno"
    };
    private static final long[] NUMBERS =
            Stream.of(FLEET).mapToLong(Names::number).toArray();

    private void prepare(Measure measure) {
        api = new TestGateway(Schedule.WALL);
        api.cluster.publish(tick - 1);
        api.cluster.book.addNow(List.of(Query.of(QUERY, RIDER, 10).by(measure)));
        api.cluster.publish(tick);
        for (int back = 1; back >= 0; back--) {
            int edge = 1 - back;
            long[] points = LongStream.range(0, NUMBERS.length)
                    .map(i -> Point.of(edge, 100 * (int) i))
                    .toArray();
            api.cluster
                    .save(0, tick - back, NUMBERS, points, VehicleNames.of(FLEET))
                    .join();
        }
    }

    private void awaitList() {
        await("the list has names", () -> {
            publish(Status.EXACT, 0, NUMBERS[1], NUMBERS[2], NUMBERS[3], NUMBERS[4], NUMBERS[5], 8);
            return text("matches").contains("007");
        });
    }

    @AfterEach
    void nothingBecameMarkup() {
        assertThat(browser.findElements(By.cssSelector("aside b, #banner b, #matches img, h2 i")))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aQueryIsFoundByItsNameAndEveryNameIsShownAsText(Measure measure) {
        prepare(measure);
        watch("/?query=" + URLEncoder.encode(QUERY, UTF_8));
        awaitList();

        assertThat(text("rider-name")).isEqualTo("Rider " + RIDER);
        assertThat(text("query-name")).isEqualTo("query " + QUERY);
        assertThat(browser.getTitle()).contains(RIDER);
        assertThat(browser.findElements(By.cssSelector("#matches a")))
                .map(link -> link.getText())
                .containsExactly(TAXI, "007", "__proto__", FLEET[4], "evil\uFFFDeno", "8");
        await(
                "the paths are drawn",
                () -> !browser.findElements(By.cssSelector("#map [title='Vehicle 007']"))
                        .isEmpty());
        assertThat(browser.executeScript(
                        "const aside = document.querySelector('aside'); return aside.scrollWidth - aside.clientWidth"))
                .isEqualTo(0L);
        screenshot("names");

        browser.findElement(By.linkText(TAXI)).click();
        awaitText("#rider-name", "Rider " + TAXI);
        assertThat(ownQuery().names().rider()).isEqualTo(TAXI);
    }

    @Test
    void aTypedNameIsWatchedAndItsAlarmOutlastsAReloadWithNoServer() {
        prepare(Measure.SAME_TICK);
        open("/");
        awaitText("#suggestions", RIDER);
        type("rider", "007");
        awaitList();
        assertThat(text("rider-name")).isEqualTo("Rider 007");
        assertThat(ownQuery().rider()).isEqualTo(Names.number("007"));
        await("the alarm is raised", () -> {
            publish(Status.EXACT, 5, 8);
            return text("headline").contains("RIDER SILENT");
        });

        block("*/v1/*");
        try {
            browser.navigate().refresh();
            awaitText("#banner", "Rider 007 RIDER SILENT");
        } finally {
            block();
        }
    }

    private Query ownQuery() {
        return api.cluster.book.ofFeed("map", tick, tick + 10).getLast().query();
    }
}
