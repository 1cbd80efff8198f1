package io.tailwatch.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A worker that flushes once a minute, as Connect does by default, and sinks without the example's overrides. */
@Timeout(300)
final class ConnectDefaultsTest {
    @TempDir
    static Path folder;

    @AutoClose
    private static Kafka kafka;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static TailwatchClient client;

    @BeforeAll
    static void start() throws Exception {
        kafka = Kafka.withConnectsDefaults(folder);
        // Enough for a slow machine, and far less than a minute.
        var settings = new ClusterSettings(1, null, null, 1, null, null, 20_000L, null, null);
        cluster = LocalCluster.start(Pipeline.GRAPH, folder.resolve("cluster"), settings, 1);
        client = new TailwatchClient(cluster.clientOptions());
    }

    private static Topic connect(String name) throws Exception {
        kafka.createTopic(name, 1);
        Topic refused = kafka.read(name + "-refused");
        kafka.connect(
                "positions",
                client.servers(),
                Map.of("name", name, "topics", name, "errors.deadletterqueue.topic.name", name + "-refused"));
        return refused;
    }

    private static String position(String device, long millis) {
        return "{'device':'%s','time':%d,'edge':3,'offset_m':1}".formatted(device, millis);
    }

    private static void checkThatANewPositionIsSaved(String topic) throws Exception {
        long now = System.currentTimeMillis();
        long before = saved();
        kafka.write(topic, position(UUID.randomUUID().toString(), now));
        kafka.await("a position or its close", () -> saved() > before || System.currentTimeMillis() > now + 21_000);
        assertThat(saved()).isGreaterThan(before);
    }

    private static long saved() throws IOException {
        try (InputStream metrics = client.open(client.servers().getFirst(), "/metrics", "text/plain")) {
            return (long) new String(metrics.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("tailwatch_positions_total{outcome=\"accepted\"}"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                    .sum();
        }
    }

    private static void pauseAndResume(String connector) throws Exception {
        kafka.order("PUT", "/connectors/" + connector + "/pause", "");
        kafka.awaitState(connector, "PAUSED");
        kafka.order("PUT", "/connectors/" + connector + "/resume", "");
        kafka.awaitState(connector, "RUNNING");
    }

    @Test
    void aSinkThatIsPausedAndResumedInAnOutageMakesNoLaterPositionLate() throws Exception {
        connect("paused").close();
        kafka.awaitState("paused", "RUNNING");
        checkThatANewPositionIsSaved("paused");

        cluster.servers().getFirst().kill();
        long then = System.currentTimeMillis() - 60_000;
        for (int i = 0; i < 2 * Shipments.MOST_IN_AN_OUTAGE; i++) {
            var _ = kafka.send("paused", then, "", position(Integer.toString(i), then));
        }
        kafka.await("a full task", () -> kafka.worker.output().contains("Waiting for Tailwatch to take positions"));
        pauseAndResume("paused");
        cluster.servers().getFirst().start();
        kafka.await("the server", () -> client.isReady(client.servers().getFirst()));

        checkThatANewPositionIsSaved("paused");
    }

    @Test
    void norDoesOneWhoseDeadLetterTopicIsAwayAndTheLetterComesLaterAsItWas() throws Exception {
        connect("stuck").close();
        kafka.awaitState("stuck", "RUNNING");
        checkThatANewPositionIsSaved("stuck");

        kafka.deleteTopic("stuck-refused");
        long offset =
                kafka.send("stuck", 1234, "the key", "{ 'device' : 1 }").get().offset();
        checkThatANewPositionIsSaved("stuck");
        // It makes Connect commit.
        pauseAndResume("stuck");
        checkThatANewPositionIsSaved("stuck");

        try (Topic refused = kafka.read("stuck-refused")) {
            kafka.await("the dead letter", () -> !refused.soFar().isEmpty());
            ConsumerRecord<String, String> letter = refused.soFar().getFirst();
            assertThat(List.of(letter.key(), letter.value(), letter.timestamp()))
                    .containsExactly("the key", "{ \"device\" : 1 }", 1234L);
            assertThat(letter.headers().lastHeader("__connect.errors.offset").value())
                    .asString()
                    .isEqualTo("" + offset);
            assertThat(refused.refusalsOf("the key")).containsExactly("invalid: the record has no time");
        }
    }
}
