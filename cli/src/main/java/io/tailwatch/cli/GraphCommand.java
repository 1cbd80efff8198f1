package io.tailwatch.cli;

import io.tailwatch.roads.GraphCheck;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.city.CountryRoads;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.roads.osm.EdgeIds;
import io.tailwatch.roads.osm.OsmImport;
import io.tailwatch.tools.Progress;
import java.io.IOException;
import java.nio.file.Path;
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
            description = "Writes a generated city.",
            footer = "  tailwatch graph generate --intersections 500000 --seed 1 --out city")
    void generate(
            @Option(names = "--intersections", paramLabel = "N", required = true, description = "The city's size.")
                    int intersections,
            @Option(
                            names = "--seed",
                            paramLabel = "S",
                            defaultValue = "1",
                            description = "The same seed gives the same city.")
                    long seed,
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
                    Path out)
            throws IOException {
        Progress.note("Generating the city...");
        write(CountryRoads.around(CityGenerator.generate(intersections, seed), countryRoads, countryKm, seed), out);
    }

    @Command(
            name = "import",
            description = "Writes the largest connected part of an OpenStreetMap extract's car roads.",
            footer = "  tailwatch graph import monaco.osm.pbf --out monaco")
    void importMap(
            @Parameters(paramLabel = "FILE.osm.pbf", description = "The extract.") Path file,
            @Option(names = "--out", paramLabel = "DIR", required = true, description = "The folder to write.")
                    Path out,
            @Option(
                            names = "--keep-ids-from",
                            paramLabel = "DIR",
                            description =
                                    "An earlier import, whose edge ids are kept and never reused (default: the graph in --out).")
                    @Nullable
                    Path earlier)
            throws IOException {
        Progress.note("Reading " + file + "...");
        var imported = OsmImport.read(file);
        EdgeIds ids = new EdgeIds(imported.graph(), earlier == null && GraphFolder.holdsGraph(out) ? out : earlier);
        announce(ids.write(out), out);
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
                    Path out)
            throws IOException {
        write(GraphFolder.readLargestPart(folder), out);
    }

    private static void write(RoadGraph graph, Path out) throws IOException {
        GraphFolder.write(graph, out);
        announce(graph, out);
    }

    private static void announce(RoadGraph graph, Path out) {
        System.out.printf(
                Locale.ROOT, "Wrote %,d nodes and %,d edges to %s.%n", graph.nodeCount(), graph.edgeCount(), out);
    }
}
