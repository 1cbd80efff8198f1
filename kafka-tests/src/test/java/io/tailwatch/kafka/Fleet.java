package io.tailwatch.kafka;

import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;

/** The benchmarks' devices. Each has a UUID, and stands somewhere in a generated city. */
final class Fleet {
    final Path graph;
    private final String[] devices;
    private final String[] places;

    Fleet(Path folder, int size) throws IOException {
        RoadGraph roads = CityGenerator.generate(10_000, 1);
        graph = folder.resolve("graph");
        GraphFolder.write(roads, graph);
        boolean byEdge = Boolean.getBoolean("edges");
        SplittableRandom random = new SplittableRandom(1);
        devices = new String[size];
        places = new String[size];
        for (int i = 0; i < size; i++) {
            devices[i] = new UUID(random.nextLong(), random.nextLong()).toString();
            int edge = random.nextInt(roads.edgeCount());
            int offsetDm = random.nextInt(roads.lengthDm(edge) + 1);
            long point = roads.point(roads.edgeId(edge), offsetDm);
            places[i] = byEdge
                    ? "'edge':" + roads.edgeId(edge) + ",'offset_m':" + offsetDm / 10.0
                    : String.format(Locale.ROOT, "'lat':%.6f,'lon':%.6f", roads.pointLat(point), roads.pointLon(point));
        }
    }

    void report(Kafka kafka, int device, long millis) {
        String id = devices[device];
        var _ = kafka.send(
                "positions", millis, id, "{'device':'" + id + "','time':" + millis + "," + places[device] + "}");
    }
}
