package io.tailwatch.kafka;

import static io.tailwatch.kafka.Pipeline.BYSTANDER;
import static io.tailwatch.kafka.Pipeline.FOLLOWER;
import static io.tailwatch.kafka.Pipeline.RIDER;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Names;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.Json;
import io.tailwatch.testkit.Clashes;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Positions and results, through a real broker, worker and cluster. */
@Timeout(300)
final class PipelineTest {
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
    void resultsHaveTheUsersOwnIds() throws Exception {
        pipeline.startRide("ride/1", "");
        JsonNode result = pipeline.awaitPresent("ride/1", 3);
        assertThat(result.get("ride").asText()).isEqualTo("ride/1");
        assertThat(result.findValuesAsText("device")).containsExactly(FOLLOWER, BYSTANDER, "cab");
        assertThat(result.findValuesAsText("score_m")).containsExactly("30.0", "450.0", "600.0");
        assertThat(result.findValues("lag_ticks")).allMatch(JsonNode::isNull);
        assertThat(result.get("positions").asInt()).isBetween(1, 4);
    }

    @Test
    void theExamplesSettingsKeepEveryDigitOfANumericId() throws Exception {
        kafka.write("rides", "{'ride':89014103211118510720,'event':'start','rider':'%s','k':1}".formatted(RIDER));
        assertThat(pipeline.awaitPresent("89014103211118510720", 1).get("ride").asText())
                .isEqualTo("89014103211118510720");
    }

    @Test
    void aRideMayAskForItsTrail() throws Exception {
        pipeline.startRide("misspelt", ",'measure':'trial'");
        pipeline.startRide("trail", ",'measure':'trail'");
        JsonNode result = pipeline.awaitPresent("trail", 1);
        assertThat(result.findValuesAsText("device")).containsExactly(FOLLOWER);
        assertThat(result.findValuesAsText("lag_ticks")).containsExactly("0");
        assertThat(pipeline.standing()).doesNotContainKey(Names.number("misspelt"));
    }

    @Test
    void aSourceOfChangesWritesNoResultThatIsLikeTheOneBefore() throws Exception {
        pipeline.startRide("quiet", ",'k':1,'exclude':[" + Json.MAPPER.valueToTree(FOLLOWER) + "]");
        kafka.await("ten ticks", () -> pipeline.results.valuesOf("quiet").size() >= 10);
        kafka.await(
                "the bystander",
                () -> pipeline.changes.valuesOf("quiet").stream()
                        .anyMatch(result -> result.findValuesAsText("device").equals(List.of(BYSTANDER))));
        List<String> written = pipeline.changes.valuesOf("quiet").stream()
                .map(result -> result.get("status") + " " + result.get("reason") + result.findValuesAsText("device"))
                .toList();
        assertThat(IntStream.range(1, written.size()))
                .allMatch(i -> !written.get(i).equals(written.get(i - 1)));
    }

    @Test
    void eachPositionThatIsNotSavedIsADeadLetterWithItsReason() throws Exception {
        long now = System.currentTimeMillis();
        Map<String, String> byRefusal = Map.of(
                "late: ", "{'device':'a','time':%d,'edge':3,'offset_m':1}".formatted(now - 10_000),
                "early: ", "{'device':'a','time':%d,'edge':3,'offset_m':1}".formatted(now + 3_600_000),
                "invalid: no road", "{'device':'a','time':%d,'lat':11,'lon':20}".formatted(now),
                "invalid: the graph", "{'device':'a','time':%d,'edge':99,'offset_m':1}".formatted(now),
                "invalid: the graph has no such edge and offset within 50 m",
                        "{'device':'a','time':%d,'edge':3,'offset_m':1,'lat':10.001,'lon':20.0018}".formatted(now),
                "invalid: the record has no time", "{'device':'a','edge':3,'offset_m':1}",
                "invalid: device is a number that the converter may have cut",
                        "{'device':18446744073709551623,'time':%d,'edge':3,'offset_m':1}".formatted(now),
                "Converting byte[]", "{'device':");
        for (Map.Entry<String, String> bad : byRefusal.entrySet()) {
            kafka.send("positions", now, bad.getKey(), bad.getValue()).get();
        }
        for (String refusal : byRefusal.keySet()) {
            kafka.await(refusal, () -> !pipeline.refused.refusalsOf(refusal).isEmpty());
            assertThat(pipeline.refused.refusalsOf(refusal))
                    .singleElement()
                    .asString()
                    .startsWith(refusal);
        }
    }

