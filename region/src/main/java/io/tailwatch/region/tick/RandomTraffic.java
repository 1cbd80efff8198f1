package io.tailwatch.region.tick;

import io.tailwatch.paths.store.PositionTable;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;

/** Vehicles that drive at random in one district, as densely as in a city. Some park, miss a report, jump or flicker. */
final class RandomTraffic {
    private static final int VEHICLES_PER_NODE = 4;
    private static final int TOP_SPEED_DM = 150;
    private static final int ONE_PARKED_IN = 16;
    private static final int ONE_SILENT_IN = 50;
    private static final int ONE_JUMP_IN = 500;
    private static final int ONE_FLICKERING_IN = 25;

    private final RoadGraph graph;
    private final SplittableRandom random;
    private final int[] arcs;
    private final int[] drivenDm;

    RandomTraffic(RoadGraph graph, int vehicles, long seed) {
        this.graph = graph;
        random = new SplittableRandom(seed);
        int[] district = district(Math.min(graph.nodeCount(), Math.ceilDiv(vehicles, VEHICLES_PER_NODE)));
        arcs = new int[vehicles];
        Arrays.setAll(arcs, _ -> anyArcOf(district[random.nextInt(district.length)]));
        drivenDm = new int[vehicles];
        Arrays.setAll(drivenDm, i -> random.nextInt(Math.max(1, graph.lengthDm(graph.arcEdge(arcs[i])))));
    }

    /** The nodes that are fewest roads from the middle one. */
    private int[] district(int size) {
        int[] nodes = new int[size];
        nodes[0] = graph.nodeCount() / 2;
        BitSet seen = new BitSet();
        seen.set(nodes[0]);
        for (int next = 0, count = 1; next < count; next++) {
            for (int arc = graph.firstArc(nodes[next]); arc < graph.firstArc(nodes[next] + 1) && count < size; arc++) {
                if (!seen.get(graph.arcHead(arc))) {
                    seen.set(graph.arcHead(arc));
                    nodes[count++] = graph.arcHead(arc);
                }
            }
        }
        return nodes;
    }

    private int anyArcOf(int node) {
        return random.nextInt(graph.firstArc(node), graph.firstArc(node + 1));
    }

    long point(int vehicle) {
        int edge = graph.arcEdge(arcs[vehicle]);
        boolean forwards = graph.to(edge) == graph.arcHead(arcs[vehicle]);
        return Point.of(edge, forwards ? drivenDm[vehicle] : graph.lengthDm(edge) - drivenDm[vehicle]);
    }

    /** Moves every vehicle on, and stores the tick's positions. */
    void report(long tick, PositionTable table) {
        long[] vehicles = new long[arcs.length];
        long[] points = new long[arcs.length];
        int count = 0;
        for (int vehicle = 0; vehicle < arcs.length; vehicle++) {
            if (vehicle % ONE_PARKED_IN != 0) {
                drive(vehicle, random.nextInt(TOP_SPEED_DM));
            }
            int luck = random.nextInt(ONE_JUMP_IN * 2);
            if (luck == 0) {
                arcs[vehicle] = arcs[random.nextInt(arcs.length)];
                drivenDm[vehicle] = 0;
            }
            if (random.nextInt(ONE_SILENT_IN) != 0) {
                vehicles[count] = vehicle;
                points[count++] = luck == 1 ? Point.of(random.nextInt(graph.edgeCount()), 0) : fix(vehicle);
            }
        }
        table.store(tick, vehicles, points, count, new byte[count]);
    }

    /** One that flickers reports one of a few distant places half of the time. */
    private long fix(int vehicle) {
        return vehicle % ONE_FLICKERING_IN == 1 && random.nextBoolean()
                ? Point.of(graph.edgeCount() / (2 + vehicle % 3), 0)
                : point(vehicle);
    }

    private void drive(int vehicle, int stepDm) {
        if (stepDm > graph.lengthDm(graph.arcEdge(arcs[vehicle])) - drivenDm[vehicle]) {
            arcs[vehicle] = anyArcOf(graph.arcHead(arcs[vehicle]));
            drivenDm[vehicle] = 0;
        } else {
            drivenDm[vehicle] += stepDm;
        }
    }
}
