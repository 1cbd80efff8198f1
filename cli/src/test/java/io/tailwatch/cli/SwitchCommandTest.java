package io.tailwatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.LogReader;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.model.wire.Switch;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.server.Server;
import io.tailwatch.server.ServerOptions;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Ports;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** With keys and tokens, and a server of each cluster in this JVM. */
@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SwitchCommandTest {
    private static final int TICK_MILLIS = 200;
    private static final int WINDOW = 4;
    private static final int QUERIES = 5;
    private static final List<String> KEY_FILES = List.of("ca.pem", "server-0.pem", "server-0.key");

    @TempDir
    Path folder;

    private final List<AutoCloseable> started = new ArrayList<>();

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable part : started.reversed()) {
            part.close();
        }
    }

    private static String init(String name, String options) {
        return "init --hosts 127.0.0.1:%d --out @/%s %s".formatted(Ports.freeRun(2, 0, 0), name, options);
    }

    private Server start(String name, RoadGraph graph, String options) {
        Run.succeeding(folder, init(name, options));
        GraphFolder.write(graph, folder.resolve(name + "-graph"));
        return start(name);
    }

    private Server start(String name) {
        Server server = Server.start(new ServerOptions(
                cluster(name).configFile(),
                0,
                folder.resolve(name + "-graph"),
                folder.resolve(name + "-data"),
                1,
                null));
        started.add(server);
        return server;
    }

    private ClusterFolder cluster(String name) {
        return new ClusterFolder(folder.resolve(name));
    }

    private URI urlOf(String name) throws IOException {
        return cluster(name).urls().getFirst();
    }

    private TailwatchClient connect(ClientOptions options) {
        TailwatchClient client = new TailwatchClient(options);
        started.add(client);
        return client;
    }

    private static long tickIn(String output) {
        Matcher tick = Pattern.compile("^Switched at tick (\\d+)").matcher(output);
        assertThat(tick.find()).as(output).isTrue();
        return Long.parseLong(tick.group(1));
    }

    @Test
    void clientsGoToAnotherMapAndBack() throws Exception {
        RoadGraph before = CityGenerator.generate(300, 1);
        RoadGraph after = SwitchLoad.rebuilt(before);
        Server old = start("old", before, "--tick-ms %d --window %d --shards 2".formatted(TICK_MILLIS, WINDOW));
        start("new", after, "--standby-of @/old --shards 3");
        ClientOptions options = Credentials.clientOptions(cluster("old"));
        TailwatchClient client = connect(options.withServers(List.of(urlOf("new"), urlOf("old"))));
        var load = new SwitchLoad(client, new Traffic(before, Scenario.STEADY, 200, QUERIES, 1), TICK_MILLIS);
        String token = client.request("POST", "/v1/queries/0/token", null)
                .path("token")
                .asText();
        load.await(SwitchLoad::isComputed);
        assertThat(client.isReady(urlOf("new"))).isFalse();
        assertThat(Run.of(folder, "status --cluster @/new").out()).contains("A standby of cluster");

        long there = tickIn(Run.succeeding(folder, "switch --to @/new"));
        assertThat(tickIn(Run.succeeding(folder, "switch --to @/new"))).isEqualTo(there);
        assertThat(client.isReady(urlOf("old"))).isFalse();
        StandingQuery later = client.addQuery(new Query(100, 1, 1, "other", List.of(), Query.AT_ONCE, Query.FOREVER));
        assertThat(later.addedVersion()).isGreaterThan(load.queries.getFirst().addedVersion());
        var phoneHeard = new CompletableFuture<Long>();
        var _ = connect(options.withServers(List.of(urlOf("new"))).withCredentials(options.caCert(), token))
                .subscribeToQuery(0, there, (event, _) -> phoneHeard.complete(event.tick()));
        assertThat(phoneHeard.get()).isEqualTo(there);
        load.await(event -> event.tick() >= there && SwitchLoad.isComputed(event));

        long back = tickIn(Run.succeeding(folder, "switch --to @/old"));
        long last = load.await(event -> event.tick() >= back && SwitchLoad.isComputed(event))
                .tick();
        assertThat(client.addQuery(later.query())).isEqualTo(later);
        load.stop();
        assertThat(load.assertExact(before, WINDOW, tick -> tick < there, QUERIES))
                .isPositive();
        assertThat(load.assertExact(after, WINDOW, tick -> tick >= there && tick < back, QUERIES))
                .isPositive();
        assertThat(load.assertExact(before, WINDOW, tick -> tick >= back && tick <= last, QUERIES))
                .isPositive();

        assertRefused("switch --to @/old --only-follow", "not a standby");
        load.assertOneEventForEachTick();

        old.close();
        for (String option : List.of("--force", "--allow-force")) {
            assertRefused("switch --to @/new " + option, "one cluster over three");
            assertRefused("switch --to @/new " + option, "init --restore");
        }
        assertRefused("switch --to @/new --release --force", "give --release alone");
    }

    @Test
    void aStandbyWhoseClusterHasHandedOverToAnotherSaysSo() throws InterruptedException {
        RoadGraph graph = CityGenerator.generate(300, 1);
        start("old", graph, "--tick-ms %d --window %d --shards 1".formatted(TICK_MILLIS, WINDOW));
        start("new", graph, "--standby-of @/old");
        start("spare", graph, "--standby-of @/old");
        Run.succeeding(folder, "switch --to @/spare --only-follow");
        assertRefused(init("chained", "--standby-of @/spare"), "itself a standby");
        assertRefused("certificate new-authority --cluster @/spare", "copy its ca.pem and ca.key");
        assertThat(Run.succeeding(folder, "switch --to @/old --release")).contains("depends on no standby");

        String cause = "at tick %d. Found a new standby".formatted(tickIn(Run.succeeding(folder, "switch --to @/new")));

        while (!Run.of(folder, "status --cluster @/spare").out().contains(cause)) {
            Thread.sleep(200);
        }
        assertRefused("switch --to @/spare", cause);
    }

    @Test
    void aStandbyThatLacksARoadInUseTakesOverOnlyIfToldToDoWithoutIt() throws Exception {
        RoadGraph before = CityGenerator.generate(300, 1);
        start("old", before, "--tick-ms %d --window %d --shards 1".formatted(TICK_MILLIS, WINDOW));
        start("new", CityGenerator.generate(100, 1), "--standby-of @/old");
        TailwatchClient client =
                connect(Credentials.clientOptions(cluster("old")).withServers(List.of(urlOf("new"), urlOf("old"))));
        var load = new SwitchLoad(client, new Traffic(before, Scenario.STEADY, 200, QUERIES, 1), TICK_MILLIS);
        while (!Run.of(folder, "status --cluster @/new").out().contains("its graph lacks roads")) {
            Thread.sleep(200);
        }

        assertRefused("switch --to @/new", "--drop-off-map");
        Run.succeeding(folder, "switch --to @/new --drop-off-map");
        load.stop();
    }

    @Test
    void soDoesOneThatLacksARoadThatNobodyUsesYet() {
        RoadGraph before = CityGenerator.generate(10_000, 1);
        RoadGraph after = CityGenerator.generate(100, 1);
        start("old", before, "--tick-ms %d --window %d --shards 1".formatted(TICK_MILLIS, WINDOW));
        start("new", after, "--standby-of @/old");
        long lacked = IntStream.range(0, before.edgeCount())
                .filter(edge -> after.edgeIndex(before.edgeId(edge)) < 0)
                .count();

        assertRefused("switch --to @/new", "lacks %d of the edges".formatted(lacked));
        Run.succeeding(folder, "switch --to @/new --drop-off-map");
    }

    @Test
    void withTokensAndNoTlsAnOldClusterFollowsItsSuccessor() throws Exception {
        Run.succeeding(folder, init("old", "--tick-ms %d --window %d --shards 1".formatted(TICK_MILLIS, WINDOW)));
        Run.succeeding(folder, init("new", "--standby-of @/old"));
        for (String name : List.of("old", "new")) {
            for (String file : KEY_FILES) {
                Files.delete(folder.resolve(name).resolve(file));
            }
            Path config = cluster(name).configFile();
            Files.writeString(config, Files.readString(config).replace("https://", "http://"));
            GraphFolder.write(CityGenerator.generate(300, 1), folder.resolve(name + "-graph"));
            start(name);
        }
        Run.succeeding(folder, "switch --to @/new");

        var order = new Switch.Order(cluster("old").config().clusterId(), true, false, false);
        try (var old = new LogReader(Credentials.clientOptions(cluster("old")))) {
            for (var report = old.order(order); report.stage() != Switch.Stage.FOLLOWING; report = old.order(order)) {
                assertThat(report.detail()).doesNotContain("answered 401");
                Thread.sleep(50);
            }
        }
        Run.succeeding(folder, "switch --to @/old");
    }

    @Test
    void aStandbyKeepsItsQueriesIfItsClusterIsFoundedAgain() throws Exception {
        RoadGraph graph = CityGenerator.generate(300, 1);
        Server old = start("old", graph, "--tick-ms %d --window %d --shards 1".formatted(TICK_MILLIS, WINDOW));
        connect(Credentials.clientOptions(cluster("old"))).addQuery(Query.of(7, 4711, 1));
        Server standby = start("new", graph, "--standby-of @/old");
        Run.succeeding(folder, "switch --to @/new --only-follow");
        old.close();
        Files.move(folder.resolve("old-data"), folder.resolve("lost-data"));
        Files.delete(folder.resolve("old/founded"));
        start("old");
        connect(Credentials.clientOptions(cluster("old"))).addQuery(Query.of(1, 1, 1));

        long wellAfter = System.currentTimeMillis() / TICK_MILLIS + 20;
        try (var log = new LogReader(Credentials.clientOptions(cluster("new")))) {
            while (!Run.of(folder, "status --cluster @/new").out().contains("founded again")
                    && log.describe().fixedThrough() <= wellAfter) {
                Thread.sleep(200);
            }
        }
        standby.close();
        Run.succeeding(folder, "backup --data @/new-data --out @/saved");

        assertThat(Files.readString(folder.resolve("saved"))).contains("\"rider\":4711");
    }

    @Test
    void aStandbyThatNeverReachedItsOwnerReplacesNoBackup() throws Exception {
        RoadGraph graph = CityGenerator.generate(300, 1);
        Server old = start("old", graph, "--tick-ms %d --window %d --shards 1".formatted(TICK_MILLIS, WINDOW));
        connect(Credentials.clientOptions(cluster("old"))).addQuery(Query.of(7, 4711, 1));
        Run.succeeding(folder, "backup --cluster @/old --out @/saved");
        Run.succeeding(folder, init("new", "--standby-of @/old"));
        GraphFolder.write(graph, folder.resolve("new-graph"));
        old.close();
        Server standby = start("new");
        try (var log = new LogReader(Credentials.clientOptions(cluster("new")))) {
            assertThat(log.describe().tenure().firstTick()).isNull();
        }
        standby.close();

        assertRefused("backup --data @/new-data --out @/saved", "has never had a tick or a query");

        assertThat(Files.readString(folder.resolve("saved"))).contains("\"rider\":4711");
    }

    @Test
    void onlyAFolderThatWasWrittenToFollowThatClusterPassesForARepeat() {
        String first = init("first", "--window 4");
        String second = init("second", "--standby-of @/first");
        Run.succeeding(folder, first);
        Run.succeeding(folder, second);
        Run.succeeding(folder, init("third", "--standby-of @/second"));

        assertThat(Run.succeeding(folder, second)).contains("written before");
        assertRefused(first + " --standby-of @/second", "was not written to follow");
        assertRefused(second.replace("@/first", "@/third"), "was not written to follow");
    }

    @Test
    void aStandbyNeedsItsOwnersAuthority() throws IOException {
        Run.succeeding(folder, init("old", "--window 4"));
        Files.delete(folder.resolve("old/ca.key"));

        assertRefused(init("new", "--standby-of @/old"), "has no ca.key");
        assertThat(folder.resolve("new")).doesNotExist();
    }

    @Test
    void whatCannotBeFollowedIsRefused() {
        Run.succeeding(folder, init("wall", "--window 4"));
        Run.succeeding(folder, init("manual", "--clock manual"));

        assertRefused(init("new", "--standby-of @/wall --tick-ms 500"), "1000 ms");
        assertRefused(init("new", "--standby-of @/manual"), "wall clock");
        assertRefused(init("new", "--standby-of @/nothing"), "holds no cluster");
        assertRefused("cluster --graph @/g --data @/new --standby-of @/wall", "init --standby-of");
        assertThat(cluster("new").exists()).isFalse();
    }

    private void assertRefused(String command, String cause) {
        Run run = Run.of(folder, command);
        assertThat(run.exitCode()).as(run.toString()).isEqualTo(Main.BAD_INPUT);
        assertThat(run.err()).contains(cause);
    }
}
