package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Names;
import io.tailwatch.testkit.Clashes;
import io.tailwatch.tools.LocalCluster;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The order of rides' records, and the source's transactions, with a real broker, worker and cluster. */
@Timeout(300)
final class RidesPipelineTest {
    @TempDir
    static Path folder;

    @AutoClose
    private static Kafka kafka;

    @AutoClose
    private static LocalCluster cluster;

    @AutoClose
    private static Pipeline pipeline;

    @BeforeAll
    static void start() throws Exception {
        kafka = new Kafka(folder);
        cluster = LocalCluster.start(Pipeline.GRAPH, folder.resolve("cluster"), Pipeline.settings(1), 1);
        pipeline = new Pipeline(kafka, cluster);
        pipeline.connect(pipeline.client.servers());
    }

    @Test
    void aRepeatedOrChangedStartSkipsNoTick() throws Exception {
        pipeline.endRide("never started", "");
        kafka.awaitCommit("rides", pipeline.startRide("twice", ",'k':1"));
        long version = pipeline.versionOf("twice");
        pipeline.awaitPresent("twice", 1);
        kafka.awaitCommit("rides", pipeline.startRide("twice", ",'k':1"));
        assertThat(pipeline.versionOf("twice")).isEqualTo(version);
        pipeline.startRide("twice", ",'k':2");
        pipeline.awaitPresent("twice", 2);
        List<Long> ticks = pipeline.results.valuesOf("twice").stream()
                .map(result -> result.get("tick").asLong())
                .toList();
        assertThat(ticks)
                .containsExactlyElementsOf(LongStream.rangeClosed(ticks.getFirst(), ticks.getLast())
                        .boxed()
                        .toList());
    }

    @Test
    void redeliveryRevivesNoRideAndEndsNoLaterOne() throws Exception {
        long now = System.currentTimeMillis();
        pipeline.startRide("over", ",'time':" + now);
        pipeline.startRide("ended over HTTP", "");
        kafka.awaitCommit("rides", pipeline.startRide("reused", ""));
        pipeline.client.endQuery("ended over HTTP");
        assertThat(pipeline.standing()).containsKeys(Names.number("over"), Names.number("reused"));
        pipeline.endRide("over", ",'time':" + (now + 1));
        kafka.awaitCommit("rides", pipeline.endRide("reused", ""));
        assertThat(pipeline.standing()).doesNotContainKeys(Names.number("over"), Names.number("reused"));
        kafka.awaitCommit("rides", pipeline.startRide("reused", ",'k':2"));
        kafka.awaitCommit("rides", pipeline.startRide("reused", ",'k':1"));
        Map<Long, JsonNode> before = pipeline.standing();
        assertThat(before.get(Names.number("reused")).get("k").asInt()).isEqualTo(1);
        long version = pipeline.versionOf("reused");

        // A new task reads the whole topic again, a record at a time, and then a producer's repeat.
        long last = pipeline.startRide("over", ",'time':" + now);
        List<URI> servers = pipeline.client.servers();
        kafka.connect("rides", servers, Map.of("name", "rides-again", "consumer.override.max.poll.records", "1"));
        kafka.awaitCommit("rides-again", last);
        kafka.order("DELETE", "/connectors/rides-again", "");
        assertThat(pipeline.standing().keySet()).isEqualTo(before.keySet());
        assertThat(pipeline.versionOf("reused")).isEqualTo(version);
    }

    /** A worker that is killed in a transaction cannot start again until that expires. */
    @Test
    void theExamplesSourceHasTransactionsOfAMinuteAtMost() throws Exception {
        assertThat(kafka.transactionOf("results").transactionTimeoutMs())
                .isLessThanOrEqualTo(Duration.ofMinutes(1).toMillis());
    }

    @Test
    void aSourceOutwaitsAnOutageOfItsTopicThatIsLongerThanATransaction() throws Exception {
        try (Topic before = kafka.read("away")) {
            kafka.connect(
                    "results",
                    pipeline.client.servers(),
                    Map.of(
                            "name", "away",
                            "tailwatch.results.topic", "away",
                            "producer.override.transaction.timeout.ms", "3000"));
            kafka.await("a result", () -> !before.soFar().isEmpty() || kafka.hasFailed("away"));
            kafka.deleteTopic("away");
            kafka.await("the abort", () -> kafka.transactionOf("away").state() == TransactionState.COMPLETE_ABORT);
            try (Topic after = kafka.read("away")) {
                kafka.await("the return", () -> !after.soFar().isEmpty());
            }
            kafka.awaitState("away", "RUNNING");
        } finally {
            kafka.order("DELETE", "/connectors/away", "");
        }
    }

    @Test
    void aRideWithAnothersHashNeitherReplacesNorEndsItsQueryAndStaysRefused() throws Exception {
        Clashes.Pair pair = Clashes.OTHER;
        pipeline.startRide(pair.first(), ",'k':1");
        pipeline.startRide(pair.second(), ",'k':2");
        kafka.awaitCommit("rides", pipeline.endRide(pair.second(), ""));
        pipeline.awaitPresent(pair.first(), 1);

        long last = pipeline.endRide(pair.first(), "");
        kafka.awaitCommit("rides", last);
        kafka.resetOffsets("rides");
        kafka.awaitCommit("rides", last);
        assertThat(pipeline.standing()).doesNotContainKey(pair.number());
        assertThat(pipeline.results.valuesOf(pair.second())).isEmpty();
    }
}