    /** It is expired, or late while the log is so young that no tick has left it. */
    @Test
    void anAncientPositionIsADeadLetterWithTheClustersOwnReason() throws Exception {
        PositionBatch direct = new PositionBatch(2_000_000_000L, new long[] {9}, new int[] {3}, new int[] {10});
        Outcome before = pipeline.client.send(direct).get().outcome(0);
        kafka.send(
                        "positions",
                        System.currentTimeMillis(),
                        "ancient",
                        "{'device':'9','time':1000000000,'edge':3,'offset_m':1}")
                .get();
        kafka.await(
                "its dead letter", () -> !pipeline.refused.refusalsOf("ancient").isEmpty());
        Outcome after = pipeline.client.send(direct).get().outcome(0);
        assertThat(List.of(before, after)).isSubsetOf(Outcome.LATE, Outcome.EXPIRED);
        assertThat(pipeline.refused.refusalsOf("ancient"))
                .singleElement()
                .asString()
                .matches("(%s|%s): .*".formatted(before.reason(), after.reason()));
    }

    @Test
    void aProducersSlowClockCostsNoRecordItsOutcome() throws Exception {
        long now = System.currentTimeMillis();
        kafka.createTopic("skewed", 1);
        // Their own times are far ahead, so each that is read is refused, however slow this machine is.
        for (int i = 0; i < 4000; i++) {
            var _ = kafka.send(
                    "skewed",
                    now - 60_000,
                    "slow clock",
                    "{'device':1,'time':%d,'edge':3,'offset_m':1}".formatted(now + 3_600_000));
        }
        kafka.connect("positions", pipeline.client.servers(), Map.of("name", "skewed", "topics", "skewed"));
        kafka.awaitCommit("skewed", 3999);
        kafka.await(
                "every outcome", () -> pipeline.refused.refusalsOf("slow clock").size() >= 4000);
        assertThat(pipeline.refused.refusalsOf("slow clock")).allMatch(refusal -> refusal.startsWith("early"));
    }

    @Test
    void theSecondOfTwoDevicesWithOneHashIsADeadLetterWhicheverTaskReadsIt() throws Exception {
        Clashes.Pair pair = Clashes.ONE;
        // A cluster of their own, since other tests count the rider's matches.
        try (LocalCluster other = LocalCluster.start(
                        Pipeline.GRAPH,
                        folder.resolve("other"),
                        new ClusterSettings(1, null, null, 1, null, null, 30_000L, null, null),
                        1);
                TailwatchClient client = new TailwatchClient(other.clientOptions())) {
            for (String device : List.of(pair.first(), pair.second())) {
                kafka.createTopic(device, 1);
                kafka.connect("positions", client.servers(), Map.of("name", device, "topics", device));
            }
            long now = System.currentTimeMillis();
            for (String device : List.of(pair.first(), pair.second())) {
                now += 1000;
                String json = "{'device':'%s','time':%d,'edge':3,'offset_m':1}".formatted(device, now);
                kafka.awaitCommit(
                        device, kafka.send(device, now, device, json).get().offset());
                kafka.order("DELETE", "/connectors/" + device, "");
            }
            kafka.await(
                    "its dead letter",
                    () -> !pipeline.refused.refusalsOf(pair.second()).isEmpty());
            assertThat(pipeline.refused.refusalsOf(pair.second()))
                    .singleElement()
                    .asString()
                    .contains("invalid", "same hash");
            assertThat(pipeline.refused.refusalsOf(pair.first())).isEmpty();
        }
    }
}
