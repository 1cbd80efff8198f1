package io.tailwatch.benchmarks.regions;

import io.tailwatch.engine.partition.CostProfile;
import io.tailwatch.paths.map.Cut;
import io.tailwatch.paths.map.RegionMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The way of sharing a spot that lost to cutting it; see journal/sharing-a-spot.md. The balancer cuts the spot as usual, but that
 * only deals out its queries. Every server with a part holds all of the spot's paths, and so probes no other for them.
 */
record SharedSpot(RegionMap map, BitSet ranges) implements Holding {
    /** A range belongs to the spot if its paths cost this many times the city's mean. */
    private static final double LEAST_DENSITY = 6;

    static SharedSpot none(RegionMap map) {
        return new SharedSpot(map, new BitSet());
    }

    static SharedSpot find(RegionMap map, Map<Integer, CostProfile> profiles, int paths) {
        double[] costs = new double[map.owners().length];
        double[] held = new double[costs.length];
        for (CostProfile profile : profiles.values()) {
            // Several servers report a path that is shared already.
            double[] heldHere = new double[costs.length];
            for (CostProfile.Piece piece : profile.pieces()) {
                int range = map.rangeOf(piece.start().key(), piece.start().vehicle());
                costs[range] += piece.cost();
                heldHere[range] += piece.paths();
            }
            Arrays.setAll(held, range -> Math.max(held[range], heldHere[range]));
        }
        double usual = Arrays.stream(costs).sum() / paths;
        // Lonely riders' ranges cost much for their paths too, but those paths are far apart and not what the riders
        // need.
        double[] crowding = new double[costs.length];
        Arrays.setAll(
                crowding,
                range -> held[range]
                        / (map.start(range + 1).key() - map.start(range).key() + 1));
        double usualCrowding = Arrays.stream(crowding).sorted().toArray()[costs.length / 2];
        BitSet ranges = new BitSet();
        for (int range = 0; range < costs.length; range++) {
            ranges.set(range, costs[range] > LEAST_DENSITY * usual * held[range] && crowding[range] >= usualCrowding);
        }
        return new SharedSpot(map, ranges);
    }

    /** A server that has no part of the spot asks one that has. */
    @Override
    public RegionMap seenBy(int server) {
        int[] holders =
                ranges.stream().map(range -> map.owners()[range]).distinct().toArray();
        if (holders.length < 2) {
            return map;
        }
        int holder =
                Arrays.stream(holders).anyMatch(each -> each == server) ? server : holders[server % holders.length];
        TreeMap<Cut, Integer> ownerFrom = new TreeMap<>();
        for (int range = 0; range < map.owners().length; range++) {
            ownerFrom.put(map.start(range), ranges.get(range) ? holder : map.owners()[range]);
        }
        return RegionMap.of(map.number(), map.servers(), ownerFrom);
    }
}
