package io.tailwatch.tools.archive;

import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.ShortestPaths;
import io.tailwatch.simulator.oracle.Oracle;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A trail query's results, from the oracle. The measure's limit lets that pass over most vehicles at their first position. */
final class TrailScorer implements Scorer {
    private final Oracle oracle;
    private final int window;
    private final Query query;
    private final RoadGraph graph;
    private long tick;

    /** Those of the last result. The next needs nearly the same. */
    private Map<Integer, long[]> searches = new HashMap<>();

    TrailScorer(RoadGraph graph, int window, Query query) {
        oracle = new Oracle(graph, window);
        this.graph = graph;
        this.window = window;
        this.query = query;
    }

    @Override
    public void add(PositionBatch batch) {
        tick = batch.tick();
        oracle.add(batch);
        oracle.forgetBefore(query.measure().oldestNeededBy(tick, window));
    }

    @Override
    public Result result() {
        Map<Integer, long[]> last = searches;
        searches = new HashMap<>();
        return oracle.answer(
                query,
                tick,
                node -> searches.computeIfAbsent(
                        node, _ -> Objects.requireNonNullElseGet(last.get(node), () -> search(node))));
    }

    private long[] search(int node) {
        return new ShortestPaths(graph, new int[] {node}, Measure.trailLimitDm(window) + 1).distancesDm();
    }
}
