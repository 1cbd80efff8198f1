package io.tailwatch.tools.archive;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.archive.TickRanges.Run;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Works out a query's exact results from the {@link NearbyVehicles}. Where those do not prove a result, it tries again with a wider
 * radius, and at last with every vehicle. See journal/archive-serves-cases.md.
 */
final class RideScores {
    private static final long[] RADII_DM = {5_000, 15_000, 60_000};

    /** Distances are searched this many radii far, since a listed vehicle may have a wild fix. */
    private static final int HORIZON_RADII = 10;

    private final Evidence evidence;
    private final RoadGraph graph;
    private final ArchiveOrigin origin;
    private final Query query;
    private final Runnable afterEach;
    private final NavigableMap<Long, Result> results = new TreeMap<>();

    private RideScores(Evidence evidence, RoadGraph graph, ArchiveOrigin origin, Query query, Runnable afterEach) {
        this.evidence = evidence;
        this.graph = graph;
        this.origin = origin;
        this.query = query;
        this.afterEach = afterEach;
    }

    static List<Result> of(
            Evidence evidence, RoadGraph graph, ArchiveOrigin origin, Query query, Run ticks, Runnable afterEach)
            throws IOException {
        var scores = new RideScores(evidence, graph, origin, query, afterEach);
        for (int attempt = 0; attempt <= RADII_DM.length; attempt++) {
            for (Run open : scores.open(ticks)) {
                scores.attempt(open, attempt);
            }
        }
        return List.copyOf(scores.results.values());
    }

    private long span() {
        return query.measure().ticksNeeded(origin.window());
    }

    /** Runs of ticks with no result yet. Those that would read the same ticks are joined. */
    private List<Run> open(Run ticks) {
        TickRanges open = new TickRanges();
        long last = -1;
        for (long tick = ticks.first(); tick <= ticks.last(); tick++) {
            if (!results.containsKey(tick)) {
                open.add(last >= 0 && tick - last <= span() ? last : tick, tick);
                last = tick;
            }
        }
        return open.runs();
    }

    private void attempt(Run ticks, int attempt) throws IOException {
        int window = origin.window();
        Run needed = new Run(origin.oldestNeededBy(ticks.first(), query.measure()), ticks.last());
        if (query.measure() == Measure.TRAIL) {
            // A listed vehicle's mean term is within this, and so one of its terms is.
            long radiusDm = Measure.trailLimitDm(window) / window;
            nearby(needed, radiusDm).read(keeping(ticks, new TrailScorer(graph, window, query), _ -> true));
        } else if (attempt < RADII_DM.length) {
            long radiusDm = RADII_DM[attempt];
            var scores = new RunningScores(graph, window, query, HORIZON_RADII * radiusDm);
            nearby(needed, radiusDm)
                    .read(keeping(ticks, scores, result -> isBestOfAll(result, radiusDm) && scores.isExact(result)));
        } else {
            Consumer<PositionBatch> visitor = keeping(ticks, new RunningScores(graph, window, query), _ -> true);
            evidence.read(needed, Selection.ALL, (batch, _) -> visitor.accept(batch));
        }
    }

    private NearbyVehicles nearby(Run needed, long radiusDm) throws IOException {
        return new NearbyVehicles(evidence, graph, query.rider(), needed, span(), radiusDm);
    }

    /** Any vehicle that was left out is further than the radius in every slot. */
    private boolean isBestOfAll(Result result, long radiusDm) {
        long[] scores = result.scoresDm();
        return result.riderSilentTicks() == Result.NOT_LIVE
                || (scores.length == query.k() && scores[scores.length - 1] <= origin.window() * radiusDm);
    }

    private Consumer<PositionBatch> keeping(Run ticks, Scorer numbers, Predicate<Result> isProven) {
        Scorer scorer = new NamingScorer(numbers, origin.window(), query);
        return batch -> {
            scorer.add(batch);
            if (batch.tick() >= ticks.first() && !results.containsKey(batch.tick())) {
                Result result = scorer.result();
                if (isProven.test(result)) {
                    results.put(batch.tick(), result);
                    afterEach.run();
                }
            }
        };
    }
}
