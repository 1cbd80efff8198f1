package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.wire.WireQuery;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.oracle.Oracle;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** Two roads and a dozen vehicles, of which the later ones are often silent. */
record Town(RoadGraph graph, Path folder, String fingerprint) {
    static Town in(Path folder, int lengthDm) {
        RoadGraph graph = new RoadGraph(
                new RoadGraph.Nodes(
                        new long[] {1, 2, 3}, new double[] {10, 10.001, 10.001}, new double[] {20, 20, 20.001}),
                new RoadGraph.Edges(new int[] {0, 3}, new int[] {0, 1}, new int[] {1, 2}, new int[] {lengthDm, 1200}));
        GraphFolder.write(graph, folder);
        return new Town(graph, folder, GraphFolder.fingerprint(folder));
    }

    static PositionBatch traffic(long tick) {
        SplittableRandom random = new SplittableRandom(tick);
        PositionBatch.Builder batch = new PositionBatch.Builder(tick);
        for (long vehicle = 0; vehicle < 12; vehicle++) {
            if (random.nextLong(vehicle + 2) < 2) {
                batch.add(vehicle, 3 * random.nextInt(2), random.nextInt(1201));
            }
        }
        return batch.build();
    }

    static WireQuery query(long rider, long firstTick, Long lastTick) {
        return new WireQuery(
                7L,
                null,
                rider,
                null,
                3,
                null,
                "app",
                List.of(0L),
                null,
                null,
                null,
                firstTick,
                lastTick,
                null,
                null,
                null,
                null,
                null);
    }

    /** The oracle's results, as text. */
    List<String> results(int window, LongFunction<PositionBatch> positions, long rider, long from, long until) {
        Oracle oracle = new Oracle(graph, window);
        LongStream.rangeClosed(0, until).mapToObj(positions).forEach(oracle::add);
        return LongStream.rangeClosed(from, until)
                .mapToObj(tick -> oracle.answer(query(rider, 0, null).standing().query(), tick)
                        .toString())
                .toList();
    }
}
