package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.bench.BenchMove;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A move to a second cluster in the course of a bench. */
final class BenchMoveOptions {
    @Option(
            names = "--move-to",
            paramLabel = "DIR",
            description = "Move to this running cluster, from the first measured tick. Run tailwatch move beside it.")
    private @Nullable Path cluster;

    @Option(names = "--move-graph", paramLabel = "DIR", description = "That cluster's graph (default: --graph).")
    private @Nullable Path graph;

    @Option(
            names = "--move-when",
            paramLabel = "FILE",
            description = "Move the subscriptions once this file exists (default: after two windows and 30 ticks).")
    private @Nullable Path signal;

    /** Null if there is no move. */
    @Nullable
    BenchMove open(ClientOptions old, RoadGraph oldGraph) throws IOException, InterruptedException {
        if (cluster == null) {
            if (graph != null || signal != null) {
                throw new BadInputException("--move-graph and --move-when need --move-to");
            }
            return null;
        }
        ClientOptions next = Roster.clientOptions(new ClusterFolder(cluster));
        return new BenchMove(
                old,
                old.withServers(next.servers()).withCredentials(next.caCert(), next.token()),
                graph == null ? oldGraph : GraphFolder.read(graph),
                signal);
    }
}
