package io.tailwatch.simulator;

import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** A {@link Tail}'s way round a stretch of its rider's route, and how far along it the tail is. */
final class SideStreet {
    private static final int LONGEST_DM = 6000;
    private static final int SPEED_DM = 140;

    /** An edge of a way, and the node at which the way leaves it after so many decimetres in all. */
    private record Leg(@Nullable Leg before, int edge, int node, long endDm) {}

    private final RoadGraph graph;
    private final Leg last;
    private long drivenDm;

    private SideStreet(RoadGraph graph, Leg last) {
        this.graph = graph;
        this.last = last;
    }

    /** The shortest way to any of the ends that takes no avoided edge, unless that is long. */
    static @Nullable SideStreet find(RoadGraph graph, int start, IntSet ends, IntSet avoided) {
        PriorityQueue<Leg> ways = new PriorityQueue<>(Comparator.comparingLong(Leg::endDm));
        IntSet reached = new IntOpenHashSet();
        Leg way = null;
        do {
            int node = way == null ? start : way.node();
            boolean isNew = reached.add(node);
            for (int arc = graph.firstArc(node); isNew && arc < graph.firstArc(node + 1); arc++) {
                int edge = graph.arcEdge(arc);
                long endDm = (way == null ? 0 : way.endDm()) + graph.lengthDm(edge);
                if (endDm <= LONGEST_DM && !avoided.contains(edge)) {
                    ways.add(new Leg(way, edge, graph.arcHead(arc), endDm));
                }
            }
            way = ways.poll();
        } while (way != null && !ends.contains(way.node()));
        return way == null ? null : new SideStreet(graph, way);
    }

    int end() {
        return last.node();
    }

    /** Drives for a tick, and says whether it is still on the way. */
    boolean drive() {
        drivenDm += SPEED_DM;
        return drivenDm < last.endDm();
    }

    /** As a {@link Telemetry#position}. */
    long position() {
        Leg leg = last;
        for (Leg before = leg.before(); before != null && before.endDm() > drivenDm; before = before.before()) {
            leg = before;
        }
        int leftDm = (int) (leg.endDm() - drivenDm);
        int offsetDm = graph.from(leg.edge()) == leg.node() ? leftDm : graph.lengthDm(leg.edge()) - leftDm;
        return Telemetry.position(graph.edgeId(leg.edge()), offsetDm);
    }
}
