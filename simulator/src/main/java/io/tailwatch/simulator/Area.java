package io.tailwatch.simulator;

import io.tailwatch.roads.Components;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.Cities;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Roads with traffic of their own: a city, or the motorways of a country. Their edges have the whole graph's ids.
 *
 * @param destinations the nodes that its vehicles drive to
 * @param weight its share of the vehicles, against the other areas'
 * @param peakTick when its rush hour begins or its demand jumps
 * @param event what goes wrong in it, if anything
 */
record Area(
        RoadGraph graph,
        boolean isMotorway,
        IntPredicate destinations,
        double weight,
        long seed,
        int peakTick,
        @Nullable WrongPlace event) {
    static final int FEATURE_TICK = 90;
    static final int PEAK_TICKS = 145;

    private static final double MOTORWAY_SHARE = 0.02;
    private static final int FIRST_PEAK_TICK = 30;
    private static final int PEAKS_SPREAD_TICKS = 240;

    /** The event is in one of so many largest cities. */
    private static final int EVENT_CITIES = 3;

    /** The whole graph, unless the scenario is a country's. */
    static List<Area> allOf(RoadGraph graph, Scenario scenario, long seed, WrongPlace event) {
        if (scenario != Scenario.COUNTRY_DAY && scenario != Scenario.COUNTRY_NIGHT) {
            return List.of(new Area(
                    graph, false, _ -> true, 1, seed, FEATURE_TICK, scenario == Scenario.WRONG_PLACE ? event : null));
        }
        boolean day = scenario == Scenario.COUNTRY_DAY;
        Cities cities = new Cities(graph);
        SplittableRandom random = new SplittableRandom(seed);
        int troubled = random.nextInt(Math.min(EVENT_CITIES, cities.count()));
        int jumpTick = FEATURE_TICK + random.nextInt(-10, 11);
        int[] turns = IntStream.range(0, cities.count()).toArray();
        for (int i = 0; i < turns.length; i++) {
            int other = random.nextInt(i + 1);
            turns[i] = turns[other];
            turns[other] = i;
        }
        List<Area> areas = new ArrayList<>();
        for (int i = 0; i < cities.count(); i++) {
            int city = i;
            int rushTick =
                    FIRST_PEAK_TICK + (int) ((turns[i] + random.nextDouble()) * PEAKS_SPREAD_TICKS / turns.length);
            areas.add(new Area(
                    cities.count() == 1 ? graph : GraphBuilder.only(graph, node -> cities.ofNode(node) == city),
                    false,
                    _ -> true,
                    cities.size(city) * random.nextDouble(0.85, 1.15),
                    random.nextLong(),
                    day ? rushTick : jumpTick,
                    day && city == troubled ? event : null));
        }
        if (cities.count() > 1) {
            double weight =
                    MOTORWAY_SHARE * areas.stream().mapToDouble(Area::weight).sum();
            int peakTick = day ? Timetable.NEVER : jumpTick;
            RoadGraph roads = motorways(graph, cities);
            // Streets have far more nodes to the kilometre, and would draw the traffic off the motorways.
            BitSet outOfTown = new BitSet();
            IntStream.range(0, roads.edgeCount())
                    .filter(edge -> cities.ofEdge(graph.edgeIndex(roads.edgeId(edge))) == Cities.NONE)
                    .flatMap(edge -> IntStream.of(roads.from(edge), roads.to(edge)))
                    .forEach(outOfTown::set);
            areas.add(new Area(roads, true, outOfTown::get, weight, random.nextLong(), peakTick, null));
        }
        return areas;
    }

    /** The roads between the cities, and the shortest ways from them to the centres. */
    private static RoadGraph motorways(RoadGraph graph, Cities cities) {
        int[] centres = IntStream.range(0, cities.count()).map(cities::centre).toArray();
        RouteTree inward = new RouteTree(graph, new ShortestPaths(graph, centres), _ -> true);
        BitSet used = new BitSet();
        IntStream.range(0, graph.edgeCount())
                .filter(edge -> cities.ofEdge(edge) == Cities.NONE)
                .flatMap(edge -> IntStream.of(graph.from(edge), graph.to(edge)))
                .forEach(node -> {
                    if (!used.get(node)) {
                        inward.routeToHub(node).intStream().forEach(used::set);
                    }
                });
        RoadGraph roads = GraphBuilder.only(graph, used::get);
        return GraphBuilder.only(roads, new Components(roads)::inLargest);
    }

    boolean isPeak(int tick) {
        return tick >= peakTick && tick - peakTick < PEAK_TICKS;
    }
}
