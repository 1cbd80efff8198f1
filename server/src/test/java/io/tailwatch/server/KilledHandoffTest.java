package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.faults.FaultTest;
import io.tailwatch.faults.check.CheckFindings;
import io.tailwatch.faults.inject.Operator;
import io.tailwatch.faults.load.Load;
import io.tailwatch.faults.load.Wire;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Ports;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Server processes on the wall clock, under the fault test's load and checks. A new map is forced every three ticks, and
 * in turn an old owner, a new owner and one that is both get SIGKILL as soon as they are seen in the handoff.
 */
class KilledHandoffTest {
    private enum Victim {
        OLD_OWNER,
        NEW_OWNER,
        BOTH
    }

    private static final int SERVERS = Integer.getInteger("tailwatch.handoff.servers", 4);
    private static final int KILLS = Integer.getInteger("tailwatch.handoff.kills", 2);
    private static final int VEHICLES = Integer.getInteger("tailwatch.handoff.vehicles", 2000);
    private static final long SEED = Long.getLong("tailwatch.handoff.seed", 1);
    private static final int TICKS_PER_MAP = 3;
    private static final int MOST_TRIES = 10;
    private static final int MOST_DRAWS = 100;
    private static final Schedule SCHEDULE = Schedule.WALL;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private final Process[] servers = new Process[SERVERS];
    private final SplittableRandom random = new SplittableRandom(SEED);
    private long lastMapTick;
    private int forcedMaps;

    @AfterEach
    void stopAll() {
        IntStream.range(0, SERVERS).filter(id -> servers[id] != null).forEach(this::kill);
    }

    @Test
    @Timeout(1800)
    void noPromiseIsBroken() throws Exception {
        Path graph = folder.resolve("graph");
        GraphFolder.write(CityGenerator.generate(2000, SEED), graph);
        RoadIndexes.open(graph);
        ClientOptions cluster = found();
        FaultTest test = new FaultTest(graph, folder, new Load.Size(VEHICLES, VEHICLES / 50), SEED);
        try (Wire wire = new Wire(cluster)) {
            new Operator(wire).awaitWhole();
            test.watch(cluster, () -> {
                for (int round = 0; round < KILLS; round++) {
                    killAndRestart(Victim.values()[round % Victim.values().length], new Operator(wire));
                }
            });
        }

        CheckFindings findings = test.check(null);
        System.out.printf("%d forced maps, %d kills%n%s", forcedMaps, KILLS, findings.report());
        assertThat(findings.broken()).isEmpty();
        assertThat(findings.report()).contains("answers of the oracle");
        assertThat(forcedMaps).isGreaterThanOrEqualTo(2 * KILLS);
    }

    private void killAndRestart(Victim role, Operator operator) throws IOException, InterruptedException {
        int victim = random.nextInt(SERVERS);
        int other = anyBut(victim);
        force(other, "rotate %d");
        // The leader's own map may get in first, or the giver may have nothing until the next rotation.
        for (int tries = 1; !(force(other, order(role, victim, other)) && isSeenInHandoff(victim)); tries++) {
            assertThat(tries).as("tries to catch a handoff").isLessThan(MOST_TRIES);
            // Either may have left the map, to drain.
            for (int draws = 0; draws < MOST_DRAWS && !ask(other, "includes " + victim + " " + other); draws++) {
                victim = random.nextInt(SERVERS);
                other = anyBut(victim);
            }
            force(other, "rotate %d");
        }
        kill(victim);
        force(other, "rotate %d");
        start(victim);
        while (!operator.hasRegion(victim)) {
            // The leader lets a server join only while no map is pending.
            sleepUntil(SCHEDULE.closeMillis(lastMapTick) + SCHEDULE.tickMillis() / 2);
            force(other, "rotate %d");
        }
    }

    private int anyBut(int server) {
        return (server + 1 + random.nextInt(SERVERS - 1)) % SERVERS;
    }

    private static String order(Victim role, int victim, int other) {
        return switch (role) {
            case OLD_OWNER -> "give %d " + victim + " " + other;
            case NEW_OWNER -> "give %d " + other + " " + victim;
            case BOTH -> "rotate %d";
        };
    }

    /** Orders a map that starts three ticks after the last, and returns before its paths have all been fetched. */
    private boolean force(int through, String order) throws IOException, InterruptedException {
        sleepUntil(SCHEDULE.closeMillis(lastMapTick));
        lastMapTick = Math.max(lastMapTick, SCHEDULE.lastClosedAt(System.currentTimeMillis())) + TICKS_PER_MAP;
        boolean forced = ask(through, order.formatted(lastMapTick));
        forcedMaps += forced ? 1 : 0;
        return forced;
    }

    private static void sleepUntil(long millis) throws InterruptedException {
        Thread.sleep(Math.max(0, millis - System.currentTimeMillis()));
    }

    private boolean isSeenInHandoff(int server) throws IOException {
        return ask(
                server,
                "await-handoff %d %d"
                        .formatted(SCHEDULE.closeMillis(lastMapTick - 2), SCHEDULE.closeMillis(lastMapTick)));
    }

    private boolean ask(int server, String order) throws IOException {
        servers[server]
                .outputWriter(StandardCharsets.UTF_8)
                .append(order + "\n")
                .flush();
        String answer = servers[server].inputReader(StandardCharsets.UTF_8).readLine();
        assertThat(answer).as("the answer of server %d to %s", server, order).isIn("true", "false");
        return Boolean.parseBoolean(answer);
    }

    private ClientOptions found() throws IOException {
        int port = Ports.freeRun(2 * SERVERS, 0, 0);
        ClusterFolder cluster = new ClusterFolder(folder);
        cluster.create(ClusterSettings.of(SERVERS)
                .newConfig(IntStream.range(0, SERVERS)
                        .mapToObj(id -> new Member(id, "127.0.0.1", port + 2 * id, port + 2 * id + 1))
                        .toList()));
        for (int id = 0; id < SERVERS; id++) {
            start(id);
        }
        return ClientOptions.of(cluster.urls());
    }

    private void start(int id) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of("-Xmx512m", "-XX:ActiveProcessorCount=2"));
        // A second team would give the results that a slow recovery misses.
        command.add("-Dtailwatch.teams=1");
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), PuppetServer.class.getName()));
        command.addAll(List.of(
                new ClusterFolder(folder).configFile().toString(),
                Integer.toString(id),
                folder.resolve("graph").toString(),
                folder.resolve("server-" + id).toString()));
        servers[id] = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        folder.resolve("server-" + id + ".log").toFile()))
                .start();
    }

    private void kill(int id) {
        servers[id].destroyForcibly().onExit().join();
    }
}
