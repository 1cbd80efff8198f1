package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Where {@link Scenario#COUNTRYSIDE} keeps the traffic out of, and puts its lonely riders. */
sealed interface Countryside {
    boolean inhabited(int node);

    void scatter(Fleet fleet, int[] riders, SplittableRandom random);

    static Countryside of(RoadGraph graph, Geography places) {
        List<int[]> roads = FarRoads.find(graph);
        return roads.isEmpty() ? new Outskirts(graph, places) : new FarRoads(graph, roads);
    }

    /** The graph's long roads without junctions. Riders share them evenly, and keep near the remotest node of each. */
    final class FarRoads implements Countryside {
        private static final long SHORTEST_DM = 200_000;
        private static final long ROAMING_DM = 20_000;

        private final RoadGraph graph;
        private final List<int[]> roads;
        private final boolean[] onRoad;

        private FarRoads(RoadGraph graph, List<int[]> roads) {
            this.graph = graph;
            this.roads = roads;
            onRoad = new boolean[graph.nodeCount()];
            roads.stream().flatMapToInt(Arrays::stream).forEach(node -> onRoad[node] = true);
        }

        /** Each road's nodes, without the junctions at its ends. */
        private static List<int[]> find(RoadGraph graph) {
            List<int[]> roads = new ArrayList<>();
            boolean[] seen = new boolean[graph.nodeCount()];
            for (int start = 0; start < seen.length; start++) {
                IntArrayList road = new IntArrayList();
                IntArrayList ahead = IntArrayList.of(start);
                long lengthDm = 0;
                while (!ahead.isEmpty()) {
                    int node = ahead.popInt();
                    if (!seen[node] && graph.firstArc(node + 1) - graph.firstArc(node) <= 2) {
                        seen[node] = true;
                        road.add(node);
                        for (int arc = graph.firstArc(node); arc < graph.firstArc(node + 1); arc++) {
                            ahead.add(graph.arcHead(arc));
                            lengthDm += seen[graph.arcHead(arc)] ? 0 : graph.lengthDm(graph.arcEdge(arc));
                        }
                    }
                }
                if (lengthDm >= SHORTEST_DM && road.size() < seen.length) {
                    roads.add(road.toIntArray());
                }
            }
            return roads;
        }

        @Override
        public boolean inhabited(int node) {
            return !onRoad[node];
        }

        @Override
        public void scatter(Fleet fleet, int[] riders, SplittableRandom random) {
            int[] town = IntStream.range(0, graph.nodeCount())
                    .filter(this::inhabited)
                    .toArray();
            long[] fromTown = new ShortestPaths(graph, town).distancesDm();
            int[] ends = roads.stream()
                    .mapToInt(road -> Arrays.stream(road)
                            .boxed()
                            .max(Comparator.comparingLong(node -> fromTown[node]))
                            .orElseThrow())
                    .toArray();
            ShortestPaths fromEnds = new ShortestPaths(graph, ends);
            IntPredicate roamed = node -> fromEnds.distancesDm()[node] <= ROAMING_DM;
            int lanes = fleet.addTree(new RouteTree(graph, fromEnds, roamed));
            for (int i = 0; i < riders.length; i++) {
                int[] homes = Arrays.stream(roads.get(i % roads.size()))
                        .filter(roamed)
                        .toArray();
                fleet.place(riders[i], lanes, homes[random.nextInt(homes.length)]);
            }
        }
    }

    /** For a graph without such roads: an emptied tenth round its remotest node, and a fifth at the other end. */
    final class Outskirts implements Countryside {
        /** Riders are vehicles too, so with more of them the tenth neighbour would be another rider. */
        private static final int LONE_RIDERS = 8;

        private final RoadGraph graph;
        private final ShortestPaths toWilderness;
        private final ShortestPaths toFarmland;
        private final IntPredicate emptied;

        private Outskirts(RoadGraph graph, Geography places) {
            this.graph = graph;
            toWilderness = places.waysTo(1);
            toFarmland = places.waysToOtherEnd();
            emptied = Geography.nearest(toWilderness, graph.nodeCount() / 10)
                    .or(Geography.nearest(toFarmland, graph.nodeCount() / 5));
        }

        @Override
        public boolean inhabited(int node) {
            return !emptied.test(node);
        }

        @Override
        public void scatter(Fleet fleet, int[] riders, SplittableRandom random) {
            int lone = Math.min(LONE_RIDERS, riders.length);
            RouteTree wilderness = RouteTree.around(graph, toWilderness, 1 + graph.nodeCount() / 500);
            fleet.spread(Arrays.copyOf(riders, lone), fleet.addTree(wilderness));

            // Each of the others drives to and from a home of its own, so that they stay apart.
            int[] farmland = Arrays.copyOf(toFarmland.nearestFirst(), 1 + graph.nodeCount() / 5);
            int[] homes = random.ints(riders.length - lone, 0, farmland.length)
                    .map(i -> farmland[i])
                    .toArray();
            if (homes.length > 0) {
                IntPredicate onFarmland = Geography.nearest(toFarmland, farmland.length);
                int lanes = fleet.addTree(new RouteTree(graph, new ShortestPaths(graph, homes), onFarmland));
                for (int i = 0; i < homes.length; i++) {
                    fleet.place(riders[lone + i], lanes, homes[i]);
                }
            }
        }
    }
}
