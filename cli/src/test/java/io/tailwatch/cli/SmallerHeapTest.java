package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Folders;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.PlannedLoad;
import io.tailwatch.tools.ServerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real server process that is restarted with less heap than its saved positions or queries take. */
@Timeout(300)
class SmallerHeapTest {
    private static final String SMALL_HEAP = "-Xmx96m";
    private static final String LARGE_HEAP = "-Xmx6g";
    private static final int VEHICLES = 1_000_000;
    private static final int OPEN_TICKS = 6;
    private static final int BATCH = 50_000;
    private static final int QUERIES = 150_000;

    @TempDir
    Path folder;

    @Test
    void aServerWhoseLogDoesNotFitItsHeapStaysUpAndSaysSo() throws Exception {
        try (LocalCluster cluster = startOneServer();
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            ServerProcess server = cluster.servers().getFirst();
            // With an empty log the small heap is enough.
            restart(server, SMALL_HEAP);
            cluster.awaitReady();
            restart(server, LARGE_HEAP);
            cluster.awaitReady();
            sendOpenTicks(client, 0, Outcome.ACCEPTED);

            restart(server, SMALL_HEAP);
            try {
                while (server.isAlive() && !namesLackOfMemory(client, server)) {
                    Thread.sleep(100);
                }
                boolean ended = server.process().waitFor(10, TimeUnit.SECONDS);
                String log = Files.readString(server.log());
                require(!ended || log.contains("OutOfMemoryError"), "the server ended for another reason:\n" + log);

                assertThat(ended).as("the server ended:%n%s", log).isFalse();
                assertThat(namesLackOfMemory(client, server)).isTrue();

                restart(server, LARGE_HEAP);
                cluster.awaitReady();
                assertThat(client.status(server.url()).path("problems").toString())
                        .doesNotContain("lost", "heap");
                sendOpenTicks(client, 1, Outcome.CONFLICT);
            } finally {
                // A cluster keeps the folder of a server that has crashed.
                if (!server.isAlive()) {
                    Folders.delete(cluster.folder().path());
                }
            }
        }
    }

    @Test
    void aServerWhoseQueriesDoNotFitItsHeapStopsWithTheCauseAndKeepsThem() throws Exception {
        try (LocalCluster cluster = startOneServer();
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            ServerProcess server = cluster.servers().getFirst();
            restart(server, LARGE_HEAP);
            cluster.awaitReady();
            List<Long> excluded =
                    LongStream.range(0, Query.MAX_EXCLUDED).boxed().toList();
            client.addQueries(LongStream.range(0, QUERIES)
                    .mapToObj(id -> new Query(id, id, 1, "feed", excluded, Query.AT_ONCE, Query.FOREVER))
                    .toList());

            restart(server, SMALL_HEAP);
            int exitCode = server.process().waitFor();
            String log = Files.readString(server.log());
            restart(server, LARGE_HEAP);
            cluster.awaitReady();

            assertThat(log).contains("queries need more memory", "-Xmx").doesNotContain("OutOfMemoryError", "a bug");
            assertThat(exitCode).isEqualTo(Main.BAD_INPUT);
            assertThat(client.request("GET", "/v1/queries/" + (QUERIES - 1), null)
                            .path("rider")
                            .asInt())
                    .isEqualTo(QUERIES - 1);
            // The status follows the replay of the log with a lag.
            while (client.status(server.url()).at("/headroom/queries").asInt() < QUERIES) {
                Thread.sleep(100);
            }
            var status = client.status(server.url());
            assertThat(status.at("/headroom/queries").asInt()).isEqualTo(QUERIES);
            assertThat(status.path("problems").toString()).doesNotContain("lost", "heap");
        }
    }

    private LocalCluster startOneServer() throws Exception {
        Run generated = Run.of(folder, "graph generate --intersections 100 --out @/g");
        require(generated.exitCode() == 0, generated.err());
        var settings = new ClusterSettings(1, null, "manual", 1, 4, null, null, null, null);
        return LocalCluster.startTemporary(folder.resolve("g"), settings, 1, PlannedLoad.LIGHT);
    }

    /** The JVM reads this variable after its command line, so it overrides the heap given there. */
    private static void restart(ServerProcess server, String heap) throws IOException {
        server.kill();
        String thisProcess = Long.toString(ProcessHandle.current().pid());
        server.start(Map.of("_JAVA_OPTIONS", heap, ServerProcess.ENDS_WITH, thisProcess));
    }

    private static void sendOpenTicks(TailwatchClient client, int offsetDm, Outcome expected) {
        int[] offsets = new int[BATCH];
        Arrays.fill(offsets, offsetDm);
        for (int tick = 0; tick < OPEN_TICKS; tick++) {
            for (int first = 0; first < VEHICLES; first += BATCH) {
                long[] vehicles = LongStream.range(first, first + BATCH).toArray();
                int count = client.send(new PositionBatch(tick, vehicles, new int[BATCH], offsets))
                        .join()
                        .count(expected);
                require(count == BATCH, "only %d of a batch of tick %d were %s".formatted(count, tick, expected));
            }
        }
    }

    private static boolean namesLackOfMemory(TailwatchClient client, ServerProcess server) throws InterruptedException {
        try {
            String problems = client.status(server.url()).path("problems").toString();
            return problems.contains("memory") || problems.contains("heap");
        } catch (ClientException notAnswering) {
            return false;
        }
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalStateException(otherwise);
        }
    }
}
