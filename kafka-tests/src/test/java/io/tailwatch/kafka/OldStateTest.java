package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.model.Names;
import io.tailwatch.model.Query;
import io.tailwatch.tools.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class OldStateTest {
    @Test
    void aRunningRideTakesItsNamesAndItsOrderFromTheStateTopicOfRelease060(@TempDir Path folder) throws Exception {
        try (Kafka kafka = new Kafka(folder);
                LocalCluster cluster =
                        LocalCluster.start(Pipeline.GRAPH, folder.resolve("cluster"), Pipeline.settings(1), 1);
                Pipeline pipeline = new Pipeline(kafka, cluster)) {
            long now = System.currentTimeMillis();
            long trip = Names.number("trip");
            long version = pipeline.client
                    .addQuery(new Query(
                            trip,
                            Names.number(Pipeline.RIDER),
                            10,
                            "kafka",
                            List.of(),
                            Query.AT_ONCE,
                            now / 500 + 172_800))
                    .addedVersion();
            String mark =
                    "'ride':{'id':'%s','ends':%s,'millis':%d,'stated':true,'topic':'rides','partition':0,'offset':%d,"
                            + "'sink':{'connector':'rides','feed':'kafka'},'nanos':0}";
            kafka.createTopic("tailwatch-state", 1);
            for (String entry : List.of(
                    "'device':'" + Pipeline.RIDER + "'",
                    mark.formatted("trip", false, now, 0),
                    "'span':{'feed':'kafka','query':%d,'first_millis':1,'last_millis':2}".formatted(trip),
                    mark.formatted("over", true, now, 1))) {
                kafka.send("tailwatch-state", now, "{\"format\":1," + entry.replace('\'', '"') + "}", "")
                        .get();
            }
            pipeline.startRide("over", ",'time':" + (now - 1000));
            pipeline.startRide("older than the floor", ",'time':" + (now - 7_200_000));

            pipeline.connect(pipeline.client.servers());

            Map<Long, JsonNode> standing = pipeline.standing();
            assertThat(standing).doesNotContainKeys(Names.number("over"), Names.number("older than the floor"));
            assertThat(standing.get(trip).get("rider_name").asText()).isEqualTo(Pipeline.RIDER);
            assertThat(pipeline.versionOf("trip")).isEqualTo(version);
            pipeline.awaitPresent("trip", 3);
            kafka.awaitCommit("rides", pipeline.endRide("trip", ""));
            assertThat(pipeline.standing()).doesNotContainKey(trip);
        }
    }
}
