package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.CaseRequest;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.AskedTicks;
import io.tailwatch.tools.archive.Incident;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "incident",
        description = "Works out a past ride's results from an archive, with the paths of its rider and matches.",
        footer = "  tailwatch incident --archive /srv/evidence --graph city --query 7 \\%n"
                + "      --from 2026-09-21T22:15+02:00 --until 2026-09-21T22:25+02:00 --out case-7%n"
                + "  tailwatch incident --archive /srv/evidence --graph city --rider 5 \\%n"
                + "      --measure trail --exclude 9 --from 1790000000 --until 1790000600 --out rider-5")
final class IncidentCommand implements Callable<Integer> {
    @Option(names = "--archive", paramLabel = "DIR", required = true, description = "The folder written by archive.")
    private Path archive;

    @Option(
            names = "--graph",
            paramLabel = "DIR",
            required = true,
            description = "The graph that the cluster had. Across a switch to another, give both.")
    private List<Path> graphs;

    @Option(names = "--query", paramLabel = "ID", description = "The number or name of the query that the ride had.")
    private @Nullable String query;

    @Option(
            names = "--rider",
            paramLabel = "ID",
            description = "In place of --query: the number or name of any vehicle, with or without one.")
    private @Nullable String rider;

    @Option(
            names = "--k",
            paramLabel = "K",
            description = "With --rider: matches a tick (default: " + Query.DEFAULT_K + ").")
    private @Nullable Integer k;

    @Option(
            names = "--measure",
            paramLabel = "M",
            description = "With --rider: " + Measure.CHOICES + " (default: same_tick).")
    private @Nullable String measure;

    @Option(
            names = "--exclude",
            paramLabel = "ID",
            description = "With --rider: a vehicle to leave out, such as the rider's own car. May be repeated.")
    private List<String> exclude = new ArrayList<>();

    @Option(
            names = "--from",
            paramLabel = "TIME",
            required = true,
            description = "The first tick wanted, or an ISO time with a zone.")
    private String from;

    @Option(names = "--until", paramLabel = "TIME", required = true, description = "The last one.")
    private String until;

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

    @Option(
            names = "--partial",
            description = "Uses what there is of missing ticks, and marks the results that need them as incomplete.")
    private boolean partial;

    @Override
    public Integer call() throws IOException {
        // Java puts this in place of an argument's bytes that the locale cannot read.
        if ((query + " " + rider + exclude).contains("\uFFFD")) {
            throw new BadInputException(
                    "the name is not text in this locale: set LC_ALL=C.UTF-8, or give the name's number");
        }
        CaseRequest request =
                new CaseRequest(query, rider, k, measure, exclude, from, until, history, partial).checked("--");
        AskedTicks ticks = AskedTicks.of(new Archive(archive), request);
        Incident incident = Incident.of(new Archive(archive), graphs, request, ticks);
        Query asked = incident.query();
        DurableFiles.createFolder(out);
        List<Result> results = incident.results();
        Incident.Findings findings = incident.findings(results);
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (Result result : results) {
            lines.write(ResultJson.writeResult(result));
            lines.write('\n');
        }
        // So that a failure cannot leave these results beside an earlier incident's paths.
        Files.deleteIfExists(out.resolve("paths.geojson"));
        DurableFiles.replace(out.resolve("results.jsonl"), lines.toByteArray());
        DurableFiles.replace(out.resolve("paths.geojson"), findings.geoJson());
        System.out.printf(
                "Wrote results.jsonl and paths.geojson in %s: %srider %s, ticks %d to %d%s.%n",
                out,
                query == null
                        ? ""
                        : "query "
                                + EvidenceTable.shown(asked.id(), asked.names().query()) + ", ",
                EvidenceTable.shown(asked.rider(), asked.names().rider()),
                incident.fromTick(),
                incident.untilTick(),
                results.size() == ticks.count() || incident.isCutShort()
                        ? ""
                        : ", which are all that it had of those asked for");
        System.out.print(IncidentReport.of(
                incident,
                results,
                findings,
                ticks.wording(),
                sightings -> EvidenceTable.of(
                        sightings, seen -> "ticks %d to %d".formatted(seen.firstTick(), seen.lastTick()))));
        return 0;
    }
}
