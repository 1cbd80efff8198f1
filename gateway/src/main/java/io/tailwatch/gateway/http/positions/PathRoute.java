package io.tailwatch.gateway.http.positions;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.log.PositionLog;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.vertx.ext.web.RoutingContext;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Shows a vehicle's saved path. */
public final class PathRoute {
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record SavedPosition(
            long tick,
            int edge,
            double offsetM,
            @Nullable Double lat,
            @Nullable Double lon) {}

    private final GatewayParts parts;
    private final Ownership ownership;

    public PathRoute(GatewayParts parts) {
        this.parts = parts;
        ownership = new Ownership(parts);
    }

    public CompletableFuture<?> get(RoutingContext request) {
        Id vehicle = Id.inPath(request, "the vehicle id");
        boolean coordinates = Numbers.flag("coordinates", request.request().getParam("coordinates"));
        Refusal.requireMajority(parts.liveness());
        ownership.require();
        if (parts.book().tenure().awaitsLastTicks()) {
            throw new Refusal(503, "this cluster is still copying the last ticks of the one before it");
        }
        return Refusal.unavailableIfFails(
                        parts.log().recent(vehicle.number(), vehicle.name()), "read the vehicle's path")
                .whenComplete((_, _) -> ownership.require())
                .thenApply(saved -> Map.of(
                        "positions",
                        saved.stream().map(one -> describe(one, coordinates)).toList()));
    }

    private SavedPosition describe(PositionLog.Saved saved, boolean coordinates) {
        RoadGraph graph = parts.roads().graph();
        int edge = Point.edge(saved.point());
        int offsetDm = Point.offset(saved.point());
        // Ten digits at most, so the double prints as the exact decimal.
        return new SavedPosition(
                saved.tick(),
                graph.edgeId(edge),
                offsetDm / 10.0,
                coordinates ? graph.pointLat(saved.point()) : null,
                coordinates ? graph.pointLon(saved.point()) : null);
    }
}
