package io.tailwatch.control.steering;

import io.tailwatch.engine.partition.Balancer;
import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.engine.partition.CostProfile.Piece;
import io.tailwatch.model.Schedule;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.PathKeys;
import io.tailwatch.paths.map.RegionMap;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.transport.Liveness;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Draws region maps. For one worker at a time. */
final class MapMaker {
    private static final Logger LOG = LoggerFactory.getLogger(MapMaker.class);

    /** The rest of a region's room is for paths in transit, and for what the reports got wrong. */
    private static final double PLANNED_FULLNESS = 0.85;

    /** Until regions report, vehicles are taken to be where the roads are. */
    private final long[] roadKeys;

    private final Balancer balancer;

    MapMaker(RoadIndex roads, Window window, Schedule schedule, Liveness liveness) {
        balancer = new Balancer(
                schedule.manual() ? Balancer.ENDLESS_TICK : Duration.ofMillis(schedule.tickMillis()),
                server -> RegionRoom.of(liveness, server)
                        .map(room -> (long) (PLANNED_FULLNESS * (double) room.paths()))
                        .orElse(Long.MAX_VALUE));
        roadKeys = new PathKeys(window, roads.plane()).ofRoads(roads.graph());
    }

    /** Whether every region has said that it holds no paths, which leaves the balancer nothing to go by. */
    static boolean isEmpty(RegionMap map, Map<Integer, CostProfile> reports) {
        return Arrays.stream(map.servers())
                .allMatch(server -> reports.containsKey(server)
                        && reports.get(server).pieces().isEmpty());
    }

    RegionMap guess(int[] servers) {
        return RegionMap.sharing(0, servers, roadKeys);
    }

    /** Shares the regions of the servers that are not up among the map's others. */
    RegionMap recover(RegionMap map, Map<Integer, CostProfile> reports, int[] up) {
        int[] survivors = Arrays.stream(up).filter(map::includes).toArray();
        return survivors.length == 0
                ? guess(up)
                : balance(map, reports, survivors, Double.MAX_VALUE).orElse(map);
    }

    /** A better map for these servers, if there is one. */
    Optional<RegionMap> balance(RegionMap map, Map<Integer, CostProfile> reports, int[] servers, double strain) {
        if (isEmpty(map, reports) && !Arrays.equals(servers, map.servers())) {
            return Optional.of(guess(servers));
        }
        Map<Integer, CostProfile> profiles = profiles(map, reports);
        Optional<RegionMap> next = balancer.next(map, profiles, servers, strain);
        if (LOG.isDebugEnabled()) {
            LOG.debug(
                    "{} map by {}",
                    next.isPresent() ? "A new" : "No new",
                    profiles.entrySet().stream()
                            .map(each -> describe(each.getKey(), each.getValue()))
                            .toList());
        }
        return next;
    }

    private String describe(int server, CostProfile profile) {
        return String.format(
                Locale.ROOT,
                "%d: cost %d ms, took %d%s, stretch %.1f, lateness %.1f, slowness %.2f",
                server,
                profile.predictedNanos() / 1_000_000,
                profile.measuredNanos() / 1_000_000,
                profile.pace().cutShort() ? " and was cut short" : "",
                profile.pace().stretch(),
                profile.pace().lateness(),
                balancer.slowness(server));
    }

    /** Nearly the same map, with nothing left of where vehicles were: each cut moves up to the next place in the newest reports. */
    RegionMap recut(RegionMap map, Map<Integer, CostProfile> reports) {
        NavigableSet<Cut> places = profiles(map, reports).values().stream()
                .flatMap(report -> report.pieces().stream().map(Piece::start))
                .collect(Collectors.toCollection(TreeSet::new));
        NavigableMap<Cut, Integer> ownerFrom = new TreeMap<>(Map.of(Cut.FIRST, map.owners()[0]));
        for (int range = 1; range < map.owners().length; range++) {
            Cut place = places.ceiling(map.start(range));
            if (place != null) {
                ownerFrom.put(place, map.owners()[range]);
            }
        }
        return RegionMap.of(map.number(), map.servers(), ownerFrom);
    }

    /** Whether it says nothing of any vehicle. */
    boolean isByRoads(RegionMap map) {
        return guess(map.servers()).renumbered(map.number()).equals(map);
    }

    /** The reports that are as new as any of the map's regions', or else the roads. */
    Map<Integer, CostProfile> profiles(RegionMap map, Map<Integer, CostProfile> reports) {
        long oldest = oldestReport(map, reports);
        if (oldest == Long.MIN_VALUE) {
            List<Piece> roads = LongStream.of(roadKeys)
                    .mapToObj(key -> new Piece(new Cut(key, 0), 1, 1))
                    .toList();
            return Map.of(map.servers()[0], new CostProfile(oldest, roads, 0));
        }
        Map<Integer, CostProfile> profiles = new TreeMap<>(reports);
        profiles.values().removeIf(report -> report.tick() < oldest);
        return profiles;
    }

    /** The tick of the oldest report from the map's regions, or the least of all ticks if one has sent none. */
    static long oldestReport(RegionMap map, Map<Integer, CostProfile> reports) {
        return Arrays.stream(map.servers())
                .mapToLong(server ->
                        reports.containsKey(server) ? reports.get(server).tick() : Long.MIN_VALUE)
                .min()
                .orElseThrow();
    }
}
