package io.tailwatch.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.simulator.Phones;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The simulator's phones, whose uploads overtake each other, through a real broker, worker and cluster at the default close delay. */
@Timeout(300)
final class OvertakingPhonesTest {
    private static final int PHONES = 300;
    private static final int TICKS = 15;

    @Test
    void noDeviceGoesBackAndARedeliverySavesNothingMore(@TempDir Path folder) throws Exception {
        var settings = new ClusterSettings(1, null, null, 1, 300, null, null, null, null);
        try (Kafka kafka = new Kafka(folder);
                LocalCluster cluster = LocalCluster.start(Pipeline.GRAPH, folder.resolve("cluster"), settings, 1);
                TailwatchClient client = new TailwatchClient(cluster.clientOptions())) {
            kafka.createTopic("positions", 1);
            kafka.connect("positions", client.servers(), Map.of("tailwatch.max.age.ms", "6000"));
            kafka.awaitCommit("positions", kafka.write("positions", record(PHONES, System.currentTimeMillis(), 0)));

            int uploads = upload(kafka);
            kafka.awaitCommit("positions", uploads);
            List<List<Double>> paths = paths(client);
            int counted = paths.stream().mapToInt(List::size).sum();
            System.out.printf("%d of %d uploads counted%n", counted, uploads);
            assertThat(counted).isPositive();
            assertThat(paths).allSatisfy(path -> assertThat(path).isSorted().doesNotHaveDuplicates());

            kafka.resetOffsets("positions");
            kafka.awaitCommit("positions", uploads);
            assertThat(paths(client)).isEqualTo(paths);
        }
    }

    /** Each phone moves on by a metre a second. Gives the number of uploads. */
    private static int upload(Kafka kafka) throws InterruptedException {
        Phones phones = new Phones(1000, true, 7);
        long first = System.currentTimeMillis() / 1000 + 1;
        long[] vehicles = LongStream.range(0, PHONES).toArray();
        List<Phones.Upload> uploads = LongStream.range(first, first + TICKS)
                .mapToObj(tick -> new PositionBatch(tick, vehicles, new int[PHONES], new int[PHONES]))
                .flatMap(tick -> phones.uploads(tick).stream())
                .sorted(Comparator.comparingLong(Phones.Upload::arrivalMillis))
                .toList();
        for (Phones.Upload upload : uploads) {
            Thread.sleep(Math.max(0, upload.arrivalMillis() - System.currentTimeMillis()));
            String record = record(upload.index(), upload.madeMillis(), upload.madeMillis() / 1000 - first);
            var _ = kafka.send("positions", upload.arrivalMillis(), Integer.toString(upload.index()), record);
        }
        return uploads.size();
    }

    private static String record(int device, long timeMillis, long metres) {
        return "{'device':%d,'time':%d,'edge':3,'offset_m':%d}".formatted(device, timeMillis, metres);
    }

    private static List<List<Double>> paths(TailwatchClient client) throws InterruptedException {
        // A path has no tick that is yet to begin.
        Thread.sleep(4000);
        List<List<Double>> paths = new ArrayList<>();
        for (int phone = 0; phone < PHONES; phone++) {
            paths.add(client.request("GET", "/v1/vehicles/" + phone + "/path", null).findValues("offset_m").stream()
                    .map(offset -> offset.asDouble())
                    .toList());
        }
        return paths;
    }
}
