package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves vehicles along their routes, a second at a time. At each destination a vehicle changes to another of the
 * city's route trees, whose hubs lie elsewhere, so its way is a chain of shortest routes. A <em>direct</em> fleet
 * has a tree for each of many places, and drives only inward.
 */
final class Fleet {
    /** The time that a main road takes, stops included, as a share of a side street's. */
    static final double MAIN_ROAD_TIME = 0.78;

    private static final int NO_HOME = -1;
    private static final int NO_STOP = -1;
    private static final int NODES_PER_HUB = 800;
    private static final int HUB_TREES = 6;

    /** A direct trip heads for one of up to this many places, whose trees take about this many nodes together. */
    private static final int MOST_GOALS = 120;

    private static final int GOAL_TREE_NODES = 40_000_000;

    /** Any part of a shortest route is one too, so a direct trip may end anywhere on its way. This is its mean length. */
    private static final int DIRECT_TRIP_DM = 50_000;

    private static final int DM_BETWEEN_STOPS = 6000;
    private static final int LONGEST_STOP_TICKS = 30;
    private static final int LONGEST_QUEUE_DM = 300;
    /** Stops of 15.5 s on average, every 600 m at about 12 m/s. */
    private static final double STOPPED_SHARE = 0.24;
    /** Ends a tick's drive among zero-length edges. */
    private static final int MAX_EDGES_PER_TICK = 32;

    private enum Leg {
        INWARD,
        OUTWARD,
        /** Inward at highway speed, with no stops. */
        EXPRESS
    }

    private final RoadGraph graph;
    private final boolean allExpress;
    private final boolean direct;
    private final int cityTrees;
    private final SplittableRandom random;
    /** The city's trees, then any added ones. A vehicle on an added tree stays on it. */
    private final List<RouteTree> trees;

    private final byte[] tree;
    private final Leg[] leg;
    private final int[] home;
    private final int[] edge;
    private final int[] edgeId;
    private final int[] lengthDm;
    private final boolean[] forward;
    private final int[] remainingDm;
    private final int[] stopAtRemainingDm;
    private final short[] speedDm;
    private final byte[] waitTicks;

    /** Vehicles that are not yet placed. The city's routes lead only to inhabited nodes. */
    Fleet(
            RoadGraph graph,
            boolean allExpress,
            boolean direct,
            int size,
            IntPredicate inhabited,
            SplittableRandom routes,
            SplittableRandom random) {
        this.graph = graph;
        this.allExpress = allExpress;
        this.direct = direct;
        this.random = random;
        cityTrees = direct ? Math.clamp(GOAL_TREE_NODES / graph.nodeCount(), HUB_TREES, MOST_GOALS) : HUB_TREES;
        tree = new byte[size];
        leg = new Leg[size];
        home = new int[size];
        edge = new int[size];
        edgeId = new int[size];
        lengthDm = new int[size];
        forward = new boolean[size];
        remainingDm = new int[size];
        stopAtRemainingDm = new int[size];
        speedDm = new short[size];
        waitTicks = new byte[size];
        Arrays.fill(home, NO_HOME);
        int[] places = IntStream.range(0, graph.nodeCount()).filter(inhabited).toArray();
        List<int[]> hubs = Stream.generate(
                        () -> routes.ints(direct ? 1 : 1 + places.length / NODES_PER_HUB, 0, places.length)
                                .map(i -> places[i])
                                .toArray())
                .limit(cityTrees)
                .toList();
        trees = new ArrayList<>(hubs.parallelStream()
                .map(sources -> new RouteTree(graph, new ShortestPaths(graph, sources), inhabited))
                .toList());
    }

    /** Spreads the vehicles from the first up to the end over the city, in map order, which makes driving them cache-friendly. */
    void spreadOverCity(int first, int end) {
        for (int t = 0; t < cityTrees; t++) {
            spread(
                    IntStream.iterate(first + t, v -> v < end, v -> v + cityTrees)
                            .toArray(),
                    t);
        }
    }

    /** Adds routes that the city's traffic does not take, and returns their number. */
    int addTree(RouteTree routes) {
        trees.add(routes);
        return trees.size() - 1;
    }

    /** Puts vehicles on a tree as if they had long been driving it. */
    void spread(int[] vehicles, int treeNumber) {
        int[] nodes = trees.get(treeNumber).sampleSteadyState(vehicles.length, random);
        for (int i = 0; i < vehicles.length; i++) {
            place(vehicles[i], treeNumber, nodes[i]);
        }
    }

    /** Puts a vehicle on a route to or from this node, and keeps its later routes near it. */
    void settle(int vehicle, int node) {
        int treeNumber = random.nextInt(cityTrees);
        if (direct) {
            place(vehicle, treeNumber, node);
            return;
        }
        IntArrayList route = trees.get(treeNumber).routeToHub(node);
        place(vehicle, treeNumber, route.getInt(random.nextInt(Math.max(1, route.size() - 1))));
        home[vehicle] = node;
    }

    void place(int vehicle, int treeNumber, int node) {
        int inward = trees.get(treeNumber).inward(node);
        tree[vehicle] = (byte) treeNumber;
        leg[vehicle] = direct || random.nextBoolean() ? Leg.INWARD : Leg.OUTWARD;
        enter(vehicle, node, inward == RouteTree.ARRIVED ? anyEdge(node) : inward);
        forward[vehicle] ^= leg[vehicle] == Leg.OUTWARD;
        boolean stopped = !allExpress && random.nextDouble() < STOPPED_SHARE;
        remainingDm[vehicle] = stopped ? queuePlace(vehicle) : (int) random.nextLong(lengthDm[vehicle] + 1L);
        // What is left of a stop that is met at a random moment has a triangular distribution.
        waitTicks[vehicle] = (byte) (stopped ? 1 + LONGEST_STOP_TICKS * (1 - Math.sqrt(random.nextDouble())) : 0);
        if (stopped || stopAtRemainingDm[vehicle] > remainingDm[vehicle]) {
            stopAtRemainingDm[vehicle] = NO_STOP;
        }
    }

