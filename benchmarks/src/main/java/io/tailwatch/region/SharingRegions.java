package io.tailwatch.region;

import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.function.UnaryOperator;

/** Makes regions that hold the paths of one map and answer the queries of another, which the product's never do. */
public final class SharingRegions {
    private SharingRegions() {}

    public static Region create(
            RoadIndex roads, Window window, int shards, int server, UnaryOperator<RegionMap> queryOwners) {
        return new Region(roads, window, shards, server, queryOwners);
    }
}
