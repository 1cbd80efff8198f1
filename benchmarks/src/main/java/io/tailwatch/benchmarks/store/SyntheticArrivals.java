package io.tailwatch.benchmarks.store;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Traffic;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Traffic as replicas get it: sparse ids, a new order every tick, and each tick's second half among the next one's. */
final class SyntheticArrivals {
    /** One shard's positions of one entry. */
    record Part(int shard, long tick, long[] vehicles, long[] points) {}

    private static final int ENTRIES_PER_TICK = 10;

    private final RoadGraph graph;
    private final Traffic traffic;
    private final int shards;
    private final Random random = new Random();
    private List<Part> late = List.of();

    SyntheticArrivals(RoadGraph graph, Traffic traffic, int shards) {
        this.graph = graph;
        this.traffic = traffic;
        this.shards = shards;
    }

    /** What comes between the seals of {@code tick - 2} and {@code tick - 1}. */
    List<Part> during(long tick) {
        PositionBatch batch = traffic.next(tick);
        int[] order = IntArrays.shuffle(IntStream.range(0, batch.size()).toArray(), random);
        List<Part> parts = IntStream.range(0, ENTRIES_PER_TICK)
                .parallel()
                .mapToObj(entry -> split(batch, order, entry))
                .flatMap(List::stream)
                .toList();
        List<Part> now = new ArrayList<>();
        for (int i = 0; i < parts.size() / 2; i++) {
            now.add(parts.get(i));
            if (i < late.size()) {
                now.add(late.get(i));
            }
        }
        late = parts.subList(parts.size() / 2, parts.size());
        return now;
    }

    private List<Part> split(PositionBatch batch, int[] order, int entry) {
        var vehicles =
                IntStream.range(0, shards).mapToObj(_ -> new LongArrayList()).toList();
        var points =
                IntStream.range(0, shards).mapToObj(_ -> new LongArrayList()).toList();
        for (int n = entry; n < order.length; n += ENTRIES_PER_TICK) {
            long vehicle = Traffic.sparse(batch.vehicles()[order[n]]);
            int shard = Math.floorMod(HashCommon.mix(vehicle), shards);
            vehicles.get(shard).add(vehicle);
            points.get(shard).add(graph.point(batch.edgeIds()[order[n]], batch.offsetsDm()[order[n]]));
        }
        return IntStream.range(0, shards)
                .mapToObj(shard -> new Part(
                        shard,
                        batch.tick(),
                        vehicles.get(shard).toLongArray(),
                        points.get(shard).toLongArray()))
                .toList();
    }
}
