package io.tailwatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import io.tailwatch.tools.archive.ArchiveFolder;
import io.tailwatch.tools.archive.Archiver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On the manual clock, with servers in this JVM. */
@Timeout(120)
class MoveAndArchiveTest {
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
        return startCluster(name, shards, 4);
    }

    private ClientOptions startCluster(String name, int shards, int window) throws IOException {
        Run.succeeding(
                folder,
                "init --hosts 127.0.0.1:%d --clock manual --window %d --shards %d --out @/%s"
                        .formatted(Ports.freeRun(2, 0, 0), window, shards, name));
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
    void moveMakesTheQueriesAlikeAndAStreamGoesOnAtTheNewCluster() throws Exception {
        TailwatchClient client = connect(startCluster("a", 1));
        ClientOptions next = startCluster("b", 2);
        TailwatchClient newOnly = connect(next);
        Query later = new Query(3, 5, 2, "later", List.of(9L), 1_000_000, 1_000_005);
        newOnly.closeTick(0);
        newOnly.addQueries(List.of(Query.of(2, 8, 3), Query.of(4, 5, 3), Query.of(5, 5, 3)));
        client.closeTick(1);
        client.addQueries(List.of(Query.of(1, 5, 3), Query.of(2, 6, 3), later, Query.of(4, 5, 3)));
        client.endQuery(4);
        BlockingQueue<Long> ticks = new LinkedBlockingQueue<>();
        client.subscribeToQuery(1, 2, (event, _) -> ticks.add(event.tick()));

        client.beginMove(next);
        CompletableFuture<Run> move = CompletableFuture.supplyAsync(
                () -> Run.of(folder, "move --from @/a --to @/b --graph @/g"), Thread::startVirtualThread);
        long tick = 2;
        for (; !move.isDone(); tick++) {
            play(client, tick);
            assertThat(ticks.take()).isEqualTo(tick);
            // The commands read ticks from the log, which must not run away from them.
            Thread.sleep(50);
        }
        client.finishMove();
        play(client, tick);

        assertThat(ticks.take()).isEqualTo(tick);
        assertThat(move.get().out()).contains("100.00% of the matches shared", "Ready");
        assertThat(newOnly.request("GET", "/v1/queries", null).get("queries"))
                .map(query -> query.get("query") + " of " + query.get("rider"))
                .containsExactly("1 of 5", "2 of 6", "3 of 5", "5 of 5");
    }

    /** Plays ticks on both clusters until the move has ended. */
    private Run moveWhilePlaying(TailwatchClient both, Callable<?> beforeEachTick) throws Exception {
        CompletableFuture<Run> move = CompletableFuture.supplyAsync(
                () -> Run.of(folder, "move --from @/a --to @/b"), Thread::startVirtualThread);
        while (!move.isDone()) {
            beforeEachTick.call();
            play(both, both.status().path("fixed_through").asLong() + 1);
            Thread.sleep(50);
        }
        return move.get();
    }

    @Test
    void moveIsNotReadyOnceItHasSeenAChangeOfTheOldClusterAloneAndNeverUndoesAnEnd() throws Exception {
        ClientOptions old = startCluster("a", 1);
        ClientOptions next = startCluster("b", 1, 8);
        TailwatchClient oldOnly = connect(old);
        TailwatchClient newOnly = connect(next);
        TailwatchClient both = connect(old);
        both.beginMove(next);
        play(both, 0);
        oldOnly.addQuery(Query.of(1, 5, 19));

        Run first = moveWhilePlaying(
                both, () -> Files.exists(folder.resolve("b/move.json")) ? oldOnly.addQuery(Query.of(2, 6, 19)) : null);
        assertThat(first.out()).contains("Not ready: a client still changes queries only on the old cluster");

        newOnly.endQuery(2);
        assertThat(moveWhilePlaying(both, () -> null).out()).contains("were not copied: 2.", "Not ready");
        assertThat(newOnly.request("GET", "/v1/queries", null).findValuesAsText("query"))
                .containsExactly("1");
    }

    @Test
    void anArchiveReportsWhatItMissedAndGivesABriefQuerysResultsAgain() throws Exception {
        ClientOptions options = startCluster("a", 2);
        TailwatchClient client = connect(options);
        List<String> got = new ArrayList<>();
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
        ArchiveFolder archive = new ArchiveFolder(Files.createDirectories(folder.resolve("archive")));
        FutureTask<Void> run = new FutureTask<>(() -> {
            new Archiver(() -> new TailwatchClient(options), archive, Duration.ofHours(1), said::add).run();
            return null;
        });
        Thread thread = Thread.startVirtualThread(run);
        while (said.isEmpty() || archive.lastTick().orElse(-1) < tick) {
            assertThat(run).isNotDone();
            Thread.sleep(20);
        }
        thread.interrupt();
        thread.join();
        return said;
    }

    @Test
    void subscriptionsMoveOnlyOnceMoveHasMadeGoodWhatTheNewClusterMissed() throws Exception {
        TailwatchClient client = connect(startCluster("a", 1));
        ClientOptions next = startCluster("b", 1);
        TailwatchClient newOnly = connect(next);
        Query inFeed = new Query(3, 5, 2, "f", List.of(9L), Query.AT_ONCE, Query.FOREVER);
        for (TailwatchClient each : List.of(client, newOnly)) {
            each.addQueries(List.of(Query.of(1, 5, 3), Query.of(2, 5, 3), inFeed));
        }
        Path trusted = Files.copy(folder.resolve("a/ca.pem"), folder.resolve("trusted.pem"));

        play(newOnly, 0);
        play(client, 0);
        client.beginMove(next.withCredentials(trusted, next.token()));
        for (String feed : List.of(Query.DEFAULT_FEED, "f")) {
            client.subscribeToFeed(feed, 1, Query.FOREVER, (_, _) -> {});
        }
        for (ThrowingCallable change : List.<ThrowingCallable>of(
                () -> client.endQuery(1),
                () -> client.endQuery(2),
                () -> client.addQueries(List.of(Query.of(2, 6, 3), Query.of(4, 7, 3))),
                () -> client.endFeed("f"))) {
            assertThatThrownBy(change)
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            e -> assertThat(e.mayHaveTakenEffect()).isTrue());
        }
        assertThat(newOnly.request("GET", "/v1/queries", null).get("queries")).hasSize(3);
        Files.copy(next.caCert(), trusted, StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(client::moveSubscriptions).hasMessageContaining("[1, 2, 3, 4]");
        moveWhilePlaying(client, () -> null);
        client.moveSubscriptions();

        assertThat(newOnly.request("GET", "/v1/queries", null).get("queries"))
                .map(query -> query.get("query") + " of " + query.get("rider"))
                .containsExactly("2 of 6", "4 of 7");
    }
}
