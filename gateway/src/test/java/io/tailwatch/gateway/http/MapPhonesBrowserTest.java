package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static io.tailwatch.gateway.http.TestGateway.secretFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapPhonesBrowserTest extends MapInBrowser {
    @Test
    void wherePhonesReportOnlyALongSilenceIsAnAlarm() {
        watchOnTheWallClock();
        String fix = "{'vehicle':5,'edge':17,'offset_m':1,'time':%d}";
        api.send(
                "POST",
                "/v1/positions",
                "{'max_age_ms':6000,'positions':%s}"
                        .formatted(List.of(fix.formatted(tick - 100), fix.formatted(tick - 1))));
        await("the page has the counts", () -> {
            publish(Status.EXACT, 0, 8);
            return text("fixes").contains("A fix reaches the list after");
        });
        assertThat(text("fixes")).contains("50% of all vehicles' fixes counted");

        publish(Status.EXACT, 11, 8);
        awaitText("[data-state=exact] #explanation", "rider last seen 11 s ago");
        screenshot("phones");
        publish(Status.EXACT, 12, 8);
        awaitText("[data-state=silent] #headline", "RIDER SILENT for 12 s");
    }

    @Test
    void aFleetThatSkipsMostTicksIsTakenForPhonesToo() {
        api = new TestGateway(Schedule.WALL);
        open("/");

        List<Object> ticks = List.of(silenceTicksWith(24_000), silenceTicksWith(55_000));

        assertThat(ticks).containsExactly(12L, 3L);
    }

    private static Object silenceTicksWith(int accepted) {
        return browser.executeAsyncScript(
                "import('./fleet.js').then((fleet) => arguments[1](fleet.alarmingSilenceTicks(arguments[0])))",
                Map.of(
                        "clock",
                        "wall",
                        "tick_ms",
                        1000,
                        "fixes",
                        Map.of("accepted", accepted),
                        "headroom",
                        Map.of("vehicles", 1000)));
    }

    @Test
    void aTokenThatOnlyWatchesShowsAnyVehicleAndLeavesNoQuery(@TempDir Path folder) {
        Tokens tokens = Tokens.create(folder.resolve("tokens.json"));
        api = new TestGateway(Schedule.WALL, TestGateway.TWO_ROADS, null, tokens, HttpClient.newBuilder());
        prepare(api);
        String secret = secretFor(tokens, Tokens.Right.WATCH);
        IntSupplier queries = () -> api.send("GET", "/v1/feeds/map/queries", "", "Authorization", "Bearer " + secret)
                .json()
                .size();
        open("/?rider=5");
        awaitSignIn();

        type("token", secret);

        awaitSubscribed(api);
        await("the list is there", () -> {
            publish(Status.EXACT, 0, 8);
            return text("matches").contains("8");
        });
        awaitRoads();
        assertThat(queries.getAsInt()).isOne();
        open("/?view=cluster");
        await("the query ends", () -> queries.getAsInt() == 0);
    }
}
