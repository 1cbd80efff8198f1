package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import io.tailwatch.roads.TrackSnapper;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;

/** A file's positions by coordinates, gathered by vehicle until they can be snapped on all cores. */
final class Fixes {
    /** Flat, as there may be many millions. */
    private record Row(long tick, int index, double lat, double lon, float bearing) {
        Fix fix() {
            return new Fix(lat, lon, bearing);
        }
    }

    private final Long2ObjectMap<List<Row>> byVehicle = new Long2ObjectOpenHashMap<>();
    private final LongAdder offRoad = new LongAdder();
    private final LongAdder swapped = new LongAdder();

    private final Travel travel = new Travel();

    Travel travel() {
        return travel;
    }

    /** The index is the position's in its tick's batch. */
    void add(long vehicle, long tick, int index, Fix fix) {
        byVehicle
                .computeIfAbsent(vehicle, _ -> new ArrayList<>())
                .add(new Row(tick, index, fix.lat(), fix.lon(), (float) fix.bearing()));
    }

    /** Fills in the batches' places, and returns a sentence on the fixes that are on no road, if there are any. */
    String snapInto(Long2ObjectMap<PositionBatch> batches, RoadGraph graph, Snapping snapping, long allRows) {
        if (byVehicle.isEmpty()) {
            return "";
        }
        graph.whyNoSnapping().ifPresent(cause -> {
            throw new BadInputException(cause);
        });
        Snapper snapper = new Snapper(graph);
        TrackSnapper tracks = new TrackSnapper(graph, snapper);
        List.copyOf(byVehicle.values()).parallelStream().forEach(rows -> {
            rows.sort(Comparator.comparingLong(Row::tick));
            List<Fix> fixes = rows.stream().map(Row::fix).toList();
            travel.add(fixes, graph, snapper);
            long[] points = snapping == Snapping.TRACKS
                    ? tracks.snap(fixes)
                    : fixes.stream().mapToLong(snapper::snap).toArray();
            for (int i = 0; i < points.length; i++) {
                Row row = rows.get(i);
                if (points[i] == Point.NONE) {
                    offRoad.increment();
                    swapped.add(snapper.snap(row.lon(), row.lat()) == Point.NONE ? 0 : 1);
                } else {
                    PositionBatch batch = Objects.requireNonNull(batches.get(row.tick()));
                    batch.edgeIds()[row.index()] = graph.edgeId(Point.edge(points[i]));
                    batch.offsetsDm()[row.index()] = Point.offset(points[i]);
                }
            }
        });
        return offRoad.sum() == 0 ? "" : whyOffRoad(allRows);
    }

    private String whyOffRoad(long allRows) {
        String swap = swapped.sum() == 0
                ? "."
                : String.format(
                        Locale.ROOT,
                        "; %,d of them would be on one if lat and lon were swapped, here or in nodes.csv.",
                        swapped.sum());
        return String.format(
                Locale.ROOT,
                "%,d of %,d rows are over %.0f m from every road%s",
                offRoad.sum(),
                allRows,
                Snapper.REACH_METRES,
                swap);
    }
}
