package io.tailwatch.simulation.clients;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulation.world.World;

/** A few vehicles that wander, jump, fall silent and tie. Now and then most jump to one spot, so that maps change. */
final class Fleet {
    private static final int ONE_TWIN_IN = 5;

    private final World world;
    private final RoadGraph graph;
    private final int[] edges;
    private final long[] silentUntil;

    Fleet(World world, RoadGraph graph, int vehicles) {
        this.world = world;
        this.graph = graph;
        edges = world.random().ints(vehicles, 0, graph.edgeCount()).toArray();
        silentUntil = new long[vehicles];
    }

    /** Ids that no vehicle of the fleet has. */
    static long spare(long number) {
        return (1L << 40) + number;
    }

    long anyVehicle() {
        return world.random().nextInt(edges.length);
    }

    PositionBatch next(long tick) {
        PositionBatch.Builder batch = new PositionBatch.Builder(tick);
        int hotSpot = world.chance(0.05) ? anyEdge() : -1;
        int offset = 0;
        for (int vehicle = 0; vehicle < edges.length; vehicle++) {
            if (vehicle % ONE_TWIN_IN == 1) {
                edges[vehicle] = edges[vehicle - 1];
            } else {
                edges[vehicle] = hotSpot >= 0 && world.chance(0.7)
                        ? hotSpot
                        : world.chance(0.03) ? anyEdge() : beside(edges[vehicle]);
                offset = world.random().nextInt(graph.lengthDm(edges[vehicle]) + 1);
            }
            if (vehicle > 0 && world.chance(0.02)) {
                silentUntil[vehicle] = tick + (long) world.spread(1, 20);
            }
            if (tick >= silentUntil[vehicle]) {
                batch.add(vehicle, graph.edgeId(edges[vehicle]), offset);
            }
        }
        return batch.build();
    }

    private int anyEdge() {
        return world.random().nextInt(graph.edgeCount());
    }

    private int beside(int edge) {
        int node = world.chance(0.5) ? graph.from(edge) : graph.to(edge);
        return graph.arcEdge(world.random().nextInt(graph.firstArc(node), graph.firstArc(node + 1)));
    }
}
