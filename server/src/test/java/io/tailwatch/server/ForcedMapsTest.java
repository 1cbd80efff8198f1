package io.tailwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.control.Control;
import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.simulator.oracle.Oracle;
import io.tailwatch.tools.Ports;
import io.tailwatch.transport.ClusterConfig;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Whole servers on real sockets and disks. Every few ticks all paths are made to change owner, and some of those times
 * a server stops while they do. On the manual clock nothing may be stale, so every result must equal the oracle.
 */
class ForcedMapsTest {
    private static final int SERVERS = Integer.getInteger("tailwatch.handoff.servers", 4);
    private static final int TICKS = Integer.getInteger("tailwatch.handoff.ticks", 48);
    private static final int WINDOW = 12;
    private static final int TICKS_PER_MAP = 3;
    private static final int TICKS_PER_STOP = 15;
    private static final long FIRST_TICK = 1000;

    @TempDir
    Path folder;

    private final Map<Long, Long> saved = new HashMap<>();
    private final Map<Integer, Server> running = new TreeMap<>();

    @AfterEach
    void stopAll() {
        running.values().parallelStream().forEach(Server::close);
    }

    @Test
    @Timeout(600)
    void resultsStayExactAndCanBeReadAgain() throws Exception {
        GraphFolder.write(CityGenerator.generate(1000, 3), folder.resolve("graph"));
        RoadGraph graph = GraphFolder.read(folder.resolve("graph"));
        List<URI> urls = configure();
        IntStream.range(0, SERVERS).forEach(this::start);
        Traffic traffic = new Traffic(graph, Scenario.RUSH_HOUR, 150 * SERVERS, 30, 3);
        Oracle oracle = new Oracle(graph, WINDOW);
        long lastTick = FIRST_TICK + TICKS - 1;
        List<Query> queries = IntStream.range(0, traffic.riders().length)
                .mapToObj(i -> new Query(
                        i,
                        i == 0 ? Long.MAX_VALUE : traffic.riders()[i],
                        1 + i % 12,
                        "all",
                        List.of(),
                        FIRST_TICK,
                        lastTick))
                .toList();
        Map<Long, List<String>> expected = new HashMap<>();
        SplittableRandom random = new SplittableRandom(3);
        Set<Long> forcedMaps = new HashSet<>();
        try (TailwatchClient client = new TailwatchClient(ClientOptions.of(urls))) {
            while (!client.isReady(urls.getFirst())) {
                Thread.sleep(50);
            }
            client.addQueries(queries);
            BlockingQueue<FeedEvent> events = new LinkedBlockingQueue<>();
            client.subscribeToFeed("all", FIRST_TICK, lastTick, (event, _) -> events.add(event));
            int stopped = -1;
            for (long tick = FIRST_TICK; tick <= lastTick; tick++) {
                long step = tick - FIRST_TICK;
                PositionBatch batch = traffic.next(tick);
                assertThat(client.send(batch).join().count(Outcome.ACCEPTED)).isEqualTo(batch.size());
                oracle.add(batch);
                saved.put(tick, (long) batch.size());
                if (step % TICKS_PER_MAP == 0) {
                    rotateRegions(tick + step % 2).ifPresent(forcedMaps::add);
                }
                client.closeTick(tick);
                if (step % TICKS_PER_STOP == 2 * TICKS_PER_MAP) {
                    // After a rotation every server is both an old and a new owner.
                    stopped = random.nextInt(SERVERS);
                    running.remove(stopped).close();
                } else if (step % TICKS_PER_STOP == 3 * TICKS_PER_MAP) {
                    start(stopped);
                }
                long closed = tick;
                expected.put(
                        tick,
                        queries.stream()
                                .map(query -> oracle.answer(query, closed).toString())
                                .toList());
                assertEvent(events.take(), tick, expected);
            }
            assertThat(client.status().path("map").fieldNames())
                    .as("a map's cuts are vehicles and their places, and any token may read the status")
                    .toIterable()
                    .containsExactly("number", "servers");

            // The stopped servers took their results with them, so these ticks have to be computed again.
            long resumed = Math.max(FIRST_TICK, lastTick - 55);
            client.subscribeToFeed("all", resumed, lastTick, (event, _) -> events.add(event));
            for (long tick = resumed; tick <= lastTick; tick++) {
                assertEvent(events.take(), tick, expected);
            }
        }
        assertThat(forcedMaps).hasSizeGreaterThan(TICKS / TICKS_PER_MAP / 2);
    }

    private void assertEvent(FeedEvent event, long tick, Map<Long, List<String>> expected) {
        assertThat(event.tick()).isEqualTo(tick);
        assertThat(event.positions()).isEqualTo(saved.get(tick));
        assertThat(event.results().stream().map(Result::toString)).containsExactlyElementsOf(expected.get(tick));
    }

    private Optional<Long> rotateRegions(long fromTick) {
        // A server that has just started again may not have heard of any map yet.
        Control control = running.values().stream()
                .map(server -> server.core().control())
                .filter(each -> !each.view().clusterState().plans().isEmpty())
                .findFirst()
                .orElseThrow();
        return ForcedMaps.rotate(control, fromTick);
    }

    private List<URI> configure() throws IOException {
        int port = Ports.freeRun(2 * SERVERS, 0, 0);
        List<Member> members = IntStream.range(0, SERVERS)
                .mapToObj(id -> new Member(id, "127.0.0.1", port + 2 * id, port + 2 * id + 1))
                .toList();
        Files.write(
                folder.resolve("config.json"),
                Json.write(new ClusterConfig(
                        ClusterConfig.FORMAT, "handoff", members, SERVERS, WINDOW, Schedule.MANUAL, "cost")));
        return members.stream()
                .map(member -> URI.create("http://127.0.0.1:" + member.httpPort()))
                .toList();
    }

    private void start(int id) {
        running.put(
                id,
                Server.start(new ServerOptions(
                        folder.resolve("config.json"),
                        id,
                        folder.resolve("graph"),
                        folder.resolve("data-" + id),
                        2,
                        null)));
    }
}
