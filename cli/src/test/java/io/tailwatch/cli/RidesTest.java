package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.Subscription;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.testkit.Clashes;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Names, times and versions, from a client to the control log of one server on the manual clock. */
@Timeout(120)
class RidesTest {
    private final Instant now = Instant.now();
    private ClientOptions options;
    private Server server;
    private TailwatchClient client;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        String host = "127.0.0.1:" + Ports.freeRun(2, 0, 0);
        Run.succeeding(folder, "init --hosts " + host + " --clock manual --window 3 --shards 2 --out @/c");
        options = Credentials.clientOptions(new ClusterFolder(folder.resolve("c")));
        server = Server.start(new ServerOptions(
                folder.resolve("c/config.json"), 0, folder.resolve("g"), folder.resolve("data"), 1, null));
        client = new TailwatchClient(options);
    }

    @AfterEach
    void stop() {
        client.close();
        server.close();
    }

    private void send(long tick) {
        client.send(new PositionBatch(tick, new long[] {1, 2}, new int[2], new int[2]))
                .join();
    }

    private void play(long tick) throws InterruptedException {
        send(tick);
        client.closeTick(tick);
    }

    /** The status of a request that names no version but what its path has. */
    private int plain(String method, String path, String body, String... headers) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(
                        client.servers().getFirst().resolve(path))
                .header("Authorization", "Bearer " + options.token())
                .method(method, HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        try (HttpClient http = options.newHttpClient()) {
            HttpResponse<InputStream> reply = http.send(
                    (headers.length == 0 ? request : request.headers(headers)).build(),
                    HttpResponse.BodyHandlers.ofInputStream());
            reply.body().close();
            return reply.statusCode();
        }
    }

    private List<ChangeOutcome> apply(Change... changes) throws InterruptedException {
        return client.applyChanges(List.of(changes)).stream()
                .map(ChangeReceipt::outcome)
                .toList();
    }

    @Test
    void anIdThatIsUsedOnceNeedsNoVersionAndOneThatIsUsedAgainDoes() throws Exception {
        String ride = "/v1/queries/a%2Fb";
        play(0);
        for (int copy = 0; copy < 2; copy++) {
            assertThat(plain("PUT", ride, "{'rider':1}")).isEqualTo(200);
        }
        play(1);
        play(2);
        assertThat(plain("POST", ride + "/token", "")).isEqualTo(200);
        for (int copy = 0; copy < 2; copy++) {
            assertThat(plain("DELETE", ride, "")).isEqualTo(200);
        }
        assertThat(plain("PUT", ride, "{'rider':1}")).isEqualTo(428);
        assertThat(plain("PUT", ride, "{'rider':2}")).isEqualTo(428);

        StandingQuery later = client.addQuery(Query.of("a/b", "2", 1));
        play(3);
        assertThat(plain("DELETE", ride, "")).isEqualTo(428);
        assertThat(plain("POST", ride + "/token", "")).isEqualTo(428);
        assertThat(plain("GET", ride + "/results?from=3", "")).isEqualTo(428);
        assertThat(plain("GET", ride + "/results", "", "Last-Event-ID", "1")).isEqualTo(200);
        assertThat(plain("GET", ride + "/results", "", "Last-Event-ID", "2")).isEqualTo(204);
        assertThat(plain("DELETE", ride + "?added_version=" + later.addedVersion(), ""))
                .isEqualTo(200);
    }

    @Test
    void theClientReachesAQueryByAnyNameAndByNoOtherWithItsNumber() throws Exception {
        play(0);
        long tick = 1;
        for (String name : List.of("..", "version", "a/b c%2F+;", Clashes.ONE.first())) {
            BlockingQueue<FeedEvent> events = new LinkedBlockingQueue<>();
            client.addQuery(Query.of(name, "1", 1));
            var subscription = client.subscribeToQuery(name, tick, (event, _) -> events.add(event));
            play(tick);
            assertThat(events.take().results().getFirst().names().query()).isEqualTo(name);
            if (name.equals(Clashes.ONE.first())) {
                requireOutOfReach(Clashes.ONE.second());
            }
            assertThat(client.endQuery(name)).isEqualTo(tick++);
            assertThat(subscription.done()).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    private void requireOutOfReach(String other) throws InterruptedException {
        assertThatThrownBy(() -> client.addQuery(Query.of(other, "1", 1))).hasMessageContaining("409");
        assertThatThrownBy(() -> client.endQuery(other)).hasMessageContaining("409");
        assertThat(apply(Change.end(other, Query.DEFAULT_FEED, now))).containsExactly(ChangeOutcome.NAME_TAKEN);
        assertThat(client.subscribeToQuery(other, 0, (_, _) -> {}).done())
                .failsWithin(Duration.ofSeconds(60))
                .withThrowableThat()
                .withMessageContaining("404");
    }

    @Test
    void changesAreOrderedByTheirTimes() throws Exception {
        play(0);
        Query ride = Query.of("ride", "1", 1);
        Instant before = now.minusSeconds(1);
        assertThat(apply(
                        Change.end("ride", Query.DEFAULT_FEED, before),
                        Change.start(ride, before),
                        Change.start(ride, now),
                        Change.start(ride, now.plusSeconds(7200))))
                .containsExactly(
                        ChangeOutcome.APPLIED, ChangeOutcome.SUPERSEDED, ChangeOutcome.APPLIED, ChangeOutcome.INVALID);
        assertThat(plain("GET", "/v1/queries/ride/results", "")).isEqualTo(200);
        assertThat(plain("DELETE", "/v1/queries/ride?as_of=" + before, "")).isEqualTo(412);
        assertThat(plain("PUT", "/v1/queries/ride", "{'rider':2,'as_of':'" + now.plusSeconds(7200) + "'}"))
                .isEqualTo(400);
        assertThatThrownBy(
                        () -> client.request("PUT", "/v1/queries/ride", Map.of("rider", 2, "as_of", before.toString())))
                .isInstanceOfSatisfying(
                        ClientException.class, e -> assertThat(e.status()).isEqualTo(412));
        client.request(
                "POST",
                "/v1/queries",
                client.request("GET", "/v1/queries", null).get("queries"));
        assertThat(plain("DELETE", "/v1/queries/ride?as_of=" + now, "")).isEqualTo(200);

        client.raiseFloor(Query.DEFAULT_FEED, before);
        assertThat(apply(Change.start(Query.of(8, 1, 1), before))).containsExactly(ChangeOutcome.TOO_OLD);
        assertThat(client.request("GET", "/v1/queries", null).get("queries")).isEmpty();
    }

    @Test
    void aListingCanBePostedBackThoughAQueryWasReplaced() throws Exception {
        play(0);
        client.replaceQuery(client.addQuery(Query.of("ride", "1", 1)), Query.of("ride", "2", 1));
        JsonNode listing = client.request("GET", "/v1/queries", null).get("queries");
        String end = "/v1/queries/ride?unchanged_since="
                + client.request("GET", "/v1/queries/version", null).get("version");

        assertThat(client.request("POST", "/v1/queries", List.of(Map.of("query", 8, "rider", 1), listing.get(0)))
                        .findValuesAsText("query"))
                .containsExactly("8", listing.get(0).get("query").asText());
        assertThat(plain("DELETE", end, "")).isEqualTo(200);
        assertThat(plain("POST", "/v1/queries", listing.toString())).isEqualTo(428);
    }

    @Test
    void aQueryThatComesAfterOneWrongDateIsFollowedFromTheFleetsFirstTick() throws Exception {
        long tick = 1_800_000_000;
        client.send(new PositionBatch(tick + 100_000_000, new long[] {9}, new int[1], new int[1]))
                .join();
        StandingQuery ride = client.addQuery(Query.of(7, 1, 1));
        assertThat(ride.firstTick()).isEqualTo(StandingQuery.UNSETTLED);
        BlockingQueue<FeedEvent> events = new LinkedBlockingQueue<>();
        client.subscribeToQuery(ride, (event, _) -> events.add(event));
        client.subscribeToFeed(
                Query.DEFAULT_FEED, Subscription.FROM_NOW, Query.FOREVER, (event, _) -> events.add(event));
        // It returns once both streams are open.
        client.useToken(options.token());

        play(tick);

        assertThat(List.of(events.take(), events.take())).allSatisfy(event -> {
            assertThat(event.tick()).isEqualTo(tick);
            assertThat(event.results().getFirst().vehicles()).containsExactly(2);
        });
    }
}
