package io.tailwatch.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.map.Bounds;
import io.tailwatch.gateway.map.RegionGrid;
import io.tailwatch.gateway.map.RoadTiles;
import io.tailwatch.gateway.map.StreetTiles;
import io.tailwatch.model.wire.Json;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.RoadGraph;
import io.vertx.ext.web.RoutingContext;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the live map draws. All of it is worked out on one thread, so that viewers never take more than a core. */
final class MapRoutes {
    private static final int MAX_WAITING = 256;

    private record Atlas(Bounds bounds, RoadTiles tiles, StreetTiles streets) {}

    private record Tile(
            int side,
            int[] lines,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StreetTiles.Label> streets) {}

    private final Supplier<RoadGraph> graph;
    private final Path graphFolder;

    // With no core thread it needs no closing: its thread ends when idle.
    private final Executor drawer = new ThreadPoolExecutor(
            0,
            1,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_WAITING),
            Thread.ofPlatform().daemon().name("gateway-map").factory(),
            (_, _) -> {
                throw new Refusal(429, "too many map requests are waiting");
            });

    /** Made for the first viewer, on the drawer's thread. */
    private volatile @Nullable Atlas atlas;

    private volatile @Nullable RegionGrid grid;

    MapRoutes(Supplier<RoadGraph> graph, Path graphFolder) {
        this.graphFolder = graphFolder;
        this.graph = graph;
    }

    CompletableFuture<byte[]> bounds() {
        return draw(Atlas::bounds);
    }

    CompletableFuture<byte[]> roads(RoutingContext request) {
        int zoom = (int) Numbers.whole("z", request.pathParam("z"), 0, RoadTiles.MAX_ZOOM);
        int column = (int) Numbers.whole("x", request.pathParam("x"), 0, (1L << zoom) - 1);
        int row = (int) Numbers.whole("y", request.pathParam("y"), 0, (1L << zoom) - 1);
        return draw(atlas -> {
            RoadTiles.Tile roads = atlas.tiles().tile(zoom, column, row);
            return new Tile(roads.side(), roads.lines(), atlas.streets().tile(zoom, column, row));
        });
    }

    CompletableFuture<byte[]> regions(GatewayParts parts) {
        return draw(atlas -> {
            RegionGrid known = grid;
            if (known == null) {
                known = new RegionGrid(parts.roads(), new Window(parts.config().window()), atlas.bounds());
                grid = known;
            }
            return Map.of("owners", parts.regions().get().map(known::owners).orElse(new int[0][]));
        });
    }

    private CompletableFuture<byte[]> draw(Function<Atlas, Object> drawing) {
        return CompletableFuture.supplyAsync(() -> Json.write(drawing.apply(atlas())), drawer);
    }

    private Atlas atlas() {
        Atlas known = atlas;
        if (known == null) {
            known = new Atlas(Bounds.of(graph.get()), new RoadTiles(graph.get()), new StreetTiles(graphFolder));
            atlas = known;
        }
        return known;
    }
}
