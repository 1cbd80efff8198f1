package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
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
import org.jspecify.annotations.Nullable;

/** Reads {@code positions.csv}. Its rows may come in any order, so all are held in memory, 16 to 32 bytes each. */
final class CsvPositions implements Positions {
    /** Stands for a place that is on no road. A server refuses it as invalid. */
    private static final int NOWHERE = -1;

    private static final int ROWS_SNAPPED_TOGETHER = 1 << 16;

    /** A row's place is on an edge if {@code lat} is NaN. */
    private record Row(long tick, long vehicle, int edge, int offsetDm, double lat, double lon) {}

    /** A form that the file lacks has the columns -1. */
    private record Columns(int tick, int vehicle, int edge, int offset, int lat, int lon) {
        static Columns of(CsvTable table) {
            boolean coordinates = table.has("lat") && table.has("lon");
            boolean edges = table.has("edge") && table.has("offset_m");
            if (!coordinates && !edges) {
                // Complains of the form that the file comes nearer to.
                coordinates = table.has("lat") || table.has("lon");
                edges = !coordinates;
            }
            return new Columns(
                    table.column("tick"),
                    table.column("vehicle"),
                    edges ? table.column("edge") : -1,
                    edges ? table.column("offset_m") : -1,
                    coordinates ? table.column("lat") : -1,
                    coordinates ? table.column("lon") : -1);
        }
    }

    private final RoadGraph graph;
    private final Long2ObjectMap<PositionBatch.Builder> byTick = new Long2ObjectOpenHashMap<>();
    private final long[] ticks;
    private final long count;
    private @Nullable Snapper snapper;
    private String firstFault = "";
    private long unreadable;
    private long offRoad;
    private long swapped;

    CsvPositions(Path file, RoadGraph graph) {
        this.graph = graph;
        try (CsvTable table = CsvTable.open(file)) {
            Columns columns = Columns.of(table);
            List<Row> rows = new ArrayList<>();
            while (table.next()) {
                rows.add(row(table, columns));
                if (rows.size() == ROWS_SNAPPED_TOGETHER) {
                    add(rows);
                    rows.clear();
                }
            }
            add(rows);
        }
        ticks = byTick.keySet().longStream().sorted().toArray();
        count = byTick.values().stream().mapToLong(PositionBatch.Builder::size).sum();
        if (unreadable > 0 && unreadable == count) {
            throw new BadInputException(firstFault);
        }
    }

    private PositionBatch.Builder batchOf(long tick) {
        return byTick.computeIfAbsent(tick, PositionBatch.Builder::new);
    }

    /** As over HTTP, a bad place makes only its own row invalid. */
    private Row row(CsvTable table, Columns at) {
        long tick = table.tick(at.tick(), 0, MAX_TICK);
        long vehicle = table.integer(at.vehicle(), 0, Long.MAX_VALUE);
        try {
            if (at.lat() >= 0
                    && (at.edge() < 0
                            || table.text(at.edge()).isEmpty()
                            || table.text(at.offset()).isEmpty())) {
                return new Row(
                        tick, vehicle, NOWHERE, NOWHERE, table.latitude(at.lat()), table.decimal(at.lon(), -180, 180));
            }
            int edge = orNowhere(table.integer(at.edge(), Long.MIN_VALUE, Long.MAX_VALUE));
            return new Row(tick, vehicle, edge, orNowhere(table.decimetres(at.offset())), Double.NaN, Double.NaN);
        } catch (BadInputException fault) {
            firstFault = unreadable++ == 0 ? String.valueOf(fault.getMessage()) : firstFault;
            return new Row(tick, vehicle, NOWHERE, NOWHERE, Double.NaN, Double.NaN);
        }
    }

    private static int orNowhere(long value) {
        return value < 0 || value > Integer.MAX_VALUE ? NOWHERE : (int) value;
    }

    /** Snapping a row takes longer than parsing it, so rows are gathered and snapped on all cores. */
    private void add(List<Row> rows) {
        if (snapper == null && rows.stream().anyMatch(row -> !Double.isNaN(row.lat()))) {
            snapper = new Snapper(graph);
        }
        long[] points = rows.parallelStream()
                .mapToLong(row -> snap(row.lat(), row.lon()))
                .toArray();
        for (int i = 0; i < points.length; i++) {
            Row row = rows.get(i);
            if (points[i] != Point.NONE) {
                batchOf(row.tick()).add(row.vehicle(), graph.edgeId(Point.edge(points[i])), Point.offset(points[i]));
            } else {
                batchOf(row.tick()).add(row.vehicle(), row.edge(), row.offsetDm());
                offRoad += Double.isNaN(row.lat()) ? 0 : 1;
                swapped += snap(row.lon(), row.lat()) == Point.NONE ? 0 : 1;
            }
        }
    }

    private long snap(double lat, double lon) {
        return snapper == null || Double.isNaN(lat) ? Point.NONE : snapper.snap(lat, lon);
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
        if (unreadable == 0) {
            return offRoad == 0 ? Positions.super.whyInvalid() : whyOffRoad();
        }
        return String.format(
                        Locale.ROOT,
                        "%,d of %,d rows have no readable place; the first is %s.",
                        unreadable,
                        count,
                        firstFault)
                + (offRoad == 0 ? "" : " " + whyOffRoad());
    }

    private String whyOffRoad() {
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
