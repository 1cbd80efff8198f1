package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Change;
import io.tailwatch.model.ChangeOutcome;
import io.tailwatch.model.ChangeReceipt;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.QueryNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three real servers whose small heaps are filled in every way that a client can, on the manual clock. */
@Timeout(900)
class FullHeapTest {
    private static final String HEAP = "-Xmx420m";
    private static final int SERVERS = 3;
    private static final int RIDERS = 1000;
    private static final int FEED_QUERIES = 100;

    private final Instant asOf = Instant.now();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"60, SAME_TICK, 100, 0", "500, TRAIL, 1, 16"})
    void allThatWasAdmittedIsServedAlsoAfterALossAndIsRestored(int window, Measure measure, int k, int excluded)
            throws Exception {
        Run.succeeding(folder, "graph generate --intersections 300 --out @/g");
        int queries;
        try (var cluster = new Cluster("old", "--clock", "manual", "--window", Integer.toString(window))) {
            cluster.send(0, RIDERS);
            List<Long> exclude = LongStream.range(0, excluded).boxed().toList();
            queries = cluster.fill(id -> {
                String rider = name(id % RIDERS);
                var query = new Query(
                        id, Names.number(rider), k, feedOf(id), exclude, Query.AT_ONCE, Query.FOREVER, measure);
                return Change.start(query.named(new QueryNames(null, rider, List.of())), asOf);
            });
            assertThat(cluster.fill(id -> Change.end(name(id), "ended", asOf))).isPositive();
            int fleet = RIDERS
                    + cluster.client.status().at("/headroom/room_for_vehicles").asInt() * 3 / 4;
            cluster.send(0, fleet);
            cluster.client.closeTick(0);
            assertThat(cluster.exactResults(0, queries)).isEqualTo(queries);

            cluster.servers.getLast().destroyForcibly();
            cluster.send(1, fleet);
            cluster.client.closeTick(1);
            assertThat(cluster.exactResults(1, queries)).isEqualTo(queries);
            assertThat(cluster.servers.subList(0, SERVERS - 1)).allMatch(ProcessHandle::isAlive);
            Run.succeeding(folder, "backup --cluster @/old --out @/backup");
        }

        try (var restored = new Cluster("new", "--restore", "backup")) {
            assertThat(restored.client
                            .request("GET", "/v1/queries/" + (queries - 1), null)
                            .path("k")
                            .asInt())
                    .isEqualTo(k);
        }
    }

    /** The longest there is, and twice as long again in JSON. */
    private static String name(int number) {
        return "%08d".formatted(number) + "中".repeat(Names.MAX_CHARS - 8);
    }

    private static String feedOf(int query) {
        return "feed-" + query / FEED_QUERIES;
    }

    /** The {@code cluster} command, as a process of its own, since only its environment can set the servers' heaps. */
    private final class Cluster implements AutoCloseable {
        final List<ProcessHandle> servers = new ArrayList<>();
        final TailwatchClient client;

        private final Process launcher;
        private final URI first;

        Cluster(String data, String... options) throws IOException, InterruptedException {
            List<String> command = new ArrayList<>(List.of(
                    ProcessHandle.current().info().command().orElseThrow(),
                    "--add-modules=jdk.incubator.vector",
                    "-cp",
                    System.getProperty("java.class.path"),
                    Main.class.getName()));
            command.addAll(List.of("cluster", "--graph", "g", "--data", data, "--servers", Integer.toString(SERVERS)));
            command.addAll(List.of("--port", Integer.toString(Ports.freeRun(SERVERS, 0, 0))));
            command.addAll(List.of(options));
            Path log = folder.resolve(data + ".log");
            var builder = new ProcessBuilder(command)
                    .directory(folder.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile());
            builder.environment().put("TAILWATCH_JAVA_OPTS", HEAP);
            launcher = builder.start();
            Path listing = folder.resolve(data + "/cluster.json");
            while (!Files.exists(listing) && launcher.isAlive()) {
                Thread.sleep(100);
            }
            assertThat(listing).as(Files.readString(log)).exists();
            JsonNode listed = Json.MAPPER.readTree(listing.toFile()).path("servers");
            listed.forEach(server ->
                    servers.add(ProcessHandle.of(server.path("pid").asLong()).orElseThrow()));
            first = URI.create(listed.path(0).path("url").asText());
            client = new TailwatchClient(Credentials.clientOptions(new ClusterFolder(folder.resolve(data))));
        }

        void send(long tick, int vehicles) {
            var batch = new PositionBatch.Builder(tick);
            IntStream.range(0, vehicles).forEach(i -> batch.add(name(i), i % 300, 0));
            assertThat(client.send(batch.build()).join().count(Outcome.ACCEPTED))
                    .isEqualTo(vehicles);
        }

        /** Until one is refused for want of memory. Says how many came before it. */
        int fill(IntFunction<Change> change) throws InterruptedException {
            for (int from = 0; ; from += FEED_QUERIES * 5) {
                List<ChangeOutcome> outcomes =
                        client
                                .applyChanges(IntStream.range(from, from + FEED_QUERIES * 5)
                                        .mapToObj(change)
                                        .toList())
                                .stream()
                                .map(ChangeReceipt::outcome)
                                .toList();
                assertThat(outcomes).isSubsetOf(ChangeOutcome.APPLIED, ChangeOutcome.FULL);
                if (outcomes.contains(ChangeOutcome.FULL)) {
                    return from + outcomes.indexOf(ChangeOutcome.FULL);
                }
            }
        }

        /** Of the first so many queries. All feeds are read at once, as JSON, from one server. */
        long exactResults(long tick, int queries) throws Exception {
            List<Callable<Long>> readers = IntStream.iterate(0, id -> id < queries, id -> id + FEED_QUERIES)
                    .<Callable<Long>>mapToObj(id -> () -> eventOf(feedOf(id), tick)
                            .path("results")
                            .valueStream()
                            .filter(result -> result.path("query").asInt() < queries)
                            .filter(result -> result.path("status").asText().equals("exact"))
                            .count())
                    .toList();
            long exact = 0;
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                for (Future<Long> count : threads.invokeAll(readers)) {
                    exact += count.get();
                }
            }
            return exact;
        }

        /** A server may end a stream, or refuse it for now, so this resumes as a subscriber does. */
        private JsonNode eventOf(String feed, long tick) throws InterruptedException {
            while (true) {
                assertThat(servers.getFirst().isAlive())
                        .as("the server is alive")
                        .isTrue();
                String path = "/v1/feeds/%s/results?from=%d".formatted(feed, tick);
                try (var lines = new BufferedReader(
                        new InputStreamReader(client.open(first, path, "text/event-stream"), UTF_8))) {
                    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                        if (line.startsWith("data: ")) {
                            return Json.MAPPER.readTree(line.substring("data: ".length()));
                        }
                    }
                } catch (IOException brokenOff) {
                    Thread.sleep(200);
                }
            }
        }

        @Override
        public void close() {
            client.close();
            launcher.destroyForcibly().onExit().join();
            servers.forEach(ProcessHandle::destroyForcibly);
            servers.forEach(server -> server.onExit().join());
        }
    }
}
