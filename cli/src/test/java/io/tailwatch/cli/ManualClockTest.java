package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.PlannedLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real server process whose ticks a client closes. */
@Timeout(300)
class ManualClockTest {
    private static final long UNIX_TICK = 1_800_000_000;

    @TempDir
    Path folder;

    @Test
    void theServersOfAReplayThatIsKilledEndToo() throws Exception {
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        Files.writeString(folder.resolve("p.csv"), "tick,vehicle,edge,offset_m\n0,1,0,0\n");
        Files.writeString(folder.resolve("q.csv"), "query,rider,k,from_tick,until_tick\n1,1,5,0,100000000\n");
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "--add-modules=jdk.incubator.vector",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(
                List.of("replay --graph g --positions p.csv --queries q.csv --servers 1 --out o".split(" ", -1)));
        Process replay = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        List<ProcessHandle> servers = List.of();
        try {
            while (servers.isEmpty() && replay.isAlive()) {
                Thread.sleep(20);
                servers = replay.children()
                        .filter(child -> child.info().command().orElse("").endsWith("java"))
                        .toList();
            }
            replay.destroyForcibly().waitFor();

            assertThat(servers.getFirst().onExit()).succeedsWithin(Duration.ofSeconds(60));
            assertThat(folder.resolve("o")).doesNotExist();
        } finally {
            replay.destroyForcibly();
            servers.forEach(ProcessHandle::destroyForcibly);
        }
    }

    @Test
    void aQueryBeginsAtTheTicksOfMostPositions() throws Exception {
        Run.succeeding(folder, "graph generate --intersections 100 --out @/g");
        var settings = new ClusterSettings(1, null, "manual", 1, 4, null, null, null, null);
        try (LocalCluster cluster = LocalCluster.startTemporary(folder.resolve("g"), settings, 1, PlannedLoad.LIGHT);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            client.send(new PositionBatch(UNIX_TICK + 100_000_000, new long[] {9}, new int[1], new int[1]))
                    .join();
            client.send(new PositionBatch(UNIX_TICK, new long[] {1, 2}, new int[2], new int[2]))
                    .join();
            client.send(new PositionBatch(0, new long[] {8}, new int[1], new int[1]))
                    .join();

            assertThat(client.addQuery(Query.of(7, 1, 10)).firstTick()).isEqualTo(StandingQuery.UNSETTLED);
            client.closeTick(UNIX_TICK + 1);
            assertThat(client.addQuery(Query.of(7, 1, 10)).firstTick()).isEqualTo(UNIX_TICK);
        }
    }

    @Test
    void reportsTheLookupsOfARegionThatWasRebuiltAfterAGap() throws IOException {
        Run.succeeding(folder, "graph generate --intersections 100 --seed 3 --out @/g");
        Files.writeString(
                folder.resolve("p.csv"), "tick,vehicle,edge,offset_m\n50,1,0,0\n50,2,9,0\n450,1,0,0\n450,2,9,0\n");
        Files.writeString(folder.resolve("q.csv"), "query,rider,k,from_tick,until_tick\n1,1,5,50,50\n2,1,5,450,450\n");

        Run.succeeding(
                folder,
                "replay --graph @/g --positions @/p.csv --queries @/q.csv --servers 1 --window 4 --out @/o --report @/r");

        JsonNode ticks = Json.MAPPER.readTree(folder.resolve("r").toFile()).path("ticks");
        assertThat(ticks)
                .hasSize(2)
                .allSatisfy(tick -> assertThat(tick.path("lookups").asLong()).isPositive());
    }

    @Test
    void refusesAnotherGraphBeforeIndexingIt() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 100 --seed 3 --out @/g");
        Run.succeeding(folder, "graph generate --intersections 100 --seed 4 --out @/other");
        var settings = new ClusterSettings(1, null, "manual", 1, 4, null, null, null, null);
        LocalCluster.start(folder.resolve("g"), folder.resolve("run"), settings, 1)
                .close();

        for (String command : List.of(
                "cluster --graph @/other --data @/run",
                "server --graph @/other --config @/run/config.json --id 0 --data @/run/server-0")) {
            Run refused = Run.of(folder, command);
            assertThat(refused.exitCode()).isEqualTo(Main.BAD_INPUT);
            assertThat(refused.err()).contains("another road graph");
        }
        assertThat(folder.resolve("other/index")).doesNotExist();
    }

    @Test
    void anOpenEndedQueryCrossesSilencesOfAnyLength() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 100 --seed 3 --out @/g");
        var settings = new ClusterSettings(3, null, "manual", 3, 4, null, null, null, null);
        List<Long> reported = List.of(0L, 150L, 151L, 300L, UNIX_TICK);
        BlockingQueue<Result> early = new LinkedBlockingQueue<>();
        BlockingQueue<Result> late = new LinkedBlockingQueue<>();
        try (LocalCluster cluster = LocalCluster.startTemporary(folder.resolve("g"), settings, 1, PlannedLoad.LIGHT);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            client.addQuery(Query.of(7, 1, 10));
            for (long tick : reported) {
                var batch = new PositionBatch.Builder(tick);
                batch.add(1, 0, 0);
                batch.add(2, 0, 5);
                client.send(batch.build()).join();
            }
            client.subscribeToFeed(Query.DEFAULT_FEED, 0, 400, (event, _) -> early.addAll(event.results()));
            client.closeTick(UNIX_TICK + 10);
            client.subscribeToQuery(7, UNIX_TICK - 10, (event, _) -> late.addAll(event.results()));

            for (long tick : LongStream.concat(
                            LongStream.rangeClosed(0, 400), LongStream.rangeClosed(UNIX_TICK - 10, UNIX_TICK + 10))
                    .toArray()) {
                Result result = (tick <= 400 ? early : late).take();
                boolean live = reported.stream().anyMatch(at -> at <= tick && tick < at + 4);
                assertThat(result.tick()).isEqualTo(tick);
                assertThat(result.status()).as("tick %d", tick).isEqualTo(live ? Status.EXACT : Status.NO_PATH);
                assertThat(result.scoresDm()).isEqualTo(live ? new long[] {20} : new long[0]);
            }
        }
    }

    @Test
    void startsAtAUnixTimeAfterAQueryThatNamedNoTick() throws IOException, InterruptedException {
        Run.succeeding(folder, "graph generate --intersections 100 --seed 3 --out @/g");
        var settings = new ClusterSettings(1, null, "manual", 1, 4, null, null, null, null);
        Path data = folder.resolve("data");
        BlockingQueue<FeedEvent> events = new LinkedBlockingQueue<>();
        try (LocalCluster cluster = LocalCluster.start(folder.resolve("g"), data, settings, 1);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            client.addQuery(Query.of(7, 1, 10));
            var batch = new PositionBatch.Builder(UNIX_TICK);
            batch.add(1, 0, 0);
            batch.add(2, 0, 5);
            client.send(batch.build()).join();
            client.closeTick(UNIX_TICK);
            client.subscribeToQuery(7, UNIX_TICK, (event, _) -> events.add(event));

            assertThat(events.take().results().getFirst().scoresDm()).containsExactly(20);
            assertThat(data.resolve("cluster.json")).exists();
        }
        assertThat(data.resolve("cluster.json")).doesNotExist();
        assertThat(Files.readString(data.resolve("server-0.log"))).doesNotContain("ERROR");
    }
}
