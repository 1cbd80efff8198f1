package io.tailwatch.roads.city;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Generates cities of very different sizes, with motorways between neighbours. The same size and seed give the same graph. */
public final class CountryGenerator {
    public static final int MIN_INTERSECTIONS = 3000;

    private static final double LARGEST_TO_SMALLEST = 25;
    private static final int NODES_PER_BEND = 200;
    private static final double FULL_SIZE = 1_500_000;
    private static final double LEAST_GAP_METRES = 40_000;
    private static final double MOST_GAP_METRES = 160_000;

    /** Times the root of a city's size, a radius that holds all of it. */
    private static final double REACH_METRES = 90;

    /** In metres east and north of the largest city. */
    private record Spot(double x, double y) {
        double metresTo(Spot other) {
            return StrictMath.hypot(x - other.x, y - other.y);
        }
    }

    private record Site(Spot centre, int size, double turn, long seed) {
        double reach() {
            return REACH_METRES * Math.sqrt(size);
        }
    }

    private record Motorway(int fromNode, int toNode) {}

    private final SplittableRandom random;
    private final GraphBuilder builder = new GraphBuilder();
    private final List<Site> sites = new ArrayList<>();

    /** By the builder's node. */
    private final List<Spot> spots = new ArrayList<>();

    private CountryGenerator(long seed) {
        random = new SplittableRandom(seed);
    }

    /** A connected country of exactly this many nodes. It has 11 to 13 cities, or fewer if it is too small for them. */
    public static RoadGraph generate(int intersections, long seed) {
        if (intersections < MIN_INTERSECTIONS || intersections > CityGenerator.MAX_INTERSECTIONS) {
            throw new BadInputException("a country has from %d to %d intersections, not %d"
                    .formatted(MIN_INTERSECTIONS, CityGenerator.MAX_INTERSECTIONS, intersections));
        }
        return new CountryGenerator(seed).draw(intersections);
    }

    private RoadGraph draw(int intersections) {
        int bends = intersections / NODES_PER_BEND;
        double gapScale = Math.clamp(Math.sqrt(intersections / FULL_SIZE), 0.3, 1);
        for (int size : sizes(intersections - bends)) {
            sites.add(findSite(size, gapScale));
        }
        List<RoadGraph> cities = sites.parallelStream()
                .map(site -> CityGenerator.generate(site.size(), site.seed()))
                .toList();
        int[] firstNodes = new int[sites.size()];
        Arrays.setAll(firstNodes, i -> addCity(cities.get(i), sites.get(i)));
        List<Motorway> motorways = new ArrayList<>();
        for (int a = 0; a < sites.size(); a++) {
            for (int b = 0; b < a; b++) {
                if (areNeighbours(sites.get(a).centre(), sites.get(b).centre())) {
                    motorways.add(new Motorway(
                            gate(firstNodes[a], sites.get(a), sites.get(b)),
                            gate(firstNodes[b], sites.get(b), sites.get(a))));
                }
            }
        }
        int[] bendsOfEach = Shares.of(
                bends,
                motorways.stream()
                        .mapToDouble(road -> builder.straightMetres(road.fromNode(), road.toNode()))
                        .toArray());
        for (int i = 0; i < motorways.size(); i++) {
            addMotorway(motorways.get(i), bendsOfEach[i]);
        }
        return builder.build();
    }

    /** Largest first. Small cities are the commoner. */
    private int[] sizes(int total) {
        for (int count = random.nextInt(11, 14); ; count--) {
            double[] weights = new double[count];
            for (int rank = 0; rank < count; rank++) {
                double jitter = rank == 0 || rank == count - 1 ? 0 : random.nextDouble(-0.45, 0.45);
                double height = 1 - (rank + jitter) / (count - 1);
                weights[rank] = StrictMath.pow(LARGEST_TO_SMALLEST, height * Math.sqrt(height));
            }
            int[] sizes = Shares.of(total, weights);
            if (Arrays.stream(sizes).allMatch(size -> size >= CityGenerator.MIN_INTERSECTIONS)) {
                return sizes;
            }
        }
    }

