package io.tailwatch.simulator.oracle;

import io.tailwatch.roads.Point;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A table of points with a row for each tick and a column for each vehicle: 8 bytes a position. Thread-safe. */
final class Recording {
    private static final long[] EMPTY = {};
    private static final long UNUSED = -1;

    /**
     * Some consecutive ticks, unaffected by what is later stored for other ticks or forgotten.
     *
     * @param vehicles by column; an unused column has no points
     * @param wantedColumn the column of the vehicle that was asked for, or -1
     */
    record Excerpt(long lastTick, long[][] newestFirst, long[] vehicles, int wantedColumn) {
        long point(long tick, int column) {
            long[] row = newestFirst[(int) (lastTick - tick)];
            return column < row.length ? row[column] : Point.NONE;
        }
    }

    private final NavigableMap<Long, long[]> rows = new TreeMap<>();
    private final Long2IntOpenHashMap columnOf = new Long2IntOpenHashMap();
    private final LongArrayList vehicles = new LongArrayList();
    private final LongArrayList newestTicks = new LongArrayList();
    private final IntArrayList unusedColumns = new IntArrayList();
    private long oldestKept = Long.MIN_VALUE;

    Recording() {
        columnOf.defaultReturnValue(-1);
    }

    synchronized void add(long tick, long[] vehicleIds, long[] points) {
        if (tick < oldestKept) {
            return;
        }
        long[] row = rows.getOrDefault(tick, EMPTY);
        // In a pass of its own, so that the cache misses overlap.
        int[] known = new int[points.length];
        Arrays.setAll(known, i -> columnOf.get(vehicleIds[i]));
        for (int i = 0; i < points.length; i++) {
            if (points[i] == Point.NONE || vehicleIds[i] < 0) {
                continue;
            }
            int column = known[i] >= 0 ? known[i] : column(vehicleIds[i]);
            if (column >= row.length) {
                int filled = row.length;
                row = Arrays.copyOf(row, vehicles.size() + vehicles.size() / 32 + 16);
                Arrays.fill(row, filled, row.length, Point.NONE);
            }
            if (row[column] == Point.NONE) {
                row[column] = points[i];
                newestTicks.set(column, Math.max(tick, newestTicks.getLong(column)));
            }
        }
        rows.put(tick, row);
    }

    private int column(long vehicle) {
        int column = columnOf.get(vehicle);
        if (column < 0) {
            if (unusedColumns.isEmpty()) {
                unusedColumns.add(vehicles.size());
                vehicles.add(UNUSED);
                newestTicks.add(Long.MIN_VALUE);
            }
            column = unusedColumns.popInt();
            vehicles.set(column, vehicle);
            columnOf.put(vehicle, column);
        }
        return column;
    }

    synchronized void forgetBefore(long tick) {
        oldestKept = Math.max(oldestKept, tick);
        rows.headMap(tick).clear();
        for (int column = 0; column < vehicles.size(); column++) {
            if (newestTicks.getLong(column) < tick && vehicles.getLong(column) != UNUSED) {
                columnOf.remove(vehicles.set(column, UNUSED));
                unusedColumns.add(column);
            }
        }
    }

    synchronized Excerpt excerpt(long firstTick, long lastTick, long wantedVehicle) {
        if (Math.max(firstTick, 0) < oldestKept) {
            throw new IllegalStateException("tick %d needs tick %d, but those before %d are forgotten"
                    .formatted(lastTick, firstTick, oldestKept));
        }
        long[][] newestFirst = new long[(int) (lastTick - firstTick + 1)][];
        Arrays.setAll(newestFirst, age -> rows.getOrDefault(lastTick - age, EMPTY));
        return new Excerpt(lastTick, newestFirst, vehicles.toLongArray(), columnOf.get(wantedVehicle));
    }
}
