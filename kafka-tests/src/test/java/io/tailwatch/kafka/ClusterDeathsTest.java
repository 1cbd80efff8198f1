package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.ServerProcess;
import io.tailwatch.tools.standby.StandbyOf;
import io.tailwatch.tools.standby.Switching;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class ClusterDeathsTest {
    @Test
    void noTickIsSkippedOrRepeatedThroughTheDeathOfOneServerOrAllNorThroughASwitch(@TempDir Path folder)
            throws Exception {
        try (Kafka kafka = new Kafka(folder);
                LocalCluster cluster =
                        LocalCluster.start(Pipeline.GRAPH, folder.resolve("first"), Pipeline.settings(3), 1);
                LocalCluster standby = LocalCluster.start(
                        Pipeline.GRAPH,
                        folder.resolve("second"),
                        new ClusterSettings(1, null, null, 1, null, null, null, null, null),
                        1,
                        new StandbyOf(cluster.folder(), cluster.clientOptions()));
                Pipeline pipeline = new Pipeline(kafka, cluster, standby)) {
            pipeline.connect(pipeline.client.servers());
            pipeline.startRide("long", "");
            pipeline.awaitPresent("long", 3);

            cluster.servers().getFirst().kill();
            pipeline.awaitPresent("long", 3);

            cluster.servers().forEach(ServerProcess::kill);
            long unsettled = kafka.write(
                    "positions",
                    "{'device':'b','time':%d,'edge':3,'offset_m':1}".formatted(System.currentTimeMillis()));
            kafka.awaitFlush("positions");
            assertThat(kafka.committed("positions")).isLessThanOrEqualTo(unsettled);
            for (var server : cluster.servers()) {
                server.start();
            }
            pipeline.awaitPresent("long", 3);
            kafka.awaitCommit("positions", unsettled);

            new Switching(standby.folder().config().clusterId(), standby.clientOptions(), note -> {}).takeOver(false);
            assertThat(pipeline.awaitPresent("long", 3).findValuesAsText("device"))
                    .containsExactly(Pipeline.FOLLOWER, Pipeline.BYSTANDER, "cab");

            pipeline.endAndCheckEveryTick("long");
        }
    }
}
