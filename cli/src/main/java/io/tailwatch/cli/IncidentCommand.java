package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Incident;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "incident",
        description = "Writes a query's results again from an archive, with the paths of its rider and matches.",
        footer = "  tailwatch incident --archive /srv/evidence --graph city --query 7 \\%n"
                + "      --from 1790000000 --until 1790000600 --out case-7")
final class IncidentCommand implements Callable<Integer> {
    @Option(names = "--archive", paramLabel = "DIR", required = true, description = "The folder written by archive.")
    private Path archive;

    @Option(
            names = "--graph",
            paramLabel = "DIR",
            required = true,
            description = "The graph that the cluster had. Across a switch to another, give both.")
    private List<Path> graphs;

    @Option(names = "--query", paramLabel = "ID", required = true, description = "The query's id.")
    private long query;

    @Option(names = "--from", paramLabel = "TICK", required = true, description = "The first tick wanted.")
    private long from;

    @Option(names = "--until", paramLabel = "TICK", required = true, description = "The last tick wanted.")
    private long until;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            required = true,
            description = "Where to write results.jsonl and paths.geojson.")
    private Path out;

    @Option(
            names = "--history",
            paramLabel = "N",
            description = "If two clusters served these ticks: which of the archive's histories to read, from 1.")
    private @Nullable Integer history;

    @Override
    public Integer call() throws IOException {
        if (from < 0 || until < from || until > 1L << 62) {
            throw new BadInputException(
                    "--from and --until must be ticks, with --from first, not %d and %d".formatted(from, until));
        }
        Incident incident = new Incident(
                new Archive(archive),
                history == null ? OptionalInt.empty() : OptionalInt.of(history),
                graphs,
                query,
                from,
                until);
        DurableFiles.createFolder(out);
        List<Result> results = incident.results();
        byte[] paths = incident.paths(results);
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (Result result : results) {
            lines.write(ResultJson.writeResult(result));
            lines.write('\n');
        }
        // So that a failure cannot leave these results beside an earlier incident's paths.
        Files.deleteIfExists(out.resolve("paths.geojson"));
        DurableFiles.replace(out.resolve("results.jsonl"), lines.toByteArray());
        DurableFiles.replace(out.resolve("paths.geojson"), paths);
        System.out.printf(
                "Wrote results.jsonl and paths.geojson in %s: query %d, rider %d, ticks %d to %d%s.%n",
                out,
                query,
                incident.rider(),
                incident.fromTick(),
                incident.untilTick(),
                results.size() == until - from + 1 ? "" : ", which are all that it had of those asked for");
        return 0;
    }
}
