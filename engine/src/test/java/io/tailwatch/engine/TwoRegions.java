package io.tailwatch.engine;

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
    private final Map<Long, Long> stragglers = new LinkedHashMap<>();

    /** The paths that the draft removed. A straggler carries its trip on. */
    private final Map<Long, VehiclePath> expired = new LinkedHashMap<>();

    private long tick;

    TwoRegions(RoadIndex roads, int window) {
        this(roads, window, Search.FARTHEST_DM);
    }

    TwoRegions(RoadIndex roads, int window, long farthestDm) {
        graph = roads.graph();
        this.window = window;
        engines = new Engine[] {
            new PredictingEngine(roads, new Window(window), farthestDm),
            new PredictingEngine(roads, new Window(window), farthestDm)
        };
    }

    Engine engine(int region) {
        return engines[region];
    }

    /** Loads the next tick. A new trip goes to region 1 if {@code second} says so. */
    void advance(PositionBatch batch, LongPredicate second) {
        advance(batch, second, _ -> false);
    }

    /** The same as a draft, which lacks the stragglers' positions until {@link #amend} brings them. */
    void advance(PositionBatch batch, LongPredicate second, LongPredicate straggles) {
        tick = batch.tick();
        Map<Long, Long> reports = new LinkedHashMap<>();
        for (int i = 0; i < batch.size(); i++) {
            (straggles.test(batch.vehicles()[i]) ? stragglers : reports)
                    .put(batch.vehicles()[i], graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]));
        }
        expired.clear();
        Arrays.stream(engines).forEach(engine -> engine.beginLoad(tick));
        for (VehiclePath path : List.copyOf(live.values())) {
            // With one tick no path is ever silent, so some are kept beyond their time just to be amended.
            boolean kept = window == 1 && stragglers.containsKey(path.vehicle()) && path.vehicle() % 2 == 0;
            if (path.silentTicks() == window - 1 && !reports.containsKey(path.vehicle()) && !kept) {
                remove(path.vehicle());
                expired.put(path.vehicle(), live.remove(path.vehicle()));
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
        live.put(
                vehicle,
                expired.containsKey(vehicle) ? next(expired.get(vehicle), point) : new VehiclePath(vehicle, points, 0));
        add(vehicle, second.test(vehicle) ? 1 : 0);
    }

    /** Loads the same tick again, with some of the stragglers, after some paths have changed sides. */
    void amend(LongPredicate arrives, LongPredicate moves, LongPredicate second) {
        Arrays.stream(engines).forEach(engine -> engine.beginLoad(tick));
        move(moves);
        for (long vehicle : stragglers.keySet().stream().filter(arrives::test).toList()) {
            long point = stragglers.remove(vehicle);
            VehiclePath path = live.get(vehicle);
            if (path == null) {
                start(vehicle, point, second);
            } else {
                Engine engine = engines[owners.get(vehicle)];
                engine.amend(new int[] {engine.slotOf(vehicle)}, new long[] {point}, 1);
                long[] points = path.points().clone();
                points[window - 1] = point;
                live.put(vehicle, new VehiclePath(vehicle, points, 0));
            }
        }
        Arrays.stream(engines).forEach(engine -> engine.endLoad(Workers.INLINE));
    }

    /** Loads the same tick again, with these paths changing sides. */
    void migrate(LongPredicate moves) {
        amend(_ -> false, moves, _ -> false);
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
