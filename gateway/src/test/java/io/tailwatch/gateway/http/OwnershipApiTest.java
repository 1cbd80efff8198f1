package io.tailwatch.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.gateway.http.TestGateway.Reply;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What clients get from a cluster for the ticks that are another's. */
class OwnershipApiTest {
    private static final long T = 1003;
    private static final Tenure LIMITED = Tenure.FOUNDER.limiting(T, "new", List.of(), 900);
    private static final Tenure HANDED_OVER = LIMITED.confirming(T, "new").reaching(T - 1);
    private static final Tenure LEASED =
            new Tenure(Tenure.Role.OWNING, 0, 0, null, null, new Enlistment("new", List.of(), 1, T, true, 0, false));
    private static final Tenure STANDBY = Tenure.standbyOf("old", List.of());

    @AutoClose
    private final TestGateway api = new TestGateway(Schedule.WALL);

    private final FakeCluster cluster = api.cluster;

    @BeforeEach
    void start() {
        cluster.book.fix(899);
        cluster.book.addNow(List.of(Query.of(7, 5, 2)));
        cluster.publish(1000);
    }

    private Reply post(long tick, int edge) {
        return api.send(
                "POST",
                "/v1/positions",
                "{'tick':%d,'positions':[{'vehicle':5,'edge':%d,'offset_m':1}]}".formatted(tick, edge));
    }

    private static String reasonOf(Reply reply) {
        return reply.json().at("/rejected/0/reason").asText(reply.status() == 200 ? "accepted" : reply.body());
    }

    private static void assertElsewhere(Reply reply) {
        assertThat(reply.status()).as(reply.body()).isEqualTo(503);
        assertThat(reply.json().path("not_owner").asBoolean()).as(reply.body()).isTrue();
    }

    private void assertKnowsNoQueries() {
        assertElsewhere(api.send("PUT", "/v1/queries/8", "{'rider':5}"));
        assertElsewhere(api.send("DELETE", "/v1/queries/7", ""));
        assertElsewhere(api.send("DELETE", "/v1/feeds/default/queries", ""));
        List.of("queries", "queries/7", "queries/8", "queries/version", "queries/8/results", "vehicles/5/path")
                .forEach(path -> assertElsewhere(api.get("/v1/" + path)));
    }

    @ParameterizedTest
    @ValueSource(longs = {T - 2, T + 1})
    void anOwnerThatIsStillEnlistedAnswersNoClient(long tick) {
        cluster.book.tenure = LEASED;
        cluster.now = tick * 1000;

        assertKnowsNoQueries();
        assertElsewhere(post(tick, 17));
        assertElsewhere(api.get("/v1/feeds/default/results"));
        assertElsewhere(api.get("/readyz"));
    }

    @Test
    void anExportDoesNotWaitBeyondALeaseThatHasRunOut() {
        cluster.book.tenure = LEASED;
        cluster.now = (T + 1) * 1000;

        assertElsewhere(api.get("/v1/positions?from=%d&until=%d".formatted(T + 1, T + 1)));
    }

    @Test
    @ExpectedToFail(
            value = "journal/bugs/standby/successor-lacks-earlier-ticks.md",
            withExceptions = AssertionError.class)
    void aPositionFromBeforeTheCopiesStillGetsAFinalAnswer() {
        cluster.book.tenure = STANDBY.copying("old", 1000, 990, true, null).succeeding(1001);

        assertThat(reasonOf(post(989, 17))).isNotEqualTo("expired");
    }

    /** Tick 1000 is still open at the old cluster, so none of its positions has been copied. */
    @Test
    void aSuccessorGivesNoPathBeforeItHasTheOldClustersLastTick() {
        cluster.book.tenure = STANDBY.copying("old", 999, 900, true, null).succeeding(1001);
        cluster.now = Schedule.WALL.closeMillis(1000) - 1;

        assertThat(api.get("/v1/vehicles/5/path").status()).isEqualTo(503);
    }

    @Test
    void aStandbyAnswersNoClient() {
        cluster.book.tenure = STANDBY.copying("old", 1000, 900, true, null);

        assertKnowsNoQueries();
        assertElsewhere(post(1000, 17));
        assertElsewhere(post(1001, 17));
        assertElsewhere(api.get("/v1/feeds/default/results?from=1000"));
        assertElsewhere(api.get("/readyz"));
    }

    @Test
    void theOldClusterKeepsItsOwnTicksAndNoMore() {
        cluster.book.tenure = HANDED_OVER;

        assertKnowsNoQueries();
        assertThat(reasonOf(post(T - 1, 17))).isEqualTo("accepted");
        assertElsewhere(post(T, 17));
        assertElsewhere(api.get("/v1/feeds/default/results?from=" + T));
        assertElsewhere(api.get("/v1/queries/7/results", "Last-Event-ID", Long.toString(T - 1)));
        cluster.now = Schedule.WALL.closeMillis(T - 1) - 1;
        assertThat(api.get("/readyz").status()).isEqualTo(200);
        cluster.now = Schedule.WALL.closeMillis(T - 1);
        assertElsewhere(api.get("/v1/positions?from=" + T));
        assertElsewhere(api.get("/readyz"));
    }

