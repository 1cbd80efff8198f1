package io.tailwatch.cli;

import io.tailwatch.tools.ClusterSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The settings of a new cluster that do not concern its clock or its size. */
final class MatchingOptions {
    @Option(names = "--window", paramLabel = "W", description = "Ticks in a path (default: 60).")
    private @Nullable Integer window;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Shards of the log (default: an equal share for each server, at least 5).")
    private @Nullable Integer shards;

    /**
     * Cutting by count is off because it leaves the busiest of 40 servers several times the mean work. It gains a little total CPU, as
     * crowds are not cut up. Turn it on only to compare the two: see journal/partitioning.md.
     */
    @Option(names = "--partition", paramLabel = "cost|count", description = "What regions are cut by (default: cost).")
    private @Nullable String partition;

    ClusterSettings settings(
            @Nullable Integer servers, @Nullable Integer port, @Nullable String clock, TickOptions ticks) {
        return new ClusterSettings(
                servers,
                port,
                clock,
                shards,
                window,
                ticks.tickMillis,
                ticks.closeDelayMillis,
                partition,
                null,
                null,
                ticks.deadlineDelayMillis);
    }

    boolean anyNamed() {
        return window != null || shards != null || partition != null;
    }
}
