package io.tailwatch.tools.recording;

import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whether offsets count from their edges' {@code from} ends. If they count from another place, a vehicle that keeps
 * its pace seems to leap at junctions. Each crossing votes for the reading under which it does not.
 */
final class Crossings {
    private static final int FEWEST_VOTES = 4;
    private static final int ENOUGH_VOTES = 100;

    private enum Misreading {
        FROM_THE_TO_END("the edge's to end"),
        FROM_THE_WAY_IN("the end where the vehicle entered its edge");

        final String origin;

        Misreading(String origin) {
            this.origin = origin;
        }
    }

    private final RoadGraph graph;
    private final Map<Misreading, Integer> votesFor = new EnumMap<>(Misreading.class);
    private final Map<Misreading, Integer> votesAgainst = new EnumMap<>(Misreading.class);
    private int crossings;

    Crossings(RoadGraph graph) {
        this.graph = graph;
    }

    boolean wantsMore() {
        return crossings < ENOUGH_VOTES;
    }

    /** A vehicle went from one edge to another, in a time in which it had been making about so many decimetres. */
    void add(long before, long after, double usualDm) {
        int left = Point.edge(before);
        int entered = Point.edge(after);
        boolean leavesAtTo = touches(entered, graph.to(left));
        boolean entersAtTo = touches(left, graph.to(entered));
        if (leavesAtTo == touches(entered, graph.from(left)) || entersAtTo == touches(left, graph.from(entered))) {
            // The edges share no node, or two.
            return;
        }
        crossings++;
        long stepDm = toEnd(before, leavesAtTo) + toEnd(after, entersAtTo);
        double mostDm = 2 * usualDm + 50;
        for (Misreading reading : Misreading.values()) {
            long otherDm = switch (reading) {
                case FROM_THE_TO_END -> toEnd(before, !leavesAtTo) + toEnd(after, !entersAtTo);
                case FROM_THE_WAY_IN -> toEnd(before, true) + toEnd(after, false);
            };
            votesFor.merge(reading, otherDm <= mostDm && stepDm > 2 * mostDm ? 1 : 0, Integer::sum);
            votesAgainst.merge(reading, stepDm <= mostDm && otherDm > 2 * mostDm ? 1 : 0, Integer::sum);
        }
    }

    private boolean touches(int edge, int node) {
        return graph.from(edge) == node || graph.to(edge) == node;
    }

    private long toEnd(long point, boolean toEnd) {
        return toEnd ? graph.lengthDm(Point.edge(point)) - Point.offset(point) : Point.offset(point);
    }

    Optional<String> whyMisread() {
        return Stream.of(Misreading.values())
                .filter(reading -> votesFor.getOrDefault(reading, 0)
                        >= Math.max(FEWEST_VOTES, 10 * votesAgainst.getOrDefault(reading, 0)))
                .map(reading -> reading.origin)
                .reduce((one, other) -> one + ", or from " + other)
                .map(origin -> "vehicles leap at junctions: the offsets look counted from " + origin
                        + ", but must count from the edge's from end");
    }
}