    private Site findSite(int size, double gapScale) {
        Site site = new Site(new Spot(0, 0), size, random.nextDouble(2 * Math.PI), random.nextLong());
        while (!isClear(site, gapScale * LEAST_GAP_METRES)) {
            Site neighbour = sites.get(random.nextInt(sites.size()));
            double metres =
                    neighbour.reach() + site.reach() + gapScale * random.nextDouble(LEAST_GAP_METRES, MOST_GAP_METRES);
            double bearing = random.nextDouble(2 * Math.PI);
            Spot centre = new Spot(
                    neighbour.centre().x() + metres * StrictMath.cos(bearing),
                    neighbour.centre().y() + metres * StrictMath.sin(bearing));
            site = new Site(centre, size, site.turn(), site.seed());
        }
        return site;
    }

    private boolean isClear(Site site, double gapMetres) {
        return sites.stream()
                .allMatch(other -> site.centre().metresTo(other.centre()) >= site.reach() + other.reach() + gapMetres);
    }

    /** Turns the city and moves it to its site, where each street winds as much as it did. Returns its first node. */
    private int addCity(RoadGraph city, Site site) {
        int first = builder.nodeCount();
        double cos = StrictMath.cos(site.turn());
        double sin = StrictMath.sin(site.turn());
        for (int node = 0; node < city.nodeCount(); node++) {
            double x = (city.lon(node) - StreetPlan.ORIGIN_LON) * StreetPlan.METRES_PER_DEGREE_EAST;
            double y = (city.lat(node) - StreetPlan.ORIGIN_LAT) * Earth.METRES_PER_DEGREE;
            addNode(new Spot(
                    site.centre().x() + x * cos - y * sin, site.centre().y() + x * sin + y * cos));
        }
        for (int edge = 0; edge < city.edgeCount(); edge++) {
            double winding = city.lengthDm(edge) / Math.max(1, 10 * city.straightMetres(edge));
            join(first + city.from(edge), first + city.to(edge), Math.max(1, winding));
        }
        return first;
    }

    /** Whether no city lies in the circle between the two. Such pairs connect all cities, with some loops. */
    private boolean areNeighbours(Spot a, Spot b) {
        Spot middle = new Spot((a.x() + b.x()) / 2, (a.y() + b.y()) / 2);
        return sites.stream()
                .map(Site::centre)
                .allMatch(third -> third.equals(a) || third.equals(b) || third.metresTo(middle) >= a.metresTo(middle));
    }

    private int gate(int firstNode, Site site, Site towards) {
        return IntStream.range(firstNode, firstNode + site.size())
                .boxed()
                .min(Comparator.comparingDouble(node -> spots.get(node).metresTo(towards.centre())))
                .orElseThrow();
    }

    private void addMotorway(Motorway road, int bends) {
        Spot from = spots.get(road.fromNode());
        double east = spots.get(road.toNode()).x() - from.x();
        double north = spots.get(road.toNode()).y() - from.y();
        double bow = random.nextDouble(-0.06, 0.06);
        int waves = random.nextInt(3, 9);
        int last = road.fromNode();
        for (int bend = 1; bend <= bends; bend++) {
            double along = bend / (bends + 1.0);
            double aside = bow * StrictMath.sin(Math.PI * along) + 0.015 * StrictMath.sin(waves * Math.PI * along);
            int node =
                    addNode(new Spot(from.x() + along * east - aside * north, from.y() + along * north + aside * east));
            join(last, node, 1);
            last = node;
        }
        join(last, road.toNode(), 1);
    }

    private int addNode(Spot spot) {
        spots.add(spot);
        double lat = StreetPlan.ORIGIN_LAT + spot.y() / Earth.METRES_PER_DEGREE;
        double lon = StreetPlan.ORIGIN_LON + spot.x() / Earth.metresPerDegreeEast(lat);
        return builder.addNode(builder.nodeCount(), Earth.roundDegrees(lat), Earth.roundDegrees(lon));
    }

    private void join(int from, int to, double winding) {
        builder.addEdge(
                builder.edgeCount(), from, to, (int) Math.ceil(10 * winding * builder.straightMetres(from, to)));
    }
}
