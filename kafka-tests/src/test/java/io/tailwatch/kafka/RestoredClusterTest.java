package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.control.QueryFile;
import io.tailwatch.control.QueryFileReader;
import io.tailwatch.model.Names;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.ServerProcess;
import io.tailwatch.tools.backup.Backup;
import io.tailwatch.tools.backup.Restore;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class RestoredClusterTest {
    @Test
    void aResetOfTheRidesOffsetsBringsBackWhatTheBackupLacksAndRevivesNothing(@TempDir Path folder) throws Exception {
        Path backup = folder.resolve("backup");
        try (Kafka kafka = new Kafka(folder);
                LocalCluster lost =
                        LocalCluster.start(Pipeline.GRAPH, folder.resolve("lost"), Pipeline.settings(1), 1);
                Pipeline pipeline = new Pipeline(kafka, lost)) {
            pipeline.connect(pipeline.client.servers());
            for (String ride : List.of("kept", "ended before", "ended over HTTP", "ended after")) {
                pipeline.startRide(ride, "");
            }
            kafka.awaitCommit("rides", pipeline.endRide("ended before", ""));
            pipeline.client.endQuery("ended over HTTP");
            long version = pipeline.versionOf("kept");
            try (InputStream in = pipeline.client.open(
                            pipeline.client.servers().getFirst(), "/v1/log/queries", QueryFile.ACCEPT);
                    OutputStream out = Files.newOutputStream(backup)) {
                Backup.write(new QueryFileReader(in, "the reply"), out);
            }
            pipeline.endRide("ended after", "");
            pipeline.startRide("started after", "");
            pipeline.awaitPresent("started after", 3);
            lost.servers().forEach(ServerProcess::kill);

            try (LocalCluster restored = LocalCluster.start(
                            Pipeline.GRAPH,
                            folder.resolve("restored"),
                            Pipeline.settings(1),
                            1,
                            new Restore(backup, note -> {}));
                    TailwatchClient client = new TailwatchClient(restored.clientOptions())) {
                pipeline.connect(client.servers());
                kafka.resetOffsets("rides");
                kafka.awaitCommit("rides", pipeline.endRide("never started", ""));

                Map<Long, JsonNode> standing = Pipeline.standing(client);
                assertThat(standing.values())
                        .extracting(query -> query.get("query_name").asText())
                        .filteredOn(ride -> !ride.startsWith("warm-up"))
                        .containsExactlyInAnyOrder("kept", "started after");
                assertThat(standing.get(Names.number("kept"))
                                .get("added_version")
                                .asLong())
                        .isEqualTo(version);
                pipeline.awaitPresent("started after", 3);
                assertThat(pipeline.awaitPresent("kept", 3).findValuesAsText("device"))
                        .containsExactly(Pipeline.FOLLOWER, Pipeline.BYSTANDER, "cab");
                List<JsonNode> kept = pipeline.results.valuesOf("kept");
                checkThatEachTickIsWrittenOrInAGap(pipeline.results, "kept", kept.getLast());
                // Every query starts again at a restore's first tick.
                JsonNode restart = kept.stream()
                        .filter(result -> result.get("started").asBoolean())
                        .toList()
                        .getLast();
                checkThatEachTickIsWrittenOrInAGap(pipeline.results, "started after", restart);
            }
        }
    }

    private static void checkThatEachTickIsWrittenOrInAGap(Topic results, String ride, JsonNode until) {
        List<Long> ticks = results.valuesOf(ride).stream()
                .map(result -> result.get("tick").asLong())
                .toList();
        List<JsonNode> gaps = results.valuesOf("");
        assertThat(ticks).isSorted().doesNotHaveDuplicates();
        assertThat(LongStream.range(ticks.getFirst(), until.get("tick").asLong()))
                .as("%s, with the gaps %s", ride, gaps)
                .allMatch(tick -> ticks.contains(tick)
                        || gaps.stream()
                                .anyMatch(gap -> gap.get("from_tick").asLong() <= tick
                                        && tick <= gap.get("tick").asLong()));
    }
}
