package io.tailwatch.engine.search;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.prediction.Predictor;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Window;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndex;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;

/** Two engines that share the live paths between them, fed from whole ticks of positions. */
final class TwoRegions {
    private final RoadGraph graph;
    private final int window;
    private final Engine[] engines;
    private final Map<Long, VehiclePath> live = new LinkedHashMap<>();
    private final Map<Long, Integer> owners = new LinkedHashMap<>();

    private long tick;

    TwoRegions(RoadIndex roads, int window) {
        this(roads, window, Predictor.FARTHEST_DM, Long.MAX_VALUE);
    }

    TwoRegions(RoadIndex roads, int window, long farthestDm, long cursorBytes) {
        graph = roads.graph();
        this.window = window;
        engines = new Engine[] {
            new PredictingEngine(roads, new Window(window), farthestDm, cursorBytes),
            new PredictingEngine(roads, new Window(window), farthestDm, cursorBytes)
        };
    }

    Engine engine(int region) {
        return engines[region];
    }

    /** Loads the next tick. A new trip goes to region 1 if {@code second} says so. */
    void advance(PositionBatch batch, LongPredicate second) {
        tick = batch.tick();
        Map<Long, Long> reports = new LinkedHashMap<>();
        for (int i = 0; i < batch.size(); i++) {
            reports.put(batch.vehicles()[i], graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]));
        }
        Arrays.stream(engines).forEach(engine -> engine.beginLoad(tick, Workers.INLINE));
        for (VehiclePath path : List.copyOf(live.values())) {
            if (path.silentTicks() == window - 1 && !reports.containsKey(path.vehicle())) {
                remove(path.vehicle());
                live.remove(path.vehicle());
            }
        }
        live.replaceAll((vehicle, path) -> append(path, reports.getOrDefault(vehicle, Point.NONE)));
        reports.forEach((vehicle, point) -> {
            if (!live.containsKey(vehicle)) {
                start(vehicle, point, second);
            }
        });
        Arrays.stream(engines).forEach(engine -> engine.endLoad(Workers.INLINE));
    }

    private void start(long vehicle, long point, LongPredicate second) {
        long[] points = new long[window];
        Arrays.fill(points, point);
        live.put(vehicle, new VehiclePath(vehicle, points, 0));
        add(vehicle, second.test(vehicle) ? 1 : 0);
    }

    /** Loads the same tick again, with these paths changing sides. */
    void migrate(LongPredicate moves) {
        Arrays.stream(engines).forEach(engine -> engine.beginLoad(tick, Workers.INLINE));
        move(moves);
        Arrays.stream(engines).forEach(engine -> engine.endLoad(Workers.INLINE));
    }

    private void move(LongPredicate moves) {
        Map<Long, Integer> moving = new LinkedHashMap<>();
        live.keySet().stream().filter(moves::test).forEach(vehicle -> moving.put(vehicle, 1 - remove(vehicle)));
        moving.forEach(this::add);
    }

    private VehiclePath append(VehiclePath path, long point) {
        Engine engine = engines[owners.get(path.vehicle())];
        engine.append(new int[] {engine.slotOf(path.vehicle())}, new long[] {point}, 1);
        return next(path, point);
    }

    private VehiclePath next(VehiclePath path, long point) {
        long[] points = Arrays.copyOfRange(path.points(), 1, window + 1);
        points[window - 1] = point == Point.NONE ? path.points()[window - 1] : point;
        return new VehiclePath(path.vehicle(), points, point == Point.NONE ? path.silentTicks() + 1 : 0);
    }

    private void add(long vehicle, int region) {
        owners.put(vehicle, region);
        engines[region].add(live.get(vehicle));
    }

    private int remove(long vehicle) {
        int region = owners.remove(vehicle);
        engines[region].remove(engines[region].slotOf(vehicle));
        return region;
    }

    /** The region that holds the vehicle's path, or -1. */
    int owner(long vehicle) {
        return owners.getOrDefault(vehicle, -1);
    }
}
