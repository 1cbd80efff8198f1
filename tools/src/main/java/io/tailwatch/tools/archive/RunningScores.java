package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.ShortestPaths;
import io.tailwatch.simulator.oracle.RiderOrigin;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Every vehicle's score for one query, tick after tick. When two paths both move on by a tick, their score loses one
 * term and gains one, so a tick costs two distances a vehicle. The oracle takes about ten times as long for a tick.
 */
final class RunningScores implements Scorer {
    /** Bounds the memory of remembered searches, each of which has one distance a node. */
    private static final int REMEMBERED_DISTANCES = 4_000_000;

    private static final int COLUMNS_A_TASK = 1 << 16;
    private static final long UNUSED = -1;

    private final RoadGraph graph;
    private final int window;
    private final Query query;
    private final long horizonDm;
    private final Map<Integer, long[]> searches = new HashMap<>();
    private final Long2IntOpenHashMap columnOf = new Long2IntOpenHashMap();
    private final IntArrayList unusedColumns = new IntArrayList();
    private final IntArrayList newTrips = new IntArrayList();

    /** The paths: a row for each slot, at its tick modulo W, and a column for each vehicle whose trip may go on. */
    private final long[][] slots;

    /** The rider's path, likewise. Empty while no scores are kept. */
    private final List<RiderOrigin> rider = new ArrayList<>();

    private long[] vehicles = {};
    private long[] reportedAt = {};
    private long[] reported = {};
    private long[] scores = {};
    private int columns;
    private long tick;

    RunningScores(RoadGraph graph, int window, Query query) {
        this(graph, window, query, Long.MAX_VALUE);
    }

    /** @param horizonDm a distance from this on may be understated, as far as this */
    RunningScores(RoadGraph graph, int window, Query query, long horizonDm) {
        this.horizonDm = horizonDm;
        this.graph = graph;
        this.window = window;
        this.query = query;
        slots = new long[window][0];
        columnOf.defaultReturnValue(-1);
    }

    @Override
    public void add(PositionBatch batch) {
        tick = batch.tick();
        long[] points = graph.points(batch.edgeIds(), batch.offsetsDm());
        int[] known = new int[batch.size()];
        // In a pass of its own, so that the cache misses overlap.
        Arrays.setAll(known, i -> columnOf.get(batch.vehicles()[i]));
        for (int i = 0; i < known.length; i++) {
            int column = known[i] >= 0 ? known[i] : newColumn(batch.vehicles()[i]);
            reported[column] = points[i];
            reportedAt[column] = tick;
        }
        int riderColumn = columnOf.get(query.rider());
        if (riderColumn < 0 || newTrips.contains(riderColumn) || !isLive(riderColumn)) {
            rider.clear();
        }
        moveOn(rider.isEmpty() ? null : new RiderOrigin(graph, reported[riderColumn], this::search));
    }

    /** The newest slot takes the oldest one's row, and holds each vehicle's latest position. */
    private void moveOn(@Nullable RiderOrigin newest) {
        int row = Math.floorMod(tick, window);
        RiderOrigin oldest = newest == null ? null : rider.set(row, newest);
        long[] points = slots[row];
        for (int column = 0; column < columns; column++) {
            if (vehicles[column] != UNUSED && !isLive(column)) {
                // Its next position will be more than W ticks after its last, and so on another trip.
                columnOf.remove(vehicles[column]);
                vehicles[column] = UNUSED;
                unusedColumns.add(column);
            }
        }
        if (newest != null && oldest != null) {
            forEachVehicle(column ->
                    scores[column] += newest.distanceTo(reported[column]) - oldest.distanceTo(points[column]));
        }
        System.arraycopy(reported, 0, points, 0, columns);
        startTrips();
    }

    /** In parallel for a large fleet, so the action may change only its own column. */
    private void forEachVehicle(IntConsumer action) {
        IntStream.range(0, Math.ceilDiv(columns, COLUMNS_A_TASK)).parallel().forEach(task -> {
            for (int column = task * COLUMNS_A_TASK;
                    column < Math.min(columns, (task + 1) * COLUMNS_A_TASK);
                    column++) {
                if (vehicles[column] != UNUSED) {
                    action.accept(column);
                }
            }
        });
    }

    /** A trip's first position fills the slots before it. Row by row, since a column's slots lie far apart. */
    private void startTrips() {
        for (long[] row : slots) {
            newTrips.forEach(column -> row[column] = reported[column]);
        }
        newTrips.forEach(column -> scores[column] = rider.stream()
                .mapToLong(origin -> origin.distanceTo(reported[column]))
                .sum());
        newTrips.clear();
    }

    private boolean isLive(int column) {
        return tick - reportedAt[column] < window;
    }

    @Override
    public Result result() {
        int riderColumn = columnOf.get(query.rider());
        if (riderColumn < 0) {
            return Result.noPath(query.id(), tick);
        }
        if (rider.isEmpty()) {
            scoreAfresh(riderColumn);
        }
        TreeSet<Integer> best = new TreeSet<>(Comparator.comparingLong((Integer column) -> scores[column])
                .thenComparingLong(column -> vehicles[column]));
        long limit = Long.MAX_VALUE;
        for (int column = 0; column < columns; column++) {
            long vehicle = vehicles[column];
            if (scores[column] <= limit
                    && vehicle != UNUSED
                    && column != riderColumn
                    && !query.exclude().contains(vehicle)) {
                best.add(column);
                if (best.size() > query.k()) {
                    best.removeLast();
                    limit = scores[best.last()];
                }
            }
        }
        return new Result(
                query.id(),
                tick,
                Status.EXACT,
                (int) (tick - reportedAt[riderColumn]),
                best.stream().mapToLong(column -> vehicles[column]).toArray(),
                best.stream().mapToLong(column -> scores[column]).toArray(),
                best.stream()
                        .mapToInt(column -> (int) (tick - reportedAt[column]))
                        .toArray());
    }

    /** Whether no listed vehicle's score in the last tick's result is understated. Any other's can only be higher. */
    boolean isExact(Result result) {
        return Arrays.stream(result.vehicles())
                .mapToInt(columnOf::get)
                .allMatch(column -> IntStream.range(0, window)
                        .allMatch(row -> rider.get(row).distanceTo(slots[row][column]) < horizonDm));
    }

    private void scoreAfresh(int riderColumn) {
        Arrays.fill(scores, 0);
        for (long[] points : slots) {
            RiderOrigin origin = new RiderOrigin(graph, points[riderColumn], this::search);
            rider.add(origin);
            forEachVehicle(column -> scores[column] += origin.distanceTo(points[column]));
        }
    }

    private long[] search(int node) {
        if (!searches.containsKey(node) && (long) searches.size() * graph.nodeCount() > REMEMBERED_DISTANCES) {
            searches.clear();
        }
        return searches.computeIfAbsent(
                node, from -> new ShortestPaths(graph, new int[] {from}, horizonDm).distancesDm());
    }

    private int newColumn(long vehicle) {
        int column = unusedColumns.isEmpty() ? columns++ : unusedColumns.popInt();
        if (column == vehicles.length) {
            int room = column + column / 4 + 1024;
            vehicles = Arrays.copyOf(vehicles, room);
            reportedAt = Arrays.copyOf(reportedAt, room);
            reported = Arrays.copyOf(reported, room);
            scores = Arrays.copyOf(scores, room);
            Arrays.setAll(slots, row -> Arrays.copyOf(slots[row], room));
        }
        vehicles[column] = vehicle;
        newTrips.add(column);
        columnOf.put(vehicle, column);
        return column;
    }
}
