package io.tailwatch.kafka;

import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * How many positions a second the sink settles from JSON with UUIDs. It drains a full topic into one server whose ticks stay
 * open meanwhile. Run it in this module's folder: {@code SinkBenchmark SCRATCH TASKS json|bytes edge|coordinates}.
 */
final class SinkBenchmark {
    private static final int DEVICES = 500_000;
    private static final int TICKS = 8;
    private static final int PARTITIONS = 4;

    private SinkBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Files.createDirectories(Path.of(arguments[0]));
        String place = arguments[3].equals("edge") ? "'edge':3,'offset_m':90.5" : "'lat':10.001012,'lon':20.001234";
        Map<String, String> changes = new HashMap<>(Map.of("tasks.max", arguments[1]));
        if (arguments[2].equals("bytes")) {
            changes.put("value.converter", "org.apache.kafka.connect.converters.ByteArrayConverter");
        }
        ClusterSettings settings = new ClusterSettings(1, null, null, null, 3, 5000L, 60_000L, null, null);
        try (Kafka kafka = new Kafka(folder, List.of("-Xmx2g", "-XX:+UseParallelGC"));
                LocalCluster cluster =
                        LocalCluster.start(Path.of("../examples/corner"), folder.resolve("cluster"), settings, 1);
                Topic refused = kafka.read("positions-refused")) {
            kafka.createTopic("positions", PARTITIONS);
            List<String> devices = Stream.generate(() -> UUID.randomUUID().toString())
                    .limit(DEVICES)
                    .toList();
            long first = System.currentTimeMillis() - 15_000;
            for (int tick = 0; tick < TICKS; tick++) {
                long millis = first + tick * 5000L;
                for (String device : devices) {
                    var _ = kafka.send(
                            "positions",
                            millis,
                            device,
                            "{'device':'" + device + "','time':" + millis + "," + place + "}");
                }
            }
            kafka.connect("positions", cluster.clientOptions().servers(), changes);

            // The first quarter names the devices and warms the worker up.
            long all = (long) DEVICES * TICKS;
            kafka.await("a quarter", () -> kafka.committed("positions") >= all / 4);
            long start = System.nanoTime();
            long timed = all - kafka.committed("positions");
            kafka.await("the rest", () -> kafka.committed("positions") == all);
            System.out.printf(
                    "%.0f positions/s, %d dead letters seen%n",
                    timed * 1e9 / (System.nanoTime() - start), refused.soFar().size());
        }
    }
}
