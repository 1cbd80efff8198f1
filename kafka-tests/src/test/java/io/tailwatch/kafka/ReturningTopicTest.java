package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.model.Names;
import io.tailwatch.tools.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rides whose records share a millisecond and state no time, with a real broker, worker and cluster. */
@Timeout(300)
final class ReturningTopicTest {
    private final long now = System.currentTimeMillis();

    private long write(Kafka kafka, String ride, String event) throws Exception {
        return kafka.send("rides", now, ride, "{'ride':'%s','event':'%s','rider':'ana'}".formatted(ride, event))
                .get()
                .offset();
    }

    @Test
    void anEndCountsThoughItsTopicHasReturnedWithLowerOffsetsAndRedeliveryChangesNothing(@TempDir Path folder)
            throws Exception {
        try (Kafka kafka = new Kafka(folder);
                LocalCluster cluster =
                        LocalCluster.start(Pipeline.GRAPH, folder.resolve("cluster"), Pipeline.settings(1), 1);
                Pipeline pipeline = new Pipeline(kafka, cluster)) {
            kafka.connect("rides", pipeline.client.servers(), Map.of());
            write(kafka, "goes on", "start");
            write(kafka, "same offset", "start");
            write(kafka, "reused", "end");
            write(kafka, "reused", "start");
            long last = write(kafka, "lower offset", "start");
            kafka.awaitCommit("rides", last);
            long version = pipeline.versionOf("reused");
            kafka.resetOffsets("rides");
            kafka.awaitCommit("rides", last);
            assertThat(pipeline.versionOf("reused")).isEqualTo(version);

            kafka.order("DELETE", "/connectors/rides", "");
            kafka.deleteTopic("rides");
            kafka.createTopic("rides", 1);
            write(kafka, "lower offset", "end");
            last = write(kafka, "same offset", "end");
            kafka.connect("rides", pipeline.client.servers(), Map.of("name", "returned"));
            kafka.awaitCommit("returned", last);

            assertThat(pipeline.standing()).containsOnlyKeys(Names.number("goes on"), Names.number("reused"));
        }
    }
}
