package io.tailwatch.cli;

import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Followers;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.recording.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "record",
        description = "Writes generated traffic as a recording for replay.",
        footer = "  tailwatch record --graph city --vehicles 5000 --queries 50 --ticks 120 --out day")
final class RecordCommand implements Callable<Integer> {
    @Option(names = "--graph", paramLabel = "DIR", required = true, description = "The graph folder.")
    private Path graphFolder;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            required = true,
            description = "Where to write the positions and queries.csv.")
    private Path out;

    @Option(
            names = "--ticks",
            paramLabel = "N",
            defaultValue = "120",
            description = "Ticks to record (default: ${DEFAULT-VALUE}).")
    private int ticks;

    @Option(
            names = "--format",
            paramLabel = "bin|csv|latlon",
            defaultValue = "bin",
            description = "The positions' form (default: bin).")
    private String formatName;

    @Option(names = "--force", description = "Replaces another recording in that folder.")
    private boolean force;

    @Mixin
    private TrafficOptions traffic;

    @Override
    public Integer call() throws IOException {
        traffic.validate();
        ClusterSettings.requireRange("--ticks", ticks, 1, Integer.MAX_VALUE);
        Recorder.Format format = EnumNames.parse("--format", formatName, Recorder.Format.values());
        RoadGraph graph = GraphFolder.read(graphFolder);
        Traffic generated = new Traffic(
                graph,
                traffic.scenario(),
                traffic.vehicles,
                traffic.queries,
                traffic.seed,
                Followers.of(traffic.scenario()),
                0,
                traffic.wrongPlace());
        Outputs.fill(out, force, draft -> Recorder.write(graph, generated, ticks, traffic.k, format, draft));
        System.out.println("Wrote " + out.resolve(format.fileName()) + " and " + out.resolve("queries.csv") + ".");
        return 0;
    }
}
