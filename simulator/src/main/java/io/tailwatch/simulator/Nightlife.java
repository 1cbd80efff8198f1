package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Who does what in {@link Scenario#COUNTRY_NIGHT}, by place in an area's traffic. */
final class Nightlife {
    private static final int NODES_PER_VENUE = 50_000;
    private static final int VENUE_NODES = 60;

    private final Fleet fleet;
    private final int venueTree;
    private final int[] venueNodes;

    /** Half of the crowds' riders are at their venues already. {@code city} chooses those, in its inner quarter. */
    Nightlife(RoadGraph graph, Geography places, Fleet fleet, int riderCount, SplittableRandom city) {
        this.fleet = fleet;
        int[] venues = city.doubles(1 + graph.nodeCount() / NODES_PER_VENUE, 0, 0.25)
                .mapToInt(places::nodeAt)
                .toArray();
        ShortestPaths ways = new ShortestPaths(graph, venues);
        venueNodes = Arrays.copyOf(ways.nearestFirst(), Math.min(graph.nodeCount(), venues.length * VENUE_NODES));
        venueTree = fleet.addTree(RouteTree.around(graph, ways, venueNodes.length));
        fleet.spread(
                IntStream.range(0, riderCount).filter(rider -> rider % 20 == 1).toArray(), venueTree);
    }

    /** One seat in ten starts each new ride at a venue, so the crowds grow. No such seat is followed or shares a car. */
    void startRide(int rider, SplittableRandom random) {
        if (rider % 10 == 1) {
            fleet.place(rider, venueTree, venueNodes[random.nextInt(venueNodes.length)]);
        }
    }

    /** Whether this seat has no query until demand jumps. */
    static boolean waitsForTheJump(int rider) {
        return rider % 5 == 3;
    }

    /** Puts phones together: of 20 riders, three share one car and two another, and ten have a driver who reports. */
    static void shareCars(long[] positions, int riderCount, int firstOrdinary) {
        for (int rider = 0; rider < riderCount; rider++) {
            if (rider % 10 == 5 || rider % 20 == 6) {
                positions[rider] = positions[rider - 1];
            }
        }
        // The other vehicles are in map order, so the drivers are taken evenly from them.
        int ordinary = positions.length - firstOrdinary;
        int drivers = Math.min(riderCount, ordinary) / 2;
        for (int driver = 0; driver < drivers; driver++) {
            positions[firstOrdinary + (int) ((long) driver * ordinary / drivers)] = positions[2 * driver];
        }
    }
}
