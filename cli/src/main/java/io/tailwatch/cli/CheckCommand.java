package io.tailwatch.cli;

import io.tailwatch.model.Query;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Faults;
import io.tailwatch.tools.recording.Positions;
import io.tailwatch.tools.recording.QueriesFile;
import io.tailwatch.tools.recording.ResultsCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description = "Compares every line of a replay's results with brute force.",
        footer =
                "  tailwatch check --graph city --positions day/positions.bin --queries day/queries.csv \\%n      --results results.jsonl")
final class CheckCommand implements Callable<Integer> {
    @Mixin
    private RecordingOptions recording;

    @Option(names = "--results", paramLabel = "FILE", required = true, description = "The results.jsonl to check.")
    private Path results;

    @Option(names = "--window", paramLabel = "W", description = "Ticks in a path (default: 60).")
    private int window = ClusterSettings.DEFAULT_WINDOW;

    @Override
    public Integer call() throws IOException {
        ClusterSettings.requireRange("--window", window, 1, ClusterSettings.MAX_WINDOW);
        List<Query> queries = QueriesFile.read(recording.queries);
        RoadGraph graph = GraphFolder.read(recording.graph);
        try (Positions positions = recording.open(graph)) {
            Faults faults = new Faults();
            long compared = ResultsCheck.run(graph, window, positions, queries, results, faults);
            faults.examples().forEach(System.out::println);
            System.out.printf(Locale.ROOT, "Compared %,d results with the oracle: %s.%n", compared, faults.verdict());
            return faults.count() == 0 ? 0 : Main.FAILED;
        }
    }
}
