package io.tailwatch.tools.bench;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.WrongPlace;
import io.tailwatch.tools.ClusterSettings;

/**
 * What a run sends and checks.
 *
 * @param ticks the measured ticks, which follow the warm-up
 * @param streams how many of the queries are followed on a stream of their own instead of in a feed
 * @param churn further queries started each tick, each standing for ten
 * @param surge further queries on costly riders, in the middle third of the measured ticks
 * @param surgeCity the city that has the whole surge, counted from 1 as in the report, or {@link #ANY_CITY}
 * @param mobileDelay whether batches are held up as a mobile network would
 * @param samples results to compare with the oracle
 * @param part the share of the vehicles and queries that this machine sends
 * @param measure that of every query
 * @param names whether every vehicle and query goes by a UUID
 */
public record Workload(
        Scenario scenario,
        WrongPlace wrongPlace,
        long seed,
        int vehicles,
        int queries,
        int k,
        int warmup,
        int ticks,
        int batchSize,
        int feedSize,
        int streams,
        int churn,
        int surge,
        int surgeCity,
        boolean mobileDelay,
        int samples,
        BenchPart part,
        Measure measure,
        boolean names,
        Reports reports) {
    public static final int ANY_CITY = 0;

    public Workload {
        ClusterSettings.requireRange("--warmup", warmup, 0, 100_000);
        ClusterSettings.requireRange("--ticks", ticks, 1, 100_000);
        ClusterSettings.requireRange("--batch", batchSize, 1, PositionBatch.MAX_SIZE);
        ClusterSettings.requireRange("--feed-size", feedSize, 1, Integer.MAX_VALUE);
        ClusterSettings.requireRange("--streams", streams, 0, queries);
        ClusterSettings.requireRange("--churn", churn, 0, Query.MAX_PER_REQUEST);
        ClusterSettings.requireRange("--surge", surge, 0, 2_000_000);
        ClusterSettings.requireRange("--samples", samples, 0, 1_000_000);
        if (mobileDelay && reports.areFromPhones()) {
            throw new BadInputException("phones have their own delays: leave out --mobile-delay");
        }
        if (part.count() > Math.min(vehicles, queries) || (!part.isWhole() && (streams + churn > 0 || names))) {
            throw new BadInputException(
                    "with --part, each part needs a vehicle and a query, and there is no --streams, --churn, --names or phones");
        }
    }

    boolean hasSurge() {
        return surge > 0 || surgeCity != ANY_CITY;
    }

    int allTicks() {
        return warmup + ticks;
    }

    /** The same traffic each time it is called. */
    public PartTraffic newTraffic(RoadGraph graph) {
        return new PartTraffic(graph, this);
    }
}