    /** From its next junction the vehicle heads for this tree's hub, fast. */
    void sendAway(int vehicle, int treeNumber) {
        tree[vehicle] = (byte) treeNumber;
        leg[vehicle] = Leg.EXPRESS;
    }

    /** The vehicle goes back to the city's routes, near where it is now. */
    void stayHere(int vehicle) {
        home[vehicle] = nodeAhead(vehicle);
        tree[vehicle] = (byte) random.nextInt(cityTrees);
        leg[vehicle] = Leg.INWARD;
    }

    void drive(int vehicle) {
        if (waitTicks[vehicle] > 0) {
            waitTicks[vehicle]--;
            return;
        }
        int step = speedDm[vehicle] - 8 + (random.nextInt() & 15);
        for (int edges = 0; edges < MAX_EDGES_PER_TICK; edges++) {
            int stop = stopAtRemainingDm[vehicle];
            if (stop != NO_STOP && remainingDm[vehicle] - step <= stop) {
                remainingDm[vehicle] = stop;
                stopAtRemainingDm[vehicle] = NO_STOP;
                waitTicks[vehicle] = (byte) stopTicks();
                return;
            }
            if (step <= remainingDm[vehicle]) {
                remainingDm[vehicle] -= step;
                return;
            }
            step -= remainingDm[vehicle];
            int node = nodeAhead(vehicle);
            enter(vehicle, node, nextEdge(vehicle, node));
        }
    }

    private int nextEdge(int vehicle, int node) {
        if (direct) {
            return nextDirectEdge(vehicle, node);
        }
        RouteTree routes = trees.get(tree[vehicle]);
        if (leg[vehicle] != Leg.OUTWARD) {
            if (routes.inward(node) != RouteTree.ARRIVED) {
                return routes.inward(node);
            }
            leg[vehicle] = Leg.OUTWARD;
        }
        int outward = routes.outward(node, random);
        if (outward != RouteTree.ARRIVED) {
            return outward;
        }
        if (tree[vehicle] < cityTrees) {
            tree[vehicle] = (byte) nextTree(vehicle, node);
        }
        leg[vehicle] = Leg.INWARD;
        // The address is on any street at the junction, so loops and detours that no route takes get traffic too.
        return anyEdge(node);
    }

    private int nextDirectEdge(int vehicle, int node) {
        int inward = trees.get(tree[vehicle]).inward(node);
        if (inward != RouteTree.ARRIVED && random.nextInt(DIRECT_TRIP_DM) >= lengthDm[vehicle]) {
            return inward;
        }
        tree[vehicle] = (byte) nextTree(vehicle, node);
        return anyEdge(node);
    }

    private int nextTree(int vehicle, int node) {
        int best = (tree[vehicle] + 1 + random.nextInt(cityTrees - 1)) % cityTrees;
        if (home[vehicle] != NO_HOME) {
            for (int other = 0; other < cityTrees; other++) {
                if (other != tree[vehicle] && hubFromHome(vehicle, other, node) < hubFromHome(vehicle, best, node)) {
                    best = other;
                }
            }
        }
        return best;
    }

    private double hubFromHome(int vehicle, int treeNumber, int node) {
        int hub = trees.get(treeNumber).routeToHub(node).topInt();
        return Geography.squaredDegrees(graph, hub, graph.lat(home[vehicle]), graph.lon(home[vehicle]));
    }

    private void enter(int vehicle, int node, int next) {
        edge[vehicle] = next;
        edgeId[vehicle] = graph.edgeId(next);
        lengthDm[vehicle] = graph.lengthDm(next);
        remainingDm[vehicle] = lengthDm[vehicle];
        forward[vehicle] = graph.from(next) == node;
        // Each driver has a habit, from 8 to 14 m/s on side streets.
        int cruise = 80 + vehicle % 61;
        boolean express = allExpress || leg[vehicle] == Leg.EXPRESS;
        RouteTree routes = trees.get(tree[vehicle]);
        boolean mainRoad = routes.isMainRoad(node) && routes.isMainRoad(nodeAhead(vehicle));
        speedDm[vehicle] = (short) (express ? cruise + 170 : mainRoad ? cruise * 7 / 5 : cruise);
        // Stops go by length, not by junction, so a road drawn with many bends has no more of them.
        boolean stops = !express && random.nextInt(DM_BETWEEN_STOPS) < lengthDm[vehicle];
        stopAtRemainingDm[vehicle] = stops ? queuePlace(vehicle) : NO_STOP;
    }

    private int queuePlace(int vehicle) {
        return random.nextInt(Math.min(lengthDm[vehicle], LONGEST_QUEUE_DM) + 1);
    }

    private int stopTicks() {
        return 1 + random.nextInt(LONGEST_STOP_TICKS);
    }

    private int anyEdge(int node) {
        return graph.arcEdge(random.nextInt(graph.firstArc(node), graph.firstArc(node + 1)));
    }

    int nodeAhead(int vehicle) {
        return forward[vehicle] ? graph.to(edge[vehicle]) : graph.from(edge[vehicle]);
    }

    /** As a {@link Telemetry#position}. */
    long position(int vehicle) {
        int offsetDm = forward[vehicle] ? lengthDm[vehicle] - remainingDm[vehicle] : remainingDm[vehicle];
        return Telemetry.position(edgeId[vehicle], offsetDm);
    }
}
