package io.tailwatch.harness.recording;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.csv.CsvTable;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads {@code positions.csv}. Its rows may come in any order, so all are held in memory, 16 to 32 bytes each. */
final class CsvPositions implements Positions {
    /** Stands for a place that is on no road. A server refuses it as invalid. */
    private static final int NOWHERE = -1;

    private interface Place {
        void addTo(PositionBatch.Builder batch, long vehicle);
    }

    private final Map<Long, PositionBatch.Builder> byTick = new HashMap<>();
    private final long[] ticks;
    private final long count;

    CsvPositions(Path file, RoadGraph graph) {
        try (CsvTable table = CsvTable.open(file)) {
            int tick = table.column("tick");
            int vehicle = table.column("vehicle");
            boolean coordinates =
                    !(table.has("edge") && table.has("offset_m")) && (table.has("lat") || table.has("lon"));
            Place place = coordinates ? snapped(table, graph) : onEdge(table);
            while (table.next()) {
                place.addTo(
                        byTick.computeIfAbsent(table.integer(tick, 0, MAX_TICK), PositionBatch.Builder::new),
                        table.integer(vehicle, 0, Long.MAX_VALUE));
            }
        }
        ticks = byTick.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
        count = byTick.values().stream().mapToLong(PositionBatch.Builder::size).sum();
    }

    private static Place onEdge(CsvTable table) {
        int edge = table.column("edge");
        int offset = table.column("offset_m");
        return (batch, vehicle) -> batch.add(
                vehicle,
                orNowhere(table.integer(edge, Long.MIN_VALUE, Long.MAX_VALUE)),
                orNowhere(table.decimetres(offset)));
    }

    private static int orNowhere(long value) {
        return value < 0 || value > Integer.MAX_VALUE ? NOWHERE : (int) value;
    }

    private static Place snapped(CsvTable table, RoadGraph graph) {
        int lat = table.column("lat");
        int lon = table.column("lon");
        Snapper snapper = new Snapper(graph);
        return (batch, vehicle) -> {
            long point = snapper.snap(table.decimal(lat, -90, 90), table.decimal(lon, -180, 180));
            if (point == Point.NONE) {
                batch.add(vehicle, NOWHERE, NOWHERE);
            } else {
                batch.add(vehicle, graph.edgeId(Point.edge(point)), Point.offset(point));
            }
        };
    }

    @Override
    public long[] ticks() {
        return ticks.clone();
    }

    @Override
    public long count() {
        return count;
    }

    @Override
    public PositionBatch read(long tick) {
        return Objects.requireNonNullElseGet(byTick.remove(tick), () -> new PositionBatch.Builder(tick))
                .build();
    }

    @Override
    public void close() {
        byTick.clear();
    }
}
