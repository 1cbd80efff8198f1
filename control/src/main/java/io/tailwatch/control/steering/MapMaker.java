package io.tailwatch.control.steering;

import io.tailwatch.engine.partition.Balancer;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.paths.PathKeys;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Draws region maps. For one worker at a time. */
final class MapMaker {
    private static final int SAMPLED_ROADS = 16_384;

    /** Until regions report, vehicles are taken to be where the roads are. */
    private final long[] roadKeys;

    private final Balancer balancer = new Balancer();

    MapMaker(RoadIndex roads, Window window) {
        PathKeys keys = new PathKeys(window, roads.plane());
        int edges = roads.graph().edgeCount();
        roadKeys = LongStream.range(0, SAMPLED_ROADS)
                .map(i -> keys.key(roads.plane().locate(Point.of((int) (i * edges / SAMPLED_ROADS), 0))))
                .sorted()
                .toArray();
    }

    /** Whether every region has said that it holds no paths, which leaves the balancer nothing to go by. */
    static boolean isEmpty(RegionMap map, Map<Integer, RegionReport> reports) {
        return Arrays.stream(map.servers())
                .allMatch(server ->
                        reports.containsKey(server) && reports.get(server).empty());
    }

    RegionMap guess(int[] servers) {
        return RegionMap.sharing(0, servers, roadKeys);
    }

    /** Shares the regions of the servers that are not up among the map's others. */
    RegionMap recover(RegionMap map, Map<Integer, RegionReport> reports, int[] up) {
        int[] survivors = Arrays.stream(up).filter(map::includes).toArray();
        if (survivors.length == 0 || isEmpty(map, reports)) {
            return guess(up);
        }
        return survivors.length == map.servers().length
                ? map
                : balancer.next(map, profiles(map, reports), survivors).orElseThrow();
    }

    /** A better map for these servers, if there is one. */
    Optional<RegionMap> balance(RegionMap map, Map<Integer, RegionReport> reports, int[] servers, double strain) {
        return isEmpty(map, reports) && !Arrays.equals(servers, map.servers())
                ? Optional.of(guess(servers))
                : balancer.next(map, profiles(map, reports), servers, strain);
    }

    private static Map<Integer, CostProfile> profiles(RegionMap map, Map<Integer, RegionReport> reports) {
        Map<Integer, CostProfile> profiles = new TreeMap<>();
        reports.forEach((server, report) -> {
            if (map.includes(server)) {
                profiles.put(server, report.profile());
            }
        });
        return profiles;
    }
}
