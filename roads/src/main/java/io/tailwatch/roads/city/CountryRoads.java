package io.tailwatch.roads.city;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Adds long roads without junctions round a generated city. They alternate: a dead end, then a loop back to the city. */
public final class CountryRoads {
    public static final int MAX_ROADS = 10_000;

    private static final int NONE = -1;
    private static final double BEND_METRES = 250;
    private static final int BENDS_PER_KM = 4;
    private static final int SHORTEST_KM = 20;
    private static final int LONGEST_KM = 1000;
    private static final double SWAY_METRES = 80;

    private final RoadGraph city;
    private final SplittableRandom random;
    private final GraphBuilder builder;
    private final double centreLat;
    private final double centreLon;
    private final double metresPerDegreeEast;
    private long nextNodeId;

    private CountryRoads(RoadGraph city, long seed) {
        this.city = city;
        random = new SplittableRandom(seed);
        builder = GraphBuilder.part(city, _ -> true);
        centreLat = nodes().mapToDouble(city::lat).average().orElseThrow();
        centreLon = nodes().mapToDouble(city::lon).average().orElseThrow();
        metresPerDegreeEast = Earth.metresPerDegreeEast(centreLat);
        nextNodeId = nodes().mapToLong(city::nodeId).max().orElseThrow() + 1;
    }

    /** The city with this many roads, evenly round it, that each lead 20 to 40 km away. */
    public static RoadGraph around(RoadGraph city, int count, long seed) {
        return around(city, count, 2 * SHORTEST_KM, seed);
    }

    /** The same with roads that lead from 20 km to so far away. */
    public static RoadGraph around(RoadGraph city, int count, int farthestKm, long seed) {
        if (farthestKm < SHORTEST_KM || farthestKm > LONGEST_KM) {
            throw new BadInputException(
                    "country roads lead from %d to %d km away, not %d".formatted(SHORTEST_KM, LONGEST_KM, farthestKm));
        }
        if (count < 0 || count > MAX_ROADS) {
            throw new BadInputException("a city has from 0 to %d country roads, not %d".formatted(MAX_ROADS, count));
        }
        return count == 0 ? city : new CountryRoads(city, seed).add(count, farthestKm);
    }

    private RoadGraph add(int count, int farthestKm) {
        int[] gates = outermost(2 * count);
        for (int road = 0; road < count; road++) {
            double bearing = 2 * Math.PI * road / count;
            int bends = random.nextInt(BENDS_PER_KM * SHORTEST_KM, BENDS_PER_KM * farthestKm + 1);
            int end = leadOut(gates[2 * road], bearing, bends);
            if (road % 2 == 1) {
                join(end, leadOut(gates[2 * road + 1], bearing, bends));
            }
        }
        return builder.build();
    }

    /** The farthest node in each sector, anticlockwise from the east. An empty sector takes the one before it. */
    private int[] outermost(int sectors) {
        int[] farthest = new int[sectors];
        Arrays.fill(farthest, NONE);
        nodes().forEach(node -> {
            double turns = StrictMath.atan2(north(node), east(node)) / (2 * Math.PI);
            int sector = Math.floorMod(Math.round(turns * sectors), sectors);
            if (farthest[sector] == NONE || radius(node) > radius(farthest[sector])) {
                farthest[sector] = node;
            }
        });
        for (int i = 1; i < 2 * sectors; i++) {
            if (farthest[i % sectors] == NONE) {
                farthest[i % sectors] = farthest[(i - 1) % sectors];
            }
        }
        return farthest;
    }

    /** Draws a winding road away from the gate, and returns its last node. */
    private int leadOut(int gate, double bearing, int bends) {
        double cos = StrictMath.cos(bearing);
        double sin = StrictMath.sin(bearing);
        int last = gate;
        for (int bend = 1; bend <= bends; bend++) {
            double sway = random.nextDouble(-SWAY_METRES, SWAY_METRES);
            double x = east(gate) + bend * BEND_METRES * cos - sway * sin;
            double y = north(gate) + bend * BEND_METRES * sin + sway * cos;
            int node = builder.addNode(
                    nextNodeId++,
                    Earth.roundDegrees(centreLat + y / Earth.METRES_PER_DEGREE),
                    Earth.roundDegrees(centreLon + x / metresPerDegreeEast));
            join(last, node);
            last = node;
        }
        return last;
    }

    private void join(int from, int to) {
        builder.addEdge(builder.edgeCount(), from, to, (int) Math.ceil(10 * builder.straightMetres(from, to)));
    }

    private IntStream nodes() {
        return IntStream.range(0, city.nodeCount());
    }

    private double east(int node) {
        return (city.lon(node) - centreLon) * metresPerDegreeEast;
    }

    private double north(int node) {
        return (city.lat(node) - centreLat) * Earth.METRES_PER_DEGREE;
    }

    private double radius(int node) {
        return StrictMath.hypot(east(node), north(node));
    }
}
