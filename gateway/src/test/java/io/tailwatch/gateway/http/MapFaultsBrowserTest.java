package io.tailwatch.gateway.http;

import static io.tailwatch.gateway.http.TestGateway.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.Status;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the map says of the fleet and the servers stays true while some are down. */
@EnabledIfSystemProperty(named = "browser", matches = "true")
class MapFaultsBrowserTest extends MapInBrowser {
    private static final String FEW_FIXES =
            "status.headroom = {vehicles: 1000}; status.fixes = {received: 10, accepted: 10, partial: %s}";
    private static final String TWO_TEAMS = """
            status.teams = {count: 2, servers: [[0, 1], [2, 3]], why: 'that is the most'};
            status.servers = [0, 1, 2, 3].map((id) => ({id, url: location.origin, up: id < %d, answers: id < %d}));
            status.majority = %s""";

    /** The rider reports in so many ticks, and then not for three. The page may reconnect meanwhile, and then gets each as it was. */
    private void fallSilentAfter(int reports, boolean isPartial) {
        watchOnTheWallClock();
        long lastSeen = tick + reports;
        api.cluster.answers = (query, at) -> new Result(
                query.id(),
                at,
                Status.EXACT,
                (int) Math.max(0, at - lastSeen),
                new long[] {8},
                new long[] {600},
                new int[1]);
        api.cluster.publish(++tick);
        awaitText("#matches", "8");
        editStatus(FEW_FIXES.formatted(isPartial));
        while (tick < lastSeen + 3) {
            api.cluster.publish(++tick);
        }
    }

    @Test
    void countsThatLackAServersPutOffNoAlarmAndSaySo() {
        fallSilentAfter(1, true);

        awaitText("#headline", "RIDER SILENT");
        awaitText("#fixes", "That may leave some out");
    }

    @Test
    void aRiderWhoReportedEveryTickIsSilentAfterThreeHoweverFewFixesTheFleetHad() {
        fallSilentAfter(6, false);

        awaitText("#headline", "RIDER SILENT");
    }

    @Test
    void theLastMinutesFixesGoWhenNoServerAnswers() {
        watchOnTheWallClock();
        editStatus(FEW_FIXES.formatted(false));
        awaitText("#fixes", "in the last minute");

        killTheServer();
        browser.executeScript("const now = Date.now; Date.now = () => now() + 80000");

        await("they have gone", () -> text("fixes").isEmpty());
    }

    @Test
    void teamsAndServersAreShownAsTheyAre() {
        api = new TestGateway(Schedule.WALL);
        open("/?view=cluster");
        editStatus(TWO_TEAMS.formatted(4, 4, true));
        awaitText("#teams", "2 teams compute every result: servers 0, 1 and 2, 3.");

        editStatus(TWO_TEAMS.formatted(3, 3, true));
        awaitText("#teams", "1 of 2 teams can compute every result: servers 0, 1. Not up: server 3.");

        editStatus(TWO_TEAMS.formatted(1, 2, false));
        awaitText("#teams", "With no majority, no team");
        awaitText("#servers", "1 up, with no majority 2 out of reach 3 out of reach");
        awaitText("#servers-up", "2 of 4");
        screenshot("no-majority");
    }

    @ParameterizedTest
    @ValueSource(strings = {"version", "history", ".", ".."})
    void aRideWhoseNameIsARouteOpensToo(String name) {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        api.cluster.book.addNow(List.of(Query.of(name, "9", 10)));

        open("/?query=" + name);

        awaitText("#rider-name", "Rider 9");
        assertThat(text("query-name")).isEqualTo("query " + name);
    }

    @Test
    void theNextPageEndsAQueryWhoseOwnCouldNot() {
        api = new TestGateway(Schedule.WALL);
        prepare(api);
        IntSupplier standing = () -> api.get("/v1/feeds/map/queries").json().size();
        watch("/?rider=5");
        browser.executeScript("""
                const real = fetch;
                window.fetch = (url, options) => options.method === 'DELETE' ? new Promise(() => {}) : real(url, options)""");
        assertThat(standing.getAsInt()).isOne();

        open("/?view=cluster");

        await("the query ends", () -> standing.getAsInt() == 0);
    }
}
