package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Archiver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On the manual clock, with servers in this JVM. */
@Timeout(120)
class ArchiveCommandTest {
    @TempDir
    Path folder;

    private final List<AutoCloseable> started = new ArrayList<>();
    private RoadGraph graph;

    @BeforeEach
    void makeGraph() {
        graph = CityGenerator.generate(300, 1);
        GraphFolder.write(graph, folder.resolve("g"));
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable part : started.reversed()) {
            part.close();
        }
    }

    private ClientOptions startCluster(String name, int shards) throws IOException {
        Run.succeeding(
                folder,
                "init --hosts 127.0.0.1:%d --clock manual --window 4 --shards %d --out @/%s"
                        .formatted(Ports.freeRun(2, 0, 0), shards, name));
        ClusterFolder cluster = new ClusterFolder(folder.resolve(name));
        started.add(Server.start(new ServerOptions(
                cluster.configFile(), 0, folder.resolve("g"), folder.resolve(name + "-data"), 1, null)));
        return Credentials.clientOptions(cluster);
    }

    private TailwatchClient connect(ClientOptions options) {
        TailwatchClient client = new TailwatchClient(options);
        started.add(client);
        return client;
    }

    private void play(TailwatchClient client, long tick) throws InterruptedException {
        SplittableRandom random = new SplittableRandom(tick);
        PositionBatch.Builder batch = new PositionBatch.Builder(tick);
        for (int vehicle = 0; vehicle < 20; vehicle++) {
            if (random.nextInt(3) > 0) {
                batch.add(vehicle, graph.edgeId(random.nextInt(graph.edgeCount())), 0);
            }
        }
        assertThat(client.send(batch.build()).join().count(Outcome.ACCEPTED)).isEqualTo(batch.size());
        client.closeTick(tick);
    }

    @Test
    void anArchiveReportsWhatItMissedAndGivesABriefQuerysResultsAgain() throws Exception {
        ClientOptions options = startCluster("a", 2);
        TailwatchClient client = connect(options);
        List<String> got = new ArrayList<>();
        client.addQuery(new Query(8, 4, 3, "long", List.of(), 0, Query.FOREVER));
        for (long tick = 0; tick < 20; tick++) {
            if (tick == 10) {
                client.addQuery(new Query(7, 5, 3, "brief", List.of(6L), Query.AT_ONCE, Query.FOREVER));
            } else if (tick == 15) {
                client.endQuery(7);
            }
            play(client, tick);
        }
        client.subscribeToQuery(
                        7,
                        10,
                        (event, _) -> got.add(new String(
                                ResultJson.writeResult(event.results().getFirst()), UTF_8)))
                .done()
                .join();

        archiveThrough(options, 19);
        Run.succeeding(folder, "incident --archive @/archive --graph @/g --query 7 --from 0 --until 19 --out @/case");
        assertThat(Files.readAllLines(folder.resolve("case/results.jsonl")))
                .hasSize(5)
                .isEqualTo(got);

        long tick = 1000;
        do {
            play(client, tick++);
        } while (isInLog(client, 20));
        assertThat(archiveThrough(options, tick - 1)).anyMatch(line -> line.startsWith("Missed ticks 20 to"));
    }

    private static boolean isInLog(TailwatchClient client, long tick) throws InterruptedException {
        try (PositionExport export = client.export(tick, tick)) {
            return export.next().tick() == tick;
        } catch (ClientException gone) {
            return false;
        }
    }

    /** Runs an archive until it has that tick, and returns what it said. */
    private List<String> archiveThrough(ClientOptions options, long tick) throws IOException, InterruptedException {
        List<String> said = new CopyOnWriteArrayList<>();
        Archive archive = new Archive(Files.createDirectories(folder.resolve("archive")));
        FutureTask<Void> run = new FutureTask<>(() -> {
            new Archiver(() -> List.of(options), archive, Duration.ofHours(1), said::add).run();
            return null;
        });
        Thread thread = Thread.startVirtualThread(run);
        String incident = "incident --archive @/archive --graph @/g --query %d --from %d --until %d --out @/case";
        while (said.isEmpty()
                || Run.of(folder, incident.formatted(8, tick, tick)).exitCode() != 0) {
            assertThat(run).isNotDone();
            Thread.sleep(20);
        }
        thread.interrupt();
        thread.join();
        return said;
    }
}
