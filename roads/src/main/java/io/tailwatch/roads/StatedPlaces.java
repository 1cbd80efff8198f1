package io.tailwatch.roads;

import io.tailwatch.model.Metres;
import io.tailwatch.model.fix.PositionFields;
import org.jspecify.annotations.Nullable;

/** The part of judging a position's fields that needs the graph: a place that comes in both forms must be one. */
public final class StatedPlaces {
    /** As far as coordinates may be from the road that they are snapped to. */
    private static final double SAME_PLACE_METRES = 50;

    private StatedPlaces() {}

    /** Why the fields are no position on this graph, or null. An edge that is unknown is refused later. */
    public static @Nullable String fault(PositionFields fields, RoadGraph graph) {
        String fault = fields.fault();
        if (fault != null || !fields.isOnEdge() || !fields.hasCoordinates()) {
            return fault;
        }
        long edgeId = fields.edgeId();
        long offsetDm = fields.offsetDm();
        long point = edgeId == (int) edgeId && offsetDm == (int) offsetDm
                ? graph.point((int) edgeId, (int) offsetDm)
                : Point.NONE;
        if (point == Point.NONE) {
            return null;
        }
        double apart = Earth.metres(fields.lat(), fields.lon(), graph.pointLat(point), graph.pointLon(point));
        return apart <= SAME_PLACE_METRES + mostBend(graph, Point.edge(point), offsetDm)
                ? null
                : "edge %d and offset_m %s are %d m from lat and lon; give one of the two forms"
                        .formatted(edgeId, Metres.format(offsetDm), Math.round(apart));
    }

    /** By Stewart's theorem, how far a curved road can be at this offset from the same share of the line between its ends. */
    private static double mostBend(RoadGraph graph, int edge, long offsetDm) {
        double length = graph.lengthDm(edge) / 10.0;
        double straight = graph.straightMetres(edge);
        double share = offsetDm / 10.0 / length;
        return length <= straight ? 0 : Math.sqrt(share * (1 - share) * (length * length - straight * straight));
    }
}
