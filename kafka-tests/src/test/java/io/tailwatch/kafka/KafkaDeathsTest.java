package io.tailwatch.kafka;

import io.tailwatch.tools.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
final class KafkaDeathsTest {
    @Test
    void noTickIsSkippedOrRepeatedThroughTheDeathOfTheWorkerOrTheBroker(@TempDir Path folder) throws Exception {
        try (Kafka kafka = new Kafka(folder);
                LocalCluster cluster =
                        LocalCluster.start(Pipeline.GRAPH, folder.resolve("cluster"), Pipeline.settings(1), 1);
                Pipeline pipeline = new Pipeline(kafka, cluster)) {
            pipeline.connect(pipeline.client.servers());
            pipeline.startRide("long", "");
            pipeline.awaitPresent("long", 3);

            kafka.worker.kill();
            long then = System.currentTimeMillis() - 20_000;
            for (int i = 0; i < 50_000; i++) {
                var _ = kafka.send(
                        "positions",
                        then,
                        "backlog",
                        "{'device':'%d','time':%d,'edge':3,'offset_m':1}".formatted(1000 + i, then));
            }
            kafka.worker.start();
            pipeline.awaitPresent("long", 3);

            kafka.broker.kill();
            kafka.broker.start();
            pipeline.awaitPresent("long", 3);

            pipeline.endAndCheckEveryTick("long");
            kafka.await(
                    "the backlog's dead letters",
                    () -> pipeline.refused.refusalsOf("backlog").size() >= 50_000);
        }
    }
}
