package io.tailwatch.region;

import io.tailwatch.control.QuerySet;
import io.tailwatch.model.Result;
import io.tailwatch.paths.Workers;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** Searches regions that are all in this process, with their probes passed by hand. */
public final class DirectSearch {
    private DirectSearch() {}

    /** The results of one region's queries. The regions, by server, must all hold the same view. */
    public static List<Result> of(Region owner, IntFunction<Region> regions, QuerySet queries, Workers workers) {
        WorkQueue workQueue = new WorkQueue();
        TickSearch search = owner.search(queries, List.of(), workQueue, workers);
        do {
            for (ProbeBatch batch : search.takeProbes()) {
                var _ = regions.apply(batch.server())
                        .answer(batch.request(), workQueue)
                        .reply
                        .thenAccept(answer -> search.accept(batch, answer));
            }
            workQueue.finish(workers);
        } while (search.hasWork());
        long tick = Objects.requireNonNull(owner.held()).tick();
        search.takeNotices().forEach((server, probes) -> regions.apply(server).notice(tick, probes));
        return search.results();
    }
}
