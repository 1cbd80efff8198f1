package io.tailwatch.cli;

import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.LocalCluster;
import io.tailwatch.tools.recording.Positions;
import io.tailwatch.tools.recording.QueriesFile;
import io.tailwatch.tools.recording.RecordingCheck;
import io.tailwatch.tools.replay.Replay;
import io.tailwatch.tools.replay.ReplaySize;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "replay",
        description = "Sends a recording through a real cluster on the manual clock, and writes its results.",
        footer =
                "  tailwatch replay --graph city --positions day/positions.bin --queries day/queries.csv \\%n      --out results.jsonl")
final class ReplayCommand implements Callable<Integer> {
    /** No deadline presses, and a busy server's silence should not make the client send everything twice. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    @Mixin
    private RecordingOptions recording;

    @Option(names = "--out", paramLabel = "FILE", required = true, description = "Where to write results.jsonl.")
    private Path out;

    @Option(names = "--report", paramLabel = "FILE", description = "Also write each tick's time and costs, as JSON.")
    private @Nullable Path report;

    @Option(names = "--servers", paramLabel = "N", description = "Server processes (default: 3).")
    private @Nullable Integer servers;

    @Option(
            names = "--accept",
            paramLabel = "CHECK",
            split = ",",
            description =
                    "Insists on a recording that a check refuses: ticks, offsets, places, bearings, gaps or invalid.")
    private Set<RecordingCheck.Doubt> accepted = new HashSet<>();

    @Mixin
    private MatchingOptions matching;

    @Mixin
    private ThreadOption threads;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterSettings settings = matching.settings(servers, null, "manual", new TickOptions());
        Outputs.requireApart(
                report == null ? List.of(out) : List.of(out, report),
                recording.graph,
                recording.positions,
                recording.queries);
        List<Query> queries = QueriesFile.read(recording.queries);
        RoadGraph graph = RoadIndexes.openGraph(recording.graph);
        try (Positions positions = recording.open(graph)) {
            var check = new RecordingCheck(
                    positions,
                    queries,
                    graph,
                    Objects.requireNonNullElse(settings.window(), ClusterSettings.DEFAULT_WINDOW));
            check.requireCredible(accepted);
            long invalid = replay(settings, positions, queries);
            check.doubtfulIds().forEach(warning -> System.err.println("Warning: " + warning));
            check.requireLiveRider();
            check.requireMostValid(invalid, accepted);
            check.strayTicks().ifPresent(warning -> System.err.println("Warning: " + warning));
        }
        return 0;
    }

    /** Returns how many positions were invalid. */
    private long replay(ClusterSettings settings, Positions positions, List<Query> queries)
            throws IOException, InterruptedException {
        Replay.Summary summary;
        try (OutputFile results = OutputFile.create(out);
                OutputFile costs = OutputFile.create(report);
                LocalCluster cluster = start(settings, ReplaySize.of(positions, queries, report != null));
                TailwatchClient client =
                        new TailwatchClient(cluster.clientOptions().withPatience(PATIENCE))) {
            summary = new Replay(client, positions, queries, results.stream()).run();
            costs.stream().write(Json.write(Map.of("ticks", summary.ticks())));
            results.finish();
            costs.finish();
        }
        System.out.printf(
                Locale.ROOT,
                "Replayed %,d ticks in %.1f s. Accepted %,d positions; refused: %s.%nWrote %,d results to %s.%n",
                summary.ticks().size(),
                summary.ticks().stream().mapToDouble(Replay.TickReport::wallMs).sum() / 1000,
                summary.positions().count(Outcome.ACCEPTED),
                summary.positions().refusals(),
                summary.results(),
                out);
        if (summary.positions().count(Outcome.INVALID) > 0) {
            System.out.println("Invalid positions: " + positions.whyInvalid());
        }
        if (summary.staleResults() > 0) {
            throw new IOException(summary.staleResults() + " of the results are incomplete");
        }
        return summary.positions().count(Outcome.INVALID);
    }

    private LocalCluster start(ClusterSettings settings, ReplaySize size) throws IOException, InterruptedException {
        ClusterSettings fitted = size.fit(settings, Runtime.getRuntime().availableProcessors());
        return LocalCluster.startTemporary(recording.graph, fitted, threads.orElse(0), size.plannedLoad(settings));
    }
}
