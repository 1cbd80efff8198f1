package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.PositionExport;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.ServerProcess;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InterruptException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * How soon after each kind of outage the sink saves a live fleet's positions again. It reads the log afterwards, and gives the
 * close of a tick, by which that tick's positions must have been saved. Run it like {@link SinkBenchmark}, with any of
 * {@code -Ddevices}, {@code -Dservers}, {@code -Dseconds}, {@code -Dtasks} and {@code -Doutages}.
 */
final class OutageBenchmark {
    private static final int DEVICES = Integer.getInteger("devices", 100_000);
    private static final Duration LENGTH = Duration.ofSeconds(Integer.getInteger("seconds", 30));
    private static final int WATCHED_TICKS = 20;
    private static final Schedule SCHEDULE = new Schedule(false, 1000, 2000);

    private static final List<String> JVM_OPTIONS =
            List.of("-Xmx1g", "-XX:+UseParallelGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=info");

    private enum Outage {
        SINK_PAUSED,
        WORKER_FROZEN,
        /** Ends when Connect has started the task. */
        WORKER_KILLED,
        SERVERS_FROZEN,
        /** Ends when the first server is ready. */
        SERVERS_KILLED,
        /** Ends when the broker says that it has started. */
        BROKER_KILLED,
        /** Ends as it begins, so the time to notice it counts. */
        ONE_OF_TWO_WORKERS_KILLED,
        /** Two of its servers die for good. Ends when its new generation's first tick begins. It needs five servers. */
        SHARD_LOST
    }

    @Test
    void recover(@TempDir Path folder) throws Exception {
        Fleet fleet = new Fleet(folder, DEVICES);
        var settings = new ClusterSettings(
                Integer.getInteger("servers", 5),
                null,
                null,
                null,
                null,
                SCHEDULE.tickMillis(),
                SCHEDULE.closeDelayMillis(),
                null,
                null);
        try (Kafka kafka = new Kafka(folder, JVM_OPTIONS);
                LocalCluster cluster = LocalCluster.start(fleet.graph, folder.resolve("cluster"), settings, 0);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            kafka.createTopic("positions", 4);
            kafka.connect("positions", client.servers(), Map.of("tasks.max", System.getProperty("tasks", "2")));
            Thread traffic = Thread.ofPlatform().start(() -> drive(fleet, kafka));
            try {
                report("start", client);
                for (Outage outage : Outage.values()) {
                    String name = outage.name().toLowerCase(Locale.ROOT);
                    if (name.matches(System.getProperty("outages", ".*"))) {
                        suffer(outage, kafka, cluster, client);
                        report(name, client);
                    }
                }
            } finally {
                traffic.interrupt();
                traffic.join();
            }
        }
    }

    /** Each device reports at its own point of every second. Ticks that pass while the producer has no room are lost. */
    private void drive(Fleet fleet, Kafka kafka) {
        try {
            for (long tick = SCHEDULE.tickAt(System.currentTimeMillis()) + 1;
                    ;
                    tick = Math.max(tick + 1, SCHEDULE.tickAt(System.currentTimeMillis()))) {
                for (int device = 0;
                        device < DEVICES && System.currentTimeMillis() < SCHEDULE.closeMillis(tick);
                        device++) {
                    long millis = tick * 1000 + 1000L * device / DEVICES;
                    if (millis > System.currentTimeMillis()) {
                        Thread.sleep(Math.max(5, millis - System.currentTimeMillis()));
                    }
                    fleet.report(kafka, device, millis);
                }
            }
        } catch (InterruptedException | InterruptException over) {
            // The benchmark has ended.
        }
    }

