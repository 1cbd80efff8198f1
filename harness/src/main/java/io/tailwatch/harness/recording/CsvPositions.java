package io.tailwatch.harness.recording;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.csv.CsvTable;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Reads {@code positions.csv}. Its rows may come in any order, so all are held in memory, 16 to 32 bytes each. */
final class CsvPositions implements Positions {
    /** Stands for a place that is on no road. A server refuses it as invalid. */
    private static final int NOWHERE = -1;

    private static final int ROWS_SNAPPED_TOGETHER = 1 << 16;

    private record Fix(long tick, long vehicle, double lat, double lon) {}

    private final Long2ObjectMap<PositionBatch.Builder> byTick = new Long2ObjectOpenHashMap<>();
    private final long[] ticks;
    private final long count;
    private long offRoad;
    private long swapped;

    CsvPositions(Path file, RoadGraph graph) {
        try (CsvTable table = CsvTable.open(file)) {
            int tick = table.column("tick");
            int vehicle = table.column("vehicle");
            if (!(table.has("edge") && table.has("offset_m")) && (table.has("lat") || table.has("lon"))) {
                readCoordinates(table, tick, vehicle, graph);
            } else {
                readOnEdges(table, tick, vehicle);
            }
        }
        ticks = byTick.keySet().longStream().sorted().toArray();
        count = byTick.values().stream().mapToLong(PositionBatch.Builder::size).sum();
    }

    private PositionBatch.Builder batchOf(long tick) {
        return byTick.computeIfAbsent(tick, PositionBatch.Builder::new);
    }

    private void readOnEdges(CsvTable table, int tick, int vehicle) {
        int edge = table.column("edge");
        int offset = table.column("offset_m");
        while (table.next()) {
            batchOf(table.integer(tick, 0, MAX_TICK))
                    .add(
                            table.integer(vehicle, 0, Long.MAX_VALUE),
                            orNowhere(table.integer(edge, Long.MIN_VALUE, Long.MAX_VALUE)),
                            orNowhere(table.decimetres(offset)));
        }
    }

    private static int orNowhere(long value) {
        return value < 0 || value > Integer.MAX_VALUE ? NOWHERE : (int) value;
    }

    /** Snapping a row takes longer than parsing it, so rows are gathered and snapped on all cores. */
    private void readCoordinates(CsvTable table, int tick, int vehicle, RoadGraph graph) {
        int lat = table.column("lat");
        int lon = table.column("lon");
        Snapper snapper = new Snapper(graph);
        List<Fix> fixes = new ArrayList<>();
        while (table.next()) {
            fixes.add(new Fix(
                    table.integer(tick, 0, MAX_TICK),
                    table.integer(vehicle, 0, Long.MAX_VALUE),
                    table.latitude(lat),
                    table.decimal(lon, -180, 180)));
            if (fixes.size() == ROWS_SNAPPED_TOGETHER) {
                addSnapped(fixes, snapper, graph);
                fixes.clear();
            }
        }
        addSnapped(fixes, snapper, graph);
    }

    private void addSnapped(List<Fix> fixes, Snapper snapper, RoadGraph graph) {
        long[] points = fixes.parallelStream()
                .mapToLong(fix -> snapper.snap(fix.lat(), fix.lon()))
                .toArray();
        for (int i = 0; i < points.length; i++) {
            Fix fix = fixes.get(i);
            if (points[i] == Point.NONE) {
                batchOf(fix.tick()).add(fix.vehicle(), NOWHERE, NOWHERE);
                offRoad++;
                swapped += snapper.snap(fix.lon(), fix.lat()) == Point.NONE ? 0 : 1;
            } else {
                batchOf(fix.tick()).add(fix.vehicle(), graph.edgeId(Point.edge(points[i])), Point.offset(points[i]));
            }
        }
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
        return Objects.requireNonNullElseGet(byTick.get(tick), () -> new PositionBatch.Builder(tick))
                .build();
    }

    @Override
    public void rewind() {}

    @Override
    public String whyInvalid() {
        if (offRoad == 0) {
            return Positions.super.whyInvalid();
        }
        String swap = swapped == 0
                ? "."
                : String.format(
                        Locale.ROOT,
                        "; %,d of them would be on one if lat and lon were swapped, here or in nodes.csv.",
                        swapped);
        return String.format(
                Locale.ROOT,
                "%,d of %,d rows are over %.0f m from every road%s",
                offRoad,
                count,
                Snapper.REACH_METRES,
                swap);
    }

    @Override
    public void close() {
        byTick.clear();
    }
}
