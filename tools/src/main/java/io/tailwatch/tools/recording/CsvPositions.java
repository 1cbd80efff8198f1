package io.tailwatch.tools.recording;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.fix.FixQuality;
import io.tailwatch.model.fix.PositionFields;
import io.tailwatch.model.fix.PositionFields.Field;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.StatedPlaces;
import io.tailwatch.roads.csv.BadRowException;
import io.tailwatch.roads.csv.CsvIds;
import io.tailwatch.roads.csv.CsvTable;
import io.tailwatch.tools.recording.RecordingCheck.Doubt;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads {@code positions.csv}. Its rows may come in any order, so all are held in memory. */
final class CsvPositions implements Positions {
    /** Stands for a place that is on no road. A server refuses it as invalid. */
    private static final int NOWHERE = -1;

    private final Map<Doubt, String> signs = new EnumMap<>(Doubt.class);
    private final Long2ObjectMap<PositionBatch> byTick = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<String> nameByVehicle = new Long2ObjectOpenHashMap<>();
    private final long[] ticks;
    private final String whyOffRoad;
    private String firstFault = "";
    private long count;
    private long unreadable;
    private long anonymous;
    private long vanishingOffsets;

    /** What is gathered until the last row is in. */
    private static final class Rows {
        final Long2ObjectMap<PositionBatch.Builder> byTick = new Long2ObjectOpenHashMap<>();
        final Fixes fixes = new Fixes();
        final Map<Integer, FixQuality> qualities = new TreeMap<>();
        final PositionFields fields = new PositionFields();

        /** Whether an offset with decimals would be off its edge if its mark parted thousands. */
        boolean markIsDecimal;
    }

    CsvPositions(Path file, RoadGraph graph, Snapping snapping) {
        Rows rows = new Rows();
        try (CsvTable table = CsvTable.open(file)) {
            int tick = table.column("tick");
            Map<Integer, Field> columns = columns(table);
            for (int column = 0; column < table.names().size(); column++) {
                FixQuality quality = FixQuality.named(table.names().get(column));
                if (quality != null) {
                    rows.qualities.put(column, quality);
                }
            }
            table.expectNumbersIn(neverEmpty(table));
            while (table.advance()) {
                count++;
                try {
                    table.requireAllFields();
                    add(table, table.tick(tick, 0, MAX_TICK), columns, rows, graph);
                } catch (BadRowException fault) {
                    anonymous++;
                    note(fault);
                }
            }
            if (columns.containsValue(Field.OFFSET_M) && !rows.markIsDecimal) {
                table.thousandsDoubt(table.column("offset_m")).ifPresent(cause -> signs.put(Doubt.OFFSETS, cause));
            }
        }
        if (unreadable > 0 && unreadable == count) {
            throw new BadInputException(firstFault);
        }
        ticks = rows.byTick.keySet().longStream().sorted().toArray();
        for (long tick : ticks) {
            byTick.put(tick, rows.byTick.remove(tick).build());
        }
        whyOffRoad = rows.fixes.snapInto(byTick, graph, snapping, count);
        rows.fixes.travel().whyBesideRoads().ifPresent(cause -> signs.put(Doubt.PLACES, cause));
        rows.fixes.travel().whyBearingsAreMisread().ifPresent(cause -> signs.put(Doubt.BEARINGS, cause));
    }

    private static Map<Integer, Field> columns(CsvTable table) {
        boolean coordinates = table.has("lat") && table.has("lon");
        boolean edges = table.has("edge") && table.has("offset_m");
        // Complains of the form that the file comes nearer to.
        boolean needsCoordinates = coordinates || (!edges && (table.has("lat") || table.has("lon")));
        Field vehicle = table.has("vehicle_name") && !table.has("vehicle") ? Field.VEHICLE_NAME : Field.VEHICLE;
        List<Field> needed = needsCoordinates
                ? List.of(vehicle, Field.LAT, Field.LON)
                : List.of(vehicle, Field.EDGE, Field.OFFSET_M);
        Map<Integer, Field> columns = new TreeMap<>();
        needed.forEach(field -> columns.put(table.column(field.word()), field));
        for (String name : table.names()) {
            Field field = Field.named(name);
            if (field != null) {
                columns.put(table.column(name), field);
            }
        }
        return columns;
    }

    /** Either form of the place may be empty in a file that has both. */
    private static int[] neverEmpty(CsvTable table) {
        boolean coordinates = table.has("lat") && table.has("lon");
        boolean edges = table.has("edge") && table.has("offset_m");
        Stream<String> place =
                coordinates == edges ? Stream.of() : edges ? Stream.of("edge", "offset_m") : Stream.of("lat", "lon");
        return Stream.concat(Stream.of("tick"), place).mapToInt(table::column).toArray();
    }