    private static void suffer(Outage outage, Kafka kafka, LocalCluster cluster, TailwatchClient client)
            throws Exception {
        switch (outage) {
            case SINK_PAUSED -> {
                kafka.order("PUT", "/connectors/positions/pause", "");
                Thread.sleep(LENGTH);
                kafka.order("PUT", "/connectors/positions/resume", "");
            }
            case WORKER_FROZEN -> freeze(List.of(kafka.worker.handle()));
            case WORKER_KILLED -> restart(kafka, kafka.worker, "Sink task finished initialization");
            case SERVERS_FROZEN ->
                freeze(cluster.servers().stream()
                        .map(server -> server.process().toHandle())
                        .toList());
            case SERVERS_KILLED -> {
                cluster.servers().forEach(ServerProcess::kill);
                Thread.sleep(LENGTH);
                for (ServerProcess server : cluster.servers()) {
                    server.start();
                }
                kafka.await(
                        "a ready server", () -> client.isReady(client.servers().getFirst()));
            }
            case BROKER_KILLED -> restart(kafka, kafka.broker, "Kafka Server started");
            case SHARD_LOST -> {
                client.status()
                        .at("/shards/0/replicas")
                        .valueStream()
                        .limit(2)
                        .forEach(id -> cluster.servers().get(id.asInt()).kill());
                long lostMillis = System.currentTimeMillis();
                double before = acceptedBySurvivors(cluster, client);
                kafka.await(
                        "a new generation",
                        () -> client.status().at("/shards/0/generation").asInt() > 0);
                long begins = client.status().at("/shards/0/first_tick").asLong() * SCHEDULE.tickMillis();
                Thread.sleep(Math.max(0, begins - System.currentTimeMillis()));
                double offered = DEVICES * (System.currentTimeMillis() - lostMillis) / 1e3;
                System.out.printf(
                        "Saved without the shard: %.0f%%%n",
                        100 * (acceptedBySurvivors(cluster, client) - before) / offered);
            }
            case ONE_OF_TWO_WORKERS_KILLED -> {
                try (Jvm second = kafka.startSecondWorker()) {
                    kafka.await("a task to move", () -> second.output().contains("Sink task finished initialization"));
                    report("second_worker_joined", client);
                }
            }
        }
    }

    private static double acceptedBySurvivors(LocalCluster cluster, TailwatchClient client) throws IOException {
        double accepted = 0;
        for (int id = 0; id < cluster.servers().size(); id++) {
            if (cluster.servers().get(id).process().isAlive()) {
                try (InputStream metrics =
                        client.servers().get(id).resolve("/metrics").toURL().openStream()) {
                    accepted += new String(metrics.readAllBytes(), StandardCharsets.UTF_8)
                            .lines()
                            .filter(line -> line.startsWith("tailwatch_positions_total{") && line.contains("accepted"))
                            .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                            .sum();
                }
            }
        }
        return accepted;
    }

    private static void restart(Kafka kafka, Jvm process, String lineOfItsReturn) throws Exception {
        process.kill();
        Thread.sleep(LENGTH);
        int logged = process.output().length();
        process.start();
        kafka.await(lineOfItsReturn, () -> process.output().indexOf(lineOfItsReturn, logged) >= 0);
    }

    private static void freeze(List<ProcessHandle> processes) throws Exception {
        signal("-STOP", processes);
        Thread.sleep(LENGTH);
        signal("-CONT", processes);
    }

    private static void signal(String signal, List<ProcessHandle> processes) throws Exception {
        Stream<String> ids = processes.stream().map(process -> Long.toString(process.pid()));
        assertThat(new ProcessBuilder(
                                Stream.concat(Stream.of("kill", signal), ids).toList())
                        .start()
                        .waitFor())
                .isZero();
    }

    private static void report(String outage, TailwatchClient client) throws InterruptedException {
        long end = System.currentTimeMillis();
        // The export would wait for a lost shard's ticks.
        long first = client.status().path("shards").findValues("first_tick").stream()
                .mapToLong(JsonNode::asLong)
                .reduce(SCHEDULE.lastClosedAt(end) + 1, Math::max);
        int[] saved = new int[WATCHED_TICKS];
        Thread.sleep(SCHEDULE.closeMillis(first + WATCHED_TICKS - 1) - end);
        try (PositionExport export = client.export(first, first + WATCHED_TICKS)) {
            for (PositionBatch batch = export.next(); batch.tick() < first + WATCHED_TICKS; batch = export.next()) {
                saved[(int) (batch.tick() - first)] += batch.size();
            }
        }
        int some = IntStream.range(0, WATCHED_TICKS)
                .filter(i -> saved[i] > 0)
                .findFirst()
                .orElse(WATCHED_TICKS);
        int whole = IntStream.range(0, WATCHED_TICKS)
                        .filter(i -> saved[i] < DEVICES)
                        .max()
                        .orElse(-1)
                + 1;
        IntFunction<String> when = i ->
                i == WATCHED_TICKS ? "never" : "by %.1f s".formatted((SCHEDULE.closeMillis(first + i) - end) / 1e3);
        System.out.printf(
                "%-26s some %s, all %s. Percent by tick: %s%n",
                outage,
                when.apply(some),
                when.apply(whole),
                IntStream.of(saved)
                        .limit(whole + 1)
                        .mapToObj(count -> 100L * count / DEVICES)
                        .toList());
    }
}
