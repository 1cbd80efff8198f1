package io.tailwatch.log.assembly;

import io.tailwatch.log.Overload;
import io.tailwatch.model.Outcome;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.handoff.PathRoster;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.paths.map.RegionView;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.transport.ClusterConfig;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A small road graph for the log's tests, and ways to make and read positions on it. */
public final class Town {
    public static final RoadIndex ROADS = RoadIndexes.build(CityGenerator.generate(200, 1));

    private Town() {}

    static long point(SplittableRandom random) {
        int edge = random.nextInt(ROADS.graph().edgeCount());
        return Point.of(edge, random.nextInt(ROADS.graph().lengthDm(edge) + 1));
    }

    public static long[] points(SplittableRandom random, int count) {
        return LongStream.generate(() -> point(random)).limit(count).toArray();
    }

    /** A new region's request for all of a shard's paths. */
    public static byte[] allPaths(ClusterConfig config, int shard, long tick) {
        var window = new Window(config.window());
        var want = new RegionView(tick, window.epochOf(tick), RegionMap.even(1, new int[] {0}));
        return new PathRoster(window, config.shards(), 0).request(shard, want);
    }

    public static List<Outcome> outcomes(byte[] codes) {
        return IntStream.range(0, codes.length)
                .mapToObj(i -> Overload.outcomeOf(codes[i]))
                .toList();
    }
}
