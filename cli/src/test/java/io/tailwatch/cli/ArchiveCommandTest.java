package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Archiver;
import java.io.IOException;
import java.net.URI;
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
import picocli.CommandLine;

/** With servers in this JVM. */
@Timeout(240)
class ArchiveCommandTest {
    private static final long HOLE = 17;
    private static final String INCIDENT = "incident --archive @/archive --graph @/g --out @/case ";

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

    private Server start(String name, String graphName, String options) {
        Run.succeeding(
                folder, "init --hosts 127.0.0.1:%d --out @/%s %s".formatted(Ports.freeRun(2, 0, 0), name, options));
        Path config = new ClusterFolder(folder.resolve(name)).configFile();
        Server server = Server.start(
                new ServerOptions(config, 0, folder.resolve(graphName), folder.resolve(name + "-data"), 1, null));
        started.add(server);
        return server;
    }

    private ClientOptions optionsOf(String name) throws IOException {
        return Credentials.clientOptions(new ClusterFolder(folder.resolve(name)));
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
            if (tick == HOLE ? vehicle == 0 : random.nextInt(3) > 0) {
                batch.add(vehicle, graph.edgeId(random.nextInt(graph.edgeCount())), 0);
            }
        }
        assertThat(client.send(batch.build()).join().count(Outcome.ACCEPTED)).isEqualTo(batch.size());
        client.closeTick(tick);
    }

    /** The folder "operator" is a copy of the server's, in which the token has been rotated. */
    private void rotateWithoutTellingTheServer() throws IOException {
        start("a", "g", "--clock manual --window 4 --shards 2");
        Path copy = Files.createDirectory(folder.resolve("operator"));
        for (String name : List.of("config.json", "ca.pem", "tokens.json")) {
            Files.copy(folder.resolve("a").resolve(name), copy.resolve(name));
        }
        var _ = Run.of(folder, "token rotate --cluster @/operator --name all");
        assertThat(Credentials.secretWith(new ClusterFolder(copy)))
                .isNotEqualTo(optionsOf("a").token());
    }

    @Test
    void anArchiveKeepsToTheOldSecretUntilTheServersHaveARotatedOne() throws Exception {
        rotateWithoutTellingTheServer();
        TailwatchClient client = connect(optionsOf("a"));
        client.addQuery(new Query(8, 4, 3, "long", List.of(), 0, Query.FOREVER));
        for (long tick = 0; tick < 10; tick++) {
            play(client, tick);
        }
        ConnectOptions named = CommandLine.populateCommand(
                new ConnectOptions(), "--cluster", folder.resolve("operator").toString());
        var archiver = new Archiver(
                named.eachClusterAndSecret(Right.EXPORT), new Archive(folder.resolve("archive")), null, _ -> {});
        FutureTask<Void> run = new FutureTask<>(() -> {
            archiver.run();
            return null;
        });
        Thread thread = Thread.startVirtualThread(run);
        started.add(() -> {
            thread.interrupt();
            thread.join();
        });

        awaitIncident(run, "--query 8 --from 0 --until 8");
    }

    @Test
    void commandsWorkBeforeTheServersHaveARotatedSecret() throws IOException {
        rotateWithoutTellingTheServer();

        Run backup = Run.of(folder, "backup --cluster @/operator --out @/saved");

        assertThat(backup.exitCode()).as(backup.toString()).isZero();
        assertThat(Run.succeeding(folder, "status --cluster @/operator")).contains("As server 0 sees it");
    }

    @Test
    void anIncidentGivesTheNamesThatTheSubscriberGotAsText() throws Exception {
        start("a", "g", "--clock manual --window 4 --shards 2");
        ClientOptions options = optionsOf("a");
        TailwatchClient client = connect(options);
        String follower = "\"KX-52\"\u001b[2J\n<b>";
        client.addQuery(Query.of(8, 4, 1));
        List<String> got = new ArrayList<>();
        for (long tick = 0; tick < 10; tick++) {
            var batch = new PositionBatch.Builder(tick);
            batch.add("phone-1", graph.edgeId(0), 0);
            batch.add(follower, graph.edgeId(0), 1);
            batch.add("4", graph.edgeId(9), 0);
            assertThat(client.send(batch.build()).join().count(Outcome.ACCEPTED))
                    .isEqualTo(3);
            if (tick == 2) {
                client.addQuery(Query.of("trip/7", "phone-1", 2));
            }
            client.closeTick(tick);
        }
        client.subscribeToQuery(
                        io.tailwatch.model.Names.number("trip/7"),
                        2,
                        9,
                        (event, _) -> got.add(new String(
                                ResultJson.writeResult(event.results().getFirst()), UTF_8)))
                .done()
                .join();
        archiveThrough(options, 9);

        assertThat(Run.succeeding(folder, INCIDENT + "--query trip/7 --from 0 --until 9"))
                .contains("query trip/7, rider phone-1", "\"KX-52\"<U+001B>[2J<U+000A><b>");
        assertThat(Files.readAllLines(folder.resolve("case/results.jsonl")))
                .isEqualTo(got)
                .hasSize(8)
                .allMatch(line -> line.contains("vehicle_name"));
        Run.succeeding(folder, INCIDENT + "--rider phone-1 --from 0 --until 9");
        assertThat(Json.MAPPER
                        .readTree(folder.resolve("case/paths.geojson").toFile())
                        .findValuesAsText("vehicle_name"))
                .containsExactly("phone-1", follower);
    }

    @Test
    void anArchiveReportsWhatItMissedAndGivesABriefQuerysResultsAgain() throws Exception {
        start("a", "g", "--clock manual --window 4 --shards 2");
        ClientOptions options = optionsOf("a");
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
        assertThat(Run.succeeding(folder, INCIDENT + "--rider 6 --k 2 --from 0 --until 19"))
                .contains("rider 6, ticks 0 to 19", "ticks listed", "tick 17: as few as 1 of about 1");
        assertThat(Files.readAllLines(folder.resolve("case/results.jsonl")))
                .hasSize(20)
                .allMatch(line -> line.split("score_m", -1).length == 3);
        assertThat(Run.succeeding(folder, INCIDENT + "--rider 6 --measure trail --from 0 --until 19"))
                .contains("No vehicle was listed");
        assertThat(Run.succeeding(folder, INCIDENT + "--rider 999999 --from 0 --until 19"))
                .contains("has no position", "no all-clear");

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

    @Test
    void anIncidentSpansASwitchToAnotherMapAndTheArchiveGoesOnAfterARestore() throws Exception {
        GraphFolder.write(SwitchLoad.rebuilt(graph), folder.resolve("g2"));
        start("old", "g", "--tick-ms 200 --window 4 --shards 2");
        Server standby = start("new", "g2", "--standby-of @/old --window 6 --shards 3");
        ClientOptions old = optionsOf("old");
        List<URI> both =
                List.of(old.servers().getFirst(), optionsOf("new").servers().getFirst());
        var load = new SwitchLoad(connect(old.withServers(both)), new Traffic(graph, Scenario.STEADY, 200, 1, 1), 200);
        long first = load.await(SwitchLoad::isComputed).tick();
        List<String> said = new CopyOnWriteArrayList<>();
        List<ClientOptions> given = new CopyOnWriteArrayList<>(List.of(old));
        FutureTask<Void> archive = startArchive(given, said);

        long switched =
                Long.parseLong(Run.succeeding(folder, "switch --to @/new").replaceAll("\\D", ""));
        long last = load.await(event -> event.tick() > switched && SwitchLoad.isComputed(event))
                .tick();
        awaitIncident(archive, "--graph @/g2 --query 0 --from %d --until %d".formatted(first, last));

        List<String> lines = Files.readAllLines(folder.resolve("case/results.jsonl"));
        assertThat(lines).hasSize((int) (last - first + 1));
        for (FeedEvent event : load.events) {
            if (event.tick() >= first && event.tick() <= last && SwitchLoad.isComputed(event)) {
                assertThat(matchesIn(lines.get((int) (event.tick() - first)).getBytes(UTF_8)))
                        .isEqualTo(
                                matchesIn(ResultJson.writeResult(event.results().getFirst())));
            }
        }

        load.stop();
        Run.succeeding(folder, "backup --cluster @/new --out @/backup");
        standby.close();
        start("restored", "g2", "--restore @/backup");
        given.add(optionsOf("restored"));
        while (said.stream().noneMatch(line -> line.contains("history-3"))) {
            Thread.sleep(20);
        }
        long whole = System.currentTimeMillis() / 200 + 2 * 6;
        awaitIncident(archive, "--graph @/g2 --query 0 --from %d --until %d".formatted(whole, whole));
        Run across = Run.of(folder, INCIDENT + "--graph @/g2 --query 0 --from %d --until %d".formatted(last, whole));
        assertThat(across.err()).contains("is missing ticks");
    }

    private static JsonNode matchesIn(byte[] result) {
        return Json.read(result, JsonNode.class).get("matches");
    }

    private FutureTask<Void> startArchive(List<ClientOptions> clusters, List<String> said) {
        FutureTask<Void> run = new FutureTask<>(() -> {
            new Archiver(
                            List.of(clusters::getFirst, clusters::getLast),
                            new Archive(folder.resolve("archive")),
                            Duration.ofHours(1),
                            said::add)
                    .run();
            return null;
        });
        Thread thread = Thread.startVirtualThread(run);
        started.add(() -> {
            thread.interrupt();
            thread.join();
        });
        return run;
    }

    private void awaitIncident(FutureTask<Void> archive, String options) {
        for (Run run = Run.of(folder, INCIDENT + options);
                run.exitCode() != 0;
                run = Run.of(folder, INCIDENT + options)) {
            assertThat(archive).as(run.err()).isNotDone();
            try {
                Thread.sleep(100);
            } catch (InterruptedException timedOut) {
                throw new AssertionError(run.err(), timedOut);
            }
        }
    }

    /** Runs an archive until it has that tick, and returns what it said. */
    private List<String> archiveThrough(ClientOptions options, long tick) throws Exception {
        List<String> said = new CopyOnWriteArrayList<>();
        awaitIncident(startArchive(List.of(options), said), "--query 8 --from %d --until %d".formatted(tick, tick));
        started.removeLast().close();
        return said;
    }
}
