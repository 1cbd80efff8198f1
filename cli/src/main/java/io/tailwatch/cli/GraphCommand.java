package io.tailwatch.cli;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Decimals;
import io.tailwatch.roads.EdgeIds;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.GraphCheck;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.StreetLabel;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.city.CountryGenerator;
import io.tailwatch.roads.city.CountryRoads;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.roads.osm.OsmImport;
import io.tailwatch.tools.ProgressBar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "graph",
        description = "Makes a graph folder.",
        footer = {
            "  tailwatch graph generate --intersections 500000 --seed 1 --out city",
            "  tailwatch graph import monaco.osm.pbf --out monaco"
        })
final class GraphCommand {
    @Command(
            description = "Writes a generated city or country.",
            footer = "  tailwatch graph generate --intersections 500000 --seed 1 --out city")
    void generate(
            @Option(names = "--intersections", paramLabel = "N", required = true, description = "Its size.")
                    int intersections,
            @Option(
                            names = "--seed",
                            paramLabel = "S",
                            defaultValue = "1",
                            description = "The same seed gives the same graph.")
                    long seed,
            @Option(names = "--country", description = "About a dozen cities, with motorways between them.")
                    boolean country,
            @Option(
                            names = "--country-roads",
                            paramLabel = "N",
                            defaultValue = "0",
                            description = "Roads that lead out of the city, for scenarios with lonely riders.")
                    int countryRoads,
            @Option(
                            names = "--country-km",
                            paramLabel = "KM",
                            defaultValue = "40",
                            description = "They lead from 20 km to this far away (default: ${DEFAULT-VALUE}).")
                    int countryKm,
            @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder to write.")
                    Path out,
            @Option(names = "--force", description = "Replaces another graph in that folder.") boolean force)
            throws IOException {
        if (country && countryRoads != 0) {
            throw new BadInputException("--country-roads lead out of one city, so they do not go with --country");
        }
        ProgressBar.note(country ? "Generating the country..." : "Generating the city...");
        RoadGraph graph = country
                ? CountryGenerator.generate(intersections, seed)
                : CountryRoads.around(CityGenerator.generate(intersections, seed), countryRoads, countryKm, seed);
        Outputs.fill(out, force, draft -> GraphFolder.write(graph, draft));
        announce(graph, out);
    }

    @Command(
            name = "import",
            description = "Writes the largest connected part of an OpenStreetMap extract's car roads.",
            footer = "  tailwatch graph import monaco.osm.pbf --out monaco")
    void importMap(
            @Parameters(
                            paramLabel = "FILE",
                            description = "The extract: .osm.pbf, or XML as .osm, .osm.gz or .osm.bz2.")
                    Path file,
            @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder to write.")
                    Path out,
            @Option(
                            names = "--keep-ids-from",
                            paramLabel = "DIR",
                            description =
                                    "An earlier import, whose edge ids are kept and never reused (default: the graph in --out).")
                    @Nullable
                    Path earlier,
            @Option(
                            names = "--around",
                            paramLabel = "LAT,LON",
                            description =
                                    "Keeps the part nearest to this place, such as an island, instead of the largest.")
                    @Nullable
                    String around,
            @Option(
                            names = "--force",
                            description = "Replaces the graph in --out even if most or all of its ids are lost.")
                    boolean force)
            throws IOException {
        ProgressBar.note("Reading " + file + "...");
        var imported = OsmImport.read(file, around == null ? null : place(around));
        GraphFolder.finishWriting(out);
        EdgeIds ids = new EdgeIds(imported.graph(), earlier == null && GraphFolder.holdsGraph(out) ? out : earlier);
        Outputs.Filler writing = folder -> {
            ids.write(folder);
            StreetLabel.write(imported.streets(), folder);
        };
        if (earlier != null && !Outputs.areSame(earlier, out)) {
            // Whatever graph is there passes none of its ids on.
            Outputs.fill(out, force, writing);
        } else if (force || !ids.retiresMost()) {
            writing.fill(out);
        } else {
            throw new BadInputException(
                    ("%s lacks most roads of the graph in %s, whose ids would be retired for good. If it is"
                                    + " the right extract, give another folder, or --force")
                            .formatted(file, out));
        }
        announce(ids.graph(), out);
        System.out.println(imported.leftOut());
        System.out.println(ids.changes());
    }

    @Command(
            description =
                    "Builds a graph's distance index now, which a server would otherwise do when it first starts.",
            footer = "  tailwatch graph index city")
    void index(
            @Parameters(paramLabel = "DIR", description = "The graph folder.") Path folder,
            @Option(
                            names = "--accept",
                            paramLabel = "CHECK",
                            split = ",",
                            description =
                                    "Insists on a graph that a check refuses: lengths, mirrors or geometry. Noted in DIR/accept.txt.")
                    @Nullable
                    List<GraphCheck> accepted)
            throws IOException {
        for (GraphCheck check : Objects.requireNonNullElse(accepted, List.<GraphCheck>of())) {
            check.waive(folder);
        }
        System.out.printf(
                Locale.ROOT,
                "The index of %,d nodes is ready.%n",
                RoadIndexes.open(folder).graph().nodeCount());
    }

    @Command(
            name = "largest-part",
            description = "Writes a graph's largest connected part, with the same ids.",
            footer = "  tailwatch graph largest-part raw --out city")
    void largestPart(
            @Parameters(paramLabel = "DIR", description = "The graph folder.") Path folder,
            @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder to write.")
                    Path out,
            @Option(names = "--force", description = "Replaces another graph in that folder.") boolean force)
            throws IOException {
        if (Outputs.areSame(folder, out)) {
            throw new BadInputException(out + " is the input, and would be overwritten");
        }
        RoadGraph part = GraphFolder.readLargestPart(folder);
        Outputs.fill(out, force, draft -> {
            GraphFolder.write(part, draft);
            GraphFolder.copyNotes(folder, draft);
        });
        announce(part, out);
    }

    private static Fix place(String text) {
        double[] degrees =
                Arrays.stream(text.split(",", -1)).mapToDouble(Decimals::parse).toArray();
        if (degrees.length != 2 || !(Math.abs(degrees[0]) <= 90 && Math.abs(degrees[1]) <= 180)) {
            throw new BadInputException("--around is " + text + ", but must be LAT,LON in degrees");
        }
        return new Fix(degrees[0], degrees[1], Double.NaN);
    }

    private static void announce(RoadGraph graph, Path out) {
        System.out.printf(
                Locale.ROOT, "Wrote %,d nodes and %,d edges to %s.%n", graph.nodeCount(), graph.edgeCount(), out);
    }
}
