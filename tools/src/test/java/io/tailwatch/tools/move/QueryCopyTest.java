package io.tailwatch.tools.move;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QueryCopyTest {
    @TempDir
    Path folder;

    private final List<Runnable> stops = new ArrayList<>();
    private volatile Consumer<String> onRequest = _ -> {};

    @AfterEach
    void stop() {
        stops.forEach(Runnable::run);
    }

    /** A cluster with these replies, by path. Like release 0.2.0, it refuses the list of queries unless given one. */
    private TailwatchClient answering(Map<String, String> replies) throws IOException {
        return answering(replies, _ -> false);
    }

    /** It refuses a change whose body passes the test, as overtaken. */
    private TailwatchClient answering(Map<String, String> replies, Predicate<String> isOvertaken) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            if (!exchange.getRequestMethod().equals("GET")
                    && isOvertaken.test(new String(exchange.getRequestBody().readAllBytes(), UTF_8))) {
                exchange.sendResponseHeaders(412, -1);
                exchange.close();
                return;
            }
            String path = exchange.getRequestURI().getPath();
            onRequest.accept(path);
            byte[] body = replies.getOrDefault(path, "{}").getBytes(UTF_8);
            exchange.sendResponseHeaders(
                    replies.containsKey(path) ? 200 : path.equals("/v1/queries") ? 405 : 404, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        TailwatchClient client = new TailwatchClient(ClientOptions.of(
                List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))));
        stops.add(client::close);
        stops.add(() -> server.stop(0));
        return client;
    }

    private static String query(int id, String more) {
        return "{\"query\":%d,\"rider\":5,\"k\":3,\"feed\":\"app\",\"exclude\":[]%s}".formatted(id, more);
    }

    @Test
    void aRecordCountsOnlyForTheFoundingThatItNames() throws IOException {
        Path file = folder.resolve("move.json");
        Files.writeString(
                file,
                "{'format':1,'from':'old','on_both':[7],'seen_tick':9,'seen_version':657,'ready_tick':9}"
                        .replace('\'', '"'));
        MoveRecord.read(file, "old", "first").write(file);

        assertThat(MoveRecord.read(file, "old", "first").readyTick()).isEqualTo(9);
        assertThat(MoveRecord.read(file, "old", "second").readyTick()).isNull();
    }

    @Test
    void aQueryThatAClientIsChangingLeavesNoOtherForALaterPass() throws Exception {
        TailwatchClient old = answering(Map.of(
                "/v1/status",
                "{\"fixed_through\":9}",
                "/v1/queries",
                "{\"queries\":[%s,%s,%s]}".formatted(query(1, ""), query(2, ""), query(3, ""))));
        TailwatchClient next = answering(
                Map.of(
                        "/v1/queries/history",
                        "{\"history\":\"1-0\"}",
                        "/v1/queries/version",
                        "{\"version\":1}",
                        "/v1/queries",
                        "{\"queries\":[]}"),
                body -> body.contains("\"query\":2,"));

        QueryCopy.Pass pass = new QueryCopy(
                        new OldQueries(old, List.of(), List.of()), "old", next, folder.resolve("move.json"))
                .pass();

        assertThat(pass.changed()).isEqualTo(2);
        assertThat(pass.problem().orElseThrow()).startsWith("1 queries are not copied yet");
    }

    @Test
    void aQueryThatEndsBeforeTheCountHidesNoneThatCannotBeListed() throws Exception {
        // Query 1 stands until the count, which has only the unlisted one.
        Map<String, String> onOld = new ConcurrentHashMap<>(Map.of(
                "/v1/status",
                "{\"fixed_through\":9,\"headroom\":{\"queries\":1}}",
                "/v1/feeds/app/queries",
                "[" + query(1, "") + "]"));
        TailwatchClient next = answering(Map.of(
                "/v1/queries/history",
                "{\"history\":\"1-0\"}",
                "/v1/queries/version",
                "{\"version\":1}",
                "/v1/queries",
                "{\"queries\":[" + query(1, "") + "]}"));
        List<String> paths = new CopyOnWriteArrayList<>();
        onRequest = path -> {
            if (paths.contains("/v1/feeds/app/queries")) {
                onOld.put("/v1/feeds/app/queries", "[]");
            }
            paths.add(path);
        };

        QueryCopy.Pass pass = new QueryCopy(
                        new OldQueries(answering(onOld), List.of("app"), List.of()),
                        "old",
                        next,
                        folder.resolve("move.json"))
                .pass();

        assertThat(pass.problem()).get().asString().startsWith("the old cluster has 1 more queries");
    }

    @Test
    void aQueryWhoseStartAndThenEndAreOnTheirWayIsLeftToItsClient() throws Exception {
        String standing = "{\"queries\":[" + query(1, "") + "]}";
        String none = "{\"queries\":[]}";
        Map<String, String> onOld = new ConcurrentHashMap<>(Map.of(
                "/v1/status",
                "{\"fixed_through\":9}",
                "/v1/queries",
                standing,
                "/v1/queries/1",
                query(1, ",\"first_tick\":9,\"last_tick\":10")));
        Map<String, String> onNew = new ConcurrentHashMap<>(Map.of(
                "/v1/queries/history",
                "{\"history\":\"1-0\"}",
                "/v1/queries/version",
                "{\"version\":1}",
                "/v1/queries",
                none,
                "/v1/queries/1",
                query(1, ",\"first_tick\":9")));
        // A look ends with the old cluster's status.
        onRequest = path -> {
            if (path.equals("/v1/status")) {
                onOld.put("/v1/queries", none);
                onNew.put("/v1/queries", standing);
            }
        };

        QueryCopy.Pass pass = new QueryCopy(
                        new OldQueries(answering(onOld), List.of(), List.of()),
                        "old",
                        answering(onNew),
                        folder.resolve("move.json"))
                .pass();

        assertThat(pass.changed()).isZero();
    }

    @Test
    void aQueryOfTheNewClustersOwnDoesNotHideOneThatItLacks() throws Exception {
        String started = ",\"first_tick\":4";
        TailwatchClient old = answering(Map.of(
                "/v1/status",
                "{\"fixed_through\":9,\"headroom\":{\"queries\":2}}",
                "/v1/feeds/app/queries",
                "[" + query(1, started) + "]"));
        TailwatchClient next = answering(Map.of(
                "/v1/queries/history",
                "{\"history\":\"1-0\"}",
                "/v1/queries/version",
                "{\"version\":1}",
                "/v1/queries",
                "{\"queries\":[" + query(1, "") + "," + query(999, "") + "]}",
                "/v1/queries/999",
                query(999, started)));

        QueryCopy.Pass pass = new QueryCopy(
                        new OldQueries(old, List.of("app"), List.of()), "old", next, folder.resolve("move.json"))
                .pass();

        assertThat(pass.problem().orElseThrow()).contains("1 more queries than the new one");
        assertThat(pass.onlyOnNew()).containsExactly(999L);
    }
}