    /** As over HTTP, a fault makes only its own position invalid. */
    private void add(CsvTable table, long tick, Map<Integer, Field> columns, Rows rows, RoadGraph graph) {
        PositionFields fields = rows.fields;
        fields.clear();
        columns.forEach((column, field) -> {
            if (field == Field.VEHICLE && table.holdsName(column)) {
                fields.setVehicle(table.text(column));
            } else if (!CsvIds.isAbsent(table.text(column))) {
                fields.set(
                        field,
                        table.names().get(column),
                        field == Field.VEHICLE_NAME ? table.text(column) : table.number(column));
            }
        });
        String fault = StatedPlaces.fault(fields, graph);
        if (fault != null && !fields.hasVehicle()) {
            columns.forEach((column, field) -> {
                if (field == Field.VEHICLE || (field == Field.VEHICLE_NAME && !table.has("vehicle"))) {
                    table.requireUtf8(table.text(column));
                }
            });
            throw table.error(fault);
        }
        for (Map.Entry<Integer, FixQuality> quality : rows.qualities.entrySet()) {
            int column = quality.getKey();
            fault = fault != null
                    ? fault
                    : quality.getValue().fault(table.names().get(column), table.number(column));
        }
        String name = fields.name();
        if (fault == null && name != null && !name.equals(nameByVehicle.computeIfAbsent(fields.vehicle(), _ -> name))) {
            throw table.error("the name " + BadInputException.quote(name)
                    + " has the same number as an earlier row's; give this vehicle another name");
        }
        PositionBatch.Builder batch = rows.byTick.computeIfAbsent(tick, PositionBatch.Builder::new);
        if (fault == null && fields.isOnEdge()) {
            if (fields.offsetDm() == 0 && Decimals.parse(table.number(table.column("offset_m"))) > 0) {
                vanishingOffsets++;
            }
            if (!rows.markIsDecimal && table.mayPartThousands(table.column("offset_m"))) {
                int edge = graph.edgeIndex(orNowhere(fields.edgeId()));
                // The offset has been rounded, by up to half a decimetre.
                rows.markIsDecimal = edge >= 0 && 1000 * fields.offsetDm() - 500 > graph.lengthDm(edge);
            }
            batch.add(fields.vehicle(), orNowhere(fields.edgeId()), orNowhere(fields.offsetDm()));
            return;
        }
        if (fault == null) {
            rows.fixes.add(fields.vehicle(), tick, batch.size(), Fix.of(fields));
        } else {
            note(table.error(fault));
        }
        batch.add(fields.vehicle(), NOWHERE, NOWHERE);
    }

    private void note(BadRowException fault) {
        firstFault = unreadable++ == 0 ? String.valueOf(fault.getMessage()) : firstFault;
    }

    private static int orNowhere(long value) {
        return value < 0 || value > Integer.MAX_VALUE ? NOWHERE : (int) value;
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
    public long inNoTick() {
        return anonymous;
    }

    @Override
    public long vanishingOffsets() {
        return vanishingOffsets;
    }

    @Override
    public Optional<String> sign(Doubt doubt) {
        return Optional.ofNullable(signs.get(doubt));
    }

    @Override
    public PositionBatch read(long tick) {
        PositionBatch batch = byTick.get(tick);
        return batch == null ? new PositionBatch.Builder(tick).build() : named(batch);
    }

    /** Only now, so that each name is held once however many rows have it. */
    private PositionBatch named(PositionBatch batch) {
        if (nameByVehicle.isEmpty()) {
            return batch;
        }
        @Nullable String[] names = new String[batch.size()];
        Arrays.setAll(names, i -> nameOf(batch.vehicles()[i]));
        return new PositionBatch(batch.tick(), batch.vehicles(), batch.edgeIds(), batch.offsetsDm(), names);
    }

    @Override
    public @Nullable String nameOf(long vehicle) {
        return nameByVehicle.get(vehicle);
    }

    @Override
    public Collection<String> names() {
        return Collections.unmodifiableCollection(nameByVehicle.values());
    }

    @Override
    public void rewind() {}

    @Override
    public String whyInvalid() {
        if (unreadable == 0) {
            return whyOffRoad.isEmpty() ? Positions.super.whyInvalid() : whyOffRoad;
        }
        return String.format(
                        Locale.ROOT,
                        "%,d of %,d rows cannot be used; the first is %s. %s",
                        unreadable,
                        count,
                        firstFault,
                        whyOffRoad)
                .strip();
    }

    @Override
    public void close() {
        byTick.clear();
    }
}
