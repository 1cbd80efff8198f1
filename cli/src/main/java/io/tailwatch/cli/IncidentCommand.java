package io.tailwatch.cli;

import io.tailwatch.client.Sighting;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Measure;
import io.tailwatch.model.Query;
import io.tailwatch.model.Result;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.runtime.disk.DurableFiles;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.archive.Archive;
import io.tailwatch.tools.archive.Hole;
import io.tailwatch.tools.archive.Incident;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "incident",
        description = "Works out a past ride's results from an archive, with the paths of its rider and matches.",
        footer = "  tailwatch incident --archive /srv/evidence --graph city --query 7 \\%n"
                + "      --from 1790000000 --until 1790000600 --out case-7%n"
                + "  tailwatch incident --archive /srv/evidence --graph city --rider 5 \\%n"
                + "      --measure trail --from 1790000000 --until 1790000600 --out rider-5")
final class IncidentCommand implements Callable<Integer> {
    private static final int MOST_HOLES = 20;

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

    @Option(
            names = "--partial",
            description = "Uses what there is of missing ticks, and marks the results that need them as incomplete.")
    private boolean partial;

    @Override
    public Integer call() throws IOException {
        if (from < 0 || until < from || until > 1L << 62) {
            throw new BadInputException(
                    "--from and --until must be ticks, with --from first, not %d and %d".formatted(from, until));
        }
        Incident incident = find();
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
                results.size() == until - from + 1 ? "" : ", which are all that it had of those asked for");
        System.out.print(summary(results, findings.sightings()));
        System.out.printf("The thinnest tick that these results depend on had %d positions.%n", findings.fewest());
        System.out.print(warning(findings.holes()));
        incident.gaps()
                .forEach(gap -> System.out.printf(
                        "The archive lacks all or part of %s. Results that need them are incomplete, and may miss a follower.%n",
                        gap));
        return 0;
    }

    private Incident find() throws IOException {
        // Java puts this in place of an argument's bytes that the locale cannot read.
        if ((query + " " + rider).contains("\uFFFD")) {
            throw new BadInputException(
                    "the name is not text in this locale: set LC_ALL=C.UTF-8, or give the name's number");
        }
        OptionalInt number = history == null ? OptionalInt.empty() : OptionalInt.of(history);
        if (query != null && rider == null) {
            if (k != null || measure != null) {
                throw new BadInputException(
                        "a query has its own k and measure: to choose others, give --rider in place of --query");
            }
            return new Incident(new Archive(archive), number, graphs, query, from, until, partial);
        }
        if (query != null || rider == null) {
            throw new BadInputException("give either --query or --rider");
        }
        ClusterSettings.requireRange("--k", k, 1, Query.MAX_K);
        Query supposed = Query.of("0", rider, k == null ? Query.DEFAULT_K : k).by(EnumNames.measure(measure));
        return new Incident(new Archive(archive), number, graphs, supposed, from, until, partial);
    }

    private static String summary(List<Result> results, List<Sighting> sightings) {
        long unseen = results.stream()
                .filter(result -> result.status() == Status.NO_PATH)
                .count();
        if (unseen == results.size()) {
            return "The rider has no position in these ticks. Check the id and the time: this is no all-clear.\n";
        }
        long incomplete = results.stream()
                .filter(result -> result.status() == Status.INCOMPLETE)
                .count();
        String leftOut = incomplete == 0
                ? ""
                : "%d of the %d results are incomplete. Their vehicles are in the files, and not counted here.%n"
                        .formatted(incomplete, results.size());
        String listed = sightings.isEmpty()
                ? "No vehicle was listed%s, which is no proof of safety.\n"
                        .formatted(incomplete == 0 ? "" : " in an exact result")
                : EvidenceTable.of(sightings, seen -> "ticks %d to %d".formatted(seen.firstTick(), seen.lastTick()))
                        + "Strangers who share the rider's route stay listed too.\n";
        return unseen == 0
                ? leftOut + listed
                : leftOut + listed + "The rider had no path in %d of the %d ticks.%n".formatted(unseen, results.size());
    }

    private static String warning(List<Hole> holes) {
        if (holes.isEmpty()) {
            return "";
        }
        String longest = holes.stream()
                .sorted(Comparator.comparingLong(hole -> hole.firstTick() - hole.lastTick()))
                .limit(MOST_HOLES)
                .sorted(Comparator.comparingLong(Hole::firstTick))
                .map(hole -> "  " + hole + "\n")
                .collect(Collectors.joining());
        return "These ticks had under half of the usual positions, so results of them and of the windows after may miss a follower:\n"
                + longest
                + (holes.size() > MOST_HOLES
                        ? "  and %d more stretches, none longer%n".formatted(holes.size() - MOST_HOLES)
                        : "");
    }
}