    @Test
    void aChangeThatMeetsTheHandoverInTheLogIsSentOn() {
        cluster.book.failure = ChangeException.Kind.NOT_OWNER;

        assertElsewhere(api.send("PUT", "/v1/queries/8", "{'rider':5}"));
    }

    @Test
    void streamsEndAfterTheLastTick() throws IOException {
        cluster.book.tenure = LIMITED;
        EventStream waiting = api.stream("/v1/feeds/default/results?from=" + T);
        EventStream stream = api.stream("/v1/queries/7/results");
        cluster.publish(1001);
        assertThat(stream.next().tick()).isEqualTo(1001);
        cluster.book.tenure = HANDED_OVER;
        cluster.publish(1002);

        assertThat(stream.next().tick()).isEqualTo(1002);
        assertThat(stream.next()).isNull();
        assertThat(waiting.next()).isNull();
    }

    @Test
    void aReplacedClusterStreamsNoneOfItsSuccessorsTicksThoughItHasFixedThem() throws IOException {
        for (long tick = 1001; tick < T + 5; tick++) {
            cluster.publish(tick);
        }
        cluster.book.tenure = new Tenure(Tenure.Role.HANDED_OVER, 0, 0, new Tenure.Limit(T, "new", List.of(), false));
        EventStream stream = api.stream("/v1/feeds/default/results?from=" + (T - 1));

        assertThat(stream.next().tick()).isEqualTo(T - 1);
        assertThat(stream.next()).isNull();
    }

    @Test
    void forceIsRefusedWithTheWaysThatReplaceIt() {
        for (String field : List.of("force", "allow_force")) {
            api.send("POST", "/v1/switch", "{'cluster':'a','%s':true}".formatted(field))
                    .assertRefused(400, "one cluster over three");
        }
        assertThat(api.send("POST", "/v1/log/lease", "{'cluster':'a','standby':'b','number':1,'enlists':true}")
                        .status())
                .isEqualTo(404);
    }

    @Test
    void theRoutesOfASwitchCheckTheirBodies() {
        String claim = "{'cluster':'a','successor':'b','urls':[%s],'confirms':%s}";

        api.send("POST", "/v1/log/successor", claim.formatted("'http://b:1'", "12"))
                .assertJson("{'tick':12}");
        api.send("POST", "/v1/log/successor", claim.formatted("'file:///b'", "12"))
                .assertRefused(400, "urls");
        for (String url : List.of("https://b:1", "http://b:1/" + "x".repeat(400), "http://" + "b".repeat(400) + ":1")) {
            api.send("POST", "/v1/log/successor", claim.formatted("'" + url + "'", "12"))
                    .assertRefused(400, "urls");
        }
        api.send("POST", "/v1/log/successor", claim.formatted("", "null")).assertRefused(400, "urls");
        api.send("POST", "/v1/switch", "{'release':true}").assertRefused(400, "cluster");
        api.send("POST", "/v1/switch", "{'cluster':'a','force':'no'}").assertRefused(400, "force");
        assertThat(api.send("POST", "/v1/switch", "{'cluster':'a','force':false,'only_follow':true}")
                        .body())
                .contains("release=false", "onlyFollow=true");
    }

    @Test
    void aSuccessorTellsOnlyWhatItKnowsOfEarlierTicks() {
        cluster.book.tenure = STANDBY.copying("old", 999, 990, false, null).succeeding(1001);

        assertElsewhere(post(1000, 17));
        assertThat(reasonOf(post(989, 17))).isEqualTo("expired");
        assertThat(reasonOf(post(999, 17))).isEqualTo("accepted");
        assertThat(reasonOf(post(999, 99)))
                .as("the other graph may have that edge")
                .isEqualTo("expired");
        assertThat(reasonOf(post(989, 99))).isEqualTo("expired");
        assertThat(reasonOf(post(1001, 99))).isEqualTo("invalid");
    }

    @Test
    void invalidComesBeforeExpiredUnlessThePredecessorHadOtherRoads() {
        for (Tenure tenure : List.of(
                Tenure.SUCCESSOR.replacing(1001, 1001),
                STANDBY.copying("old", 999, 990, true, null).succeeding(1001))) {
            cluster.book.tenure = tenure;

            assertThat(reasonOf(post(989, 99))).isEqualTo("invalid");
            assertThat(reasonOf(post(989, 17))).isEqualTo("expired");
        }
    }
}
