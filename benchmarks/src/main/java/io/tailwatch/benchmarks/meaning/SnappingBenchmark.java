package io.tailwatch.benchmarks.meaning;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import io.tailwatch.roads.TrackSnapper;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Prints how often noisy coordinates double a follower's score, for each way of snapping. A rider drives at random, obeying
 * one-way roads and mostly keeping straight on, and a follower takes the same way some seconds later.
 */
public final class SnappingBenchmark {
    private static final int WINDOW = 60;
    private static final int PAIRS = 4000;
    private static final double METRES_A_TICK = 10;

    /** Forward is from the edge's {@code from} end. */
    private record Leg(int edge, boolean forward) {}

    private record Place(long point, double bearing) {}

    private final RoadGraph graph;
    private final Random random;

    private SnappingBenchmark(RoadGraph graph, long seed) {
        this.graph = graph;
        random = new Random(seed);
    }

    public static void main(String[] args) {
        if (args.length != 5) {
            System.err.println("usage: SnappingBenchmark GRAPH_FOLDER NOISE_METRES NOISE_DEGREES LAG_TICKS SEED");
            System.exit(2);
        }
        RoadIndex index = RoadIndexes.open(Path.of(args[0]));
        new SnappingBenchmark(index.graph(), Long.parseLong(args[4]))
                .run(
                        index.newDistances(),
                        Double.parseDouble(args[1]),
                        Double.parseDouble(args[2]),
                        Integer.parseInt(args[3]));
    }

    private void run(Distances distances, double metres, double degrees, int lag) {
        Snapper snapper = new Snapper(graph);
        TrackSnapper tracks = new TrackSnapper(graph, snapper);
        Map<String, Function<List<Fix>, long[]>> ways = new LinkedHashMap<>();
        Function<List<Fix>, long[]> alone =
                fixes -> fixes.stream().mapToLong(snapper::snap).toArray();
        ways.put("nearest road", fixes -> alone.apply(withoutBearings(fixes)));
        ways.put("bearing", alone);
        ways.put("track", fixes -> tracks.snap(withoutBearings(fixes)));
        ways.put("track and bearing", tracks::snap);
        Map<String, Integer> doubled = new LinkedHashMap<>();
        for (int pair = 0; pair < PAIRS; pair++) {
            List<Place> way = drive(WINDOW + lag);
            List<Place> rider = way.subList(lag, WINDOW + lag);
            List<Place> follower = way.subList(0, WINDOW);
            long truth = score(distances, points(rider), points(follower));
            List<Fix> riderFixes = observe(rider, metres, degrees);
            List<Fix> followerFixes = observe(follower, metres, degrees);
            ways.forEach((name, snap) -> {
                long seen = score(distances, snap.apply(riderFixes), snap.apply(followerFixes));
                doubled.merge(name, seen >= 2 * truth ? 1 : 0, Integer::sum);
            });
        }
        doubled.forEach((name, count) -> System.out.printf("%-18s %5.1f%%%n", name, 100.0 * count / PAIRS));
    }

    private static long[] points(List<Place> places) {
        return places.stream().mapToLong(Place::point).toArray();
    }

    private static long score(Distances distances, long[] path, long[] other) {
        return IntStream.range(0, WINDOW)
                .mapToLong(i -> distances.between(path[i], other[i]))
                .sum();
    }

    private static List<Fix> withoutBearings(List<Fix> fixes) {
        return fixes.stream()
                .map(fix -> new Fix(fix.lat(), fix.lon(), Double.NaN))
                .toList();
    }

    /** The noise is Gaussian along each axis, and independent from fix to fix. */
    private List<Fix> observe(List<Place> places, double metres, double degrees) {
        return places.stream()
                .map(place -> {
                    double lat = graph.pointLat(place.point());
                    return new Fix(
                            lat + random.nextGaussian(0, metres) / Earth.METRES_PER_DEGREE,
                            graph.pointLon(place.point())
                                    + random.nextGaussian(0, metres) / Earth.metresPerDegreeEast(lat),
                            (place.bearing() + random.nextGaussian(0, degrees) + 720) % 360);
                })
                .toList();
    }

    /** Starts again elsewhere on meeting a dead end. */
    private List<Place> drive(int ticks) {
        List<Place> places = new ArrayList<>();
        List<Leg> choices = List.of();
        double nextDm = 0;
        Leg leg = new Leg(0, true);
        while (places.size() < ticks) {
            if (choices.isEmpty()) {
                places.clear();
                choices = legsFrom(random.nextInt(graph.nodeCount()), -1);
                continue;
            }
            leg = choose(choices, leg);
            int lengthDm = graph.lengthDm(leg.edge());
            for (; nextDm < lengthDm; nextDm += 10 * METRES_A_TICK) {
                places.add(new Place(
                        Point.of(leg.edge(), (int) (leg.forward() ? nextDm : lengthDm - nextDm)), bearing(leg)));
            }
            nextDm -= lengthDm;
            choices = legsFrom(leg.forward() ? graph.to(leg.edge()) : graph.from(leg.edge()), leg.edge());
        }
        return places;
    }

    private Leg choose(List<Leg> choices, Leg last) {
        return random.nextInt(3) == 0
                ? choices.get(random.nextInt(choices.size()))
                : choices.stream()
                        .min(Comparator.comparingDouble(
                                leg -> Math.abs(Math.IEEEremainder(bearing(leg) - bearing(last), 360))))
                        .orElseThrow();
    }

    private List<Leg> legsFrom(int node, int cameBy) {
        return IntStream.range(graph.firstArc(node), graph.firstArc(node + 1))
                .map(graph::arcEdge)
                .mapToObj(edge -> new Leg(edge, graph.from(edge) == node))
                .filter(leg -> leg.edge() != cameBy && graph.oneWay(leg.edge()) != (leg.forward() ? -1 : 1))
                .toList();
    }

    private double bearing(Leg leg) {
        int from = graph.from(leg.edge());
        int to = graph.to(leg.edge());
        double east = (graph.lon(to) - graph.lon(from)) * Math.cos(Math.toRadians(graph.lat(from)));
        return Math.toDegrees(Math.atan2(east, graph.lat(to) - graph.lat(from))) + (leg.forward() ? 0 : 180);
    }
}
