package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * How many positions a second the sink saves from JSON with UUIDs. It drains a full topic into a cluster whose ticks stay open
 * meanwhile. journal/kafka-without-state.md has the command, to which {@code -Dtasks}, {@code -Dservers}, {@code -Ddevices}, {@code -Dticks} and {@code -Dedges} may be added.
 */
final class SinkBenchmark {
    private static final int SERVERS = Integer.getInteger("servers", 3);
    private static final int DEVICES = Integer.getInteger("devices", 500_000);
    private static final int TICKS = Integer.getInteger("ticks", 24);
    private static final int PARTITIONS = 8;
    /** Long ones, as each open tick takes from the servers' room for vehicles. */
    private static final long TICK_MILLIS = 10_000;

    private static final long CLOSE_DELAY_MILLIS = (TICKS + 9) * TICK_MILLIS;

    private record Reading(long nanos, long saved, long workerCpuNanos) {}

    static Stream<String> tasks() {
        return Stream.of(System.getProperty("tasks", "1,2,4").split(",", -1));
    }

    @ParameterizedTest
    @MethodSource("tasks")
    void drain(String tasks, @TempDir Path folder) throws Exception {
        Fleet fleet = new Fleet(folder, DEVICES);
        var settings = new ClusterSettings(SERVERS, null, null, null, 3, TICK_MILLIS, CLOSE_DELAY_MILLIS, null, null);
        try (Kafka kafka = new Kafka(folder, List.of("-Xmx2g", "-XX:+UseParallelGC"));
                LocalCluster cluster = LocalCluster.start(fleet.graph, folder.resolve("cluster"), settings, 0);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            assertThat(client.status().at("/headroom/room_for_vehicles").asLong())
                    .as("the servers' room for vehicles")
                    .isGreaterThan(DEVICES);
            kafka.createTopic("positions", PARTITIONS);
            long first = System.currentTimeMillis() - TICKS * TICK_MILLIS;
            for (int tick = 0; tick < TICKS; tick++) {
                long millis = first + tick * TICK_MILLIS;
                for (int device = 0; device < DEVICES; device++) {
                    fleet.report(kafka, device, millis);
                }
            }
            kafka.connect("positions", client.servers(), Map.of("tasks.max", tasks));
            // The first quarter names the devices and warms the worker up. In the last tenth some tasks have ended.
            long all = (long) DEVICES * TICKS;
            Reading start = awaitSaved(all / 4, kafka, client);
            Reading end = awaitSaved(all * 9 / 10, kafka, client);
            kafka.await("the last commit", () -> kafka.committed("positions") == all);
            assertThat(saved(client)).isGreaterThanOrEqualTo(all);
            double timed = (double) (end.saved - start.saved);
            System.out.printf(
                    "%s tasks: %,.0f positions/s, %.1f us of the worker's CPU each, %d sent twice%n",
                    tasks,
                    timed * 1e9 / (end.nanos - start.nanos),
                    (end.workerCpuNanos - start.workerCpuNanos) / 1e3 / timed,
                    saved(client) - all);
        }
    }

    private static Reading awaitSaved(long positions, Kafka kafka, TailwatchClient client) throws Exception {
        kafka.await(positions + " saved", () -> saved(client) >= positions);
        long cpuNanos =
                kafka.worker.handle().info().totalCpuDuration().orElseThrow().toNanos();
        return new Reading(System.nanoTime(), saved(client), cpuNanos);
    }

    private static long saved(TailwatchClient client) throws IOException {
        long saved = 0;
        for (URI server : client.servers()) {
            try (InputStream metrics = client.open(server, "/metrics", "text/plain")) {
                saved += new String(metrics.readAllBytes(), UTF_8)
                        .lines()
                        .filter(line -> line.startsWith("tailwatch_positions_total{outcome=\"accepted\"}"))
                        .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
                        .sum();
            }
        }
        return saved;
    }
}
