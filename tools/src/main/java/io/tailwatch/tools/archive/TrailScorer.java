package io.tailwatch.tools.archive;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.oracle.Oracle;

/** A trail query's results, from the oracle. The measure's limit lets that pass over most vehicles at their first position. */
final class TrailScorer implements Scorer {
    private final Oracle oracle;
    private final int window;
    private final Query query;
    private long tick;

    TrailScorer(RoadGraph graph, int window, Query query) {
        oracle = new Oracle(graph, window);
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
        return oracle.answer(query, tick);
    }
}
