package io.tailwatch.simulator.oracle;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.ShortestPaths;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Scores every live vehicle against the rider, slot by slot, with Dijkstra's distances. Thread-safe. */
public final class Oracle {
    /** Bounds the memory of remembered searches, each of which has one distance a node. */
    private static final int REMEMBERED_DISTANCES = 8_000_000;

    /** On a larger graph, the searches from a whole trail are too many to remember. */
    private static final int FEW_NODES = 20_000;

    private record Match(long scoreDm, long vehicle, int column) {}

    private record SameTick(RiderOrigin[] rider) implements Terms {
        @Override
        public long at(int slot, long point) {
            return rider[slot].distanceTo(point);
        }
    }

    private static final Comparator<Match> BEST_FIRST =
            Comparator.comparingLong(Match::scoreDm).thenComparingLong(Match::vehicle);

    private final RoadGraph graph;
    private final int window;
    private final Recording recording = new Recording();
    private final Map<Integer, long[]> searches = new ConcurrentHashMap<>();

    public Oracle(RoadGraph graph, int window) {
        this.graph = graph;
        this.window = window;
    }

    /** Stores each valid position, unless its vehicle has one for that tick. Ticks may come in any order. */
    public void add(PositionBatch batch) {
        long[] points = new long[batch.size()];
        Arrays.setAll(points, i -> graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]));
        recording.add(batch.tick(), batch.vehicles(), points);
    }

    /** Frees older ticks. An answer for tick t needs those from {@link Measure#oldestNeededBy}, and throws if they are gone. */
    public void forgetBefore(long tick) {
        recording.forgetBefore(tick);
    }

    /** The result at this tick, whatever ticks the query asks for. A long answer does not hold up {@link #add}. */
    public Result answer(Query query, long tick) {
        return query.measure() == Measure.TRAIL && graph.nodeCount() > FEW_NODES
                ? answer(query, tick, Measure.trailLimitDm(window))
                : answer(query, tick, this::search);
    }

    /**
     * The same, but quicker on a large graph, for comparing with a result whose k-th score is known. Scores up to the
     * ceiling are exact, since no part of such a sum is beyond it. Higher ones may be understated, but stay higher.
     */
    public Result answer(Query query, long tick, long ceilingDm) {
        return answer(query, tick, node -> new ShortestPaths(graph, new int[] {node}, ceilingDm + 1).distancesDm());
    }

    /** The same, for a caller that keeps the searches. They give a node's distance to every node, as far as some ceiling. */
    public Result answer(Query query, long tick, Function<Integer, long[]> search) {
        Recording.Excerpt past = recording.excerpt(query.measure().oldestNeededBy(tick, window), tick, query.rider());
        long[] path = new long[window];
        int rider = past.wantedColumn();
        if (rider < 0 || !fillPath(past, rider, path)) {
            return Result.noPath(query.id(), tick);
        }
        Map<Integer, long[]> riderSearches = new HashMap<>();
        LongFunction<RiderOrigin> origin =
                point -> new RiderOrigin(graph, point, node -> riderSearches.computeIfAbsent(node, search));
        Terms terms = query.measure() == Measure.TRAIL
                ? new TrailTerms(graph, window, past, origin)
                : new SameTick(Arrays.stream(path).mapToObj(origin).toArray(RiderOrigin[]::new));

        Set<Long> excluded = new HashSet<>(query.exclude());
        TreeSet<Match> best = new TreeSet<>(BEST_FIRST);
        for (int column = 0; column < past.vehicles().length; column++) {
            long vehicle = past.vehicles()[column];
            long limit = best.size() < query.k() ? terms.limitDm() : best.last().scoreDm();
            if (exceeds(past, column, terms, limit)
                    || column == rider
                    || excluded.contains(vehicle)
                    || !fillPath(past, column, path)) {
                continue;
            }
            long score = 0;
            for (int slot = 0; slot < window && score <= limit; slot++) {
                score += terms.at(slot, path[slot]);
            }
            if (score <= limit) {
                best.add(new Match(score, vehicle, column));
            }
            if (best.size() > query.k()) {
                best.removeLast();
            }
        }
        long[] vehicles = best.stream().mapToLong(Match::vehicle).toArray();
        long[] scores = best.stream().mapToLong(Match::scoreDm).toArray();
        int[] silences = best.stream()
                .mapToInt(match -> silentTicks(past, match.column()))
                .toArray();
        int[] lags = terms instanceof TrailTerms trail
                ? best.stream()
                        .mapToInt(match ->
                                trail.lagOf(past.point(tick - silentTicks(past, match.column()), match.column())))
                        .toArray()
                : new int[0];
        return new Result(query.id(), tick, Status.EXACT, silentTicks(past, rider), vehicles, scores, silences, lags);
    }

    /** Whether the slots in which the vehicle reported already add up to more than the limit. The others only add to that. */
    private boolean exceeds(Recording.Excerpt past, int column, Terms terms, long limit) {
        long sum = 0;
        for (int age = 0; age < window && sum <= limit; age++) {
            long point = past.point(past.lastTick() - age, column);
            sum += point == Point.NONE ? 0 : terms.atLeast(window - 1 - age, point);
        }
        return sum > limit;
    }

    private static int silentTicks(Recording.Excerpt past, int liveColumn) {
        int ticks = 0;
        while (past.point(past.lastTick() - ticks, liveColumn) == Point.NONE) {
            ticks++;
        }
        return ticks;
    }

    /** Writes a vehicle's path at the excerpt's last tick, or returns false if it is not live then. */
    private boolean fillPath(Recording.Excerpt past, int column, long[] path) {
        long start = past.lastTick() - window + 1;
        int firstSlot = 0;
        while (firstSlot < window && past.point(start + firstSlot, column) == Point.NONE) {
            firstSlot++;
        }
        if (firstSlot == window) {
            return false;
        }
        // Positions inside the window are under W apart, so they are one trip. It began before the window only if
        // there is a position at most W ticks before the first of them.
        long first = start + firstSlot;
        long latest = past.point(first, column);
        for (long earlier = start - 1; firstSlot > 0 && first - earlier <= window; earlier--) {
            if (past.point(earlier, column) != Point.NONE) {
                latest = past.point(earlier, column);
                break;
            }
        }
        for (int slot = 0; slot < window; slot++) {
            long point = past.point(start + slot, column);
            if (point != Point.NONE) {
                latest = point;
            }
            path[slot] = latest;
        }
        return true;
    }

    private long[] search(int node) {
        long[] distances = searches.get(node);
        if (distances == null) {
            distances = new ShortestPaths(graph, node).distancesDm();
            if ((long) searches.size() * graph.nodeCount() > REMEMBERED_DISTANCES) {
                searches.clear();
            }
            searches.put(node, distances);
        }
        return distances;
    }
}
