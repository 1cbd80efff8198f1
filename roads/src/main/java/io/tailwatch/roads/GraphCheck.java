package io.tailwatch.roads;

import io.tailwatch.model.BadInputException;
import io.tailwatch.roads.csv.CsvTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Signs that a well-formed graph does not mean what it says. Each refuses the graph, or only coordinates on it, unless the folder's
 * {@code accept.txt} names it. That file is no part of the fingerprint, so insisting never locks a cluster out of its data.
 */
public enum GraphCheck {
    LENGTHS,
    MIRRORS,
    GEOMETRY;

    static final String ACCEPTED = "accept.txt";
    private static final int SAMPLE_EDGES = 4096;

    /** No distance is longer than all roads together, and 3,600 of them must stay under 2^59 for the search's bounds. */
    private static final long MOST_TOTAL_DM = 100_000_000_000_000L;

    /** A position this far from its road's straight line may be nearer to another road. */
    private static final double MAX_BEND_METRES = 10;

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Records that the folder's graph is meant as it stands. */
    public void waive(Path folder) throws IOException {
        Files.writeString(
                folder.resolve(ACCEPTED), "\n" + word() + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /**
     * The folder's graph, marked if coordinates cannot be snapped to it. On an ordinary one this reads the lengths, a sample of edges
     * and one line of the file.
     */
    public static RoadGraph checked(Path folder, RoadGraph graph) {
        Path edges = GraphFolder.file(folder, GraphFolder.EDGES);
        requireScoresToFit(edges, graph);
        List<String> waived = waived(folder.resolve(ACCEPTED));
        Function<GraphCheck, Optional<String>> complaint = check -> waived.contains(check.word())
                ? Optional.empty()
                : check.failure(edges, graph)
                        .map(cause -> "%s: %s. To use the graph as it is: tailwatch graph index %s --accept %s"
                                .formatted(edges, cause, folder, check.word()));
        complaint.apply(LENGTHS).or(() -> complaint.apply(MIRRORS)).ifPresent(cause -> {
            throw new BadInputException(cause);
        });
        return new RoadGraph(graph.image(), complaint.apply(GEOMETRY));
    }

    /** This one cannot be waived. */
    private static void requireScoresToFit(Path edges, RoadGraph graph) {
        if (IntStream.range(0, graph.edgeCount()).mapToLong(graph::lengthDm).sum() > MOST_TOTAL_DM) {
            throw new BadInputException(
                    edges + ": the lengths add up to over 10 billion km, which is more than scores can hold");
        }
    }

    private static List<String> waived(Path file) {
        try {
            return Files.exists(file) ? List.of(Files.readString(file).split("\\s+")) : List.of();
        } catch (IOException e) {
            throw new BadInputException(file + ": cannot be read: " + e, e);
        }
    }

    private Optional<String> failure(Path edges, RoadGraph graph) {
        try (CsvTable table = CsvTable.openOfGraph(edges)) {
            if (this != LENGTHS && OsmnxTables.isEdgeTable(table)) {
                return Optional.empty(); // reading it has merged the mirrors and made the bends nodes
            }
            return switch (this) {
                case LENGTHS ->
                    table.hasCommas()
                            ? otherUnit(table, graph)
                            : thousands(edges, graph).or(() -> otherUnit(table, graph));
                case MIRRORS -> mirroredRows(table, graph);
                case GEOMETRY -> ignoredBends(table, graph);
            };
        }
    }

    private static int[] sample(RoadGraph graph) {
        int size = Math.min(SAMPLE_EDGES, graph.edgeCount());
        return IntStream.range(0, size)
                .map(i -> (int) ((long) i * graph.edgeCount() / size))
                .toArray();
    }

    /** Where the column leaves it open whether 1,250 is a fraction, the straight lines must show that it is. */
    private static Optional<String> thousands(Path edges, RoadGraph graph) {
        try (CsvTable table = CsvTable.openOfGraph(edges)) {
            LengthRows rows = LengthRows.of(table, graph);
            int length = rows.column();
            long leadOfFractions = 0;
            while (table.next()) {
                if (!rows.isUsed()) {
                    continue;
                }
                double metres = rows.length();
                if (table.mayPartThousands(length)) {
                    double straight = rows.straightMetres();
                    leadOfFractions += straight > 0 && metres > straight / 10 ? 1 : -1;
                }
            }
            return leadOfFractions > 0 ? Optional.empty() : table.thousandsDoubt(length);
        }
    }

    /** Reads the lengths again, because degrees and kilometres lose their digits when rounded to decimetres. */
    private static Optional<String> otherUnit(CsvTable table, RoadGraph graph) {
        int[] sample = sample(graph);
        long likeMetres = Arrays.stream(sample)
                .filter(edge -> Math.abs(Math.log(graph.lengthDm(edge) / 10.0 / graph.straightMetres(edge))) < 0.7)
                .count();
        // Most of an OSMnx graph's edges are parts of bends, whose lengths are not from the table.
        if (2 * likeMetres > sample.length && !OsmnxTables.isEdgeTable(table)) {
            return Optional.empty();
        }
        LengthUnits units = new LengthUnits();
        LengthRows rows = LengthRows.of(table, graph);
        while (table.next()) {
            if (rows.isUsed()) {
                units.add(rows.length(), rows.straightMetres(), rows.lat());
            } else {
                units.addRoadWithBends();
            }
        }
        return units.plainUnit()
                .map(unit -> rows.name()
                        + " must be metres, but against the straight lines between nodes it looks like " + unit);
    }

    /** Parallel edges are valid, so it takes a good share of the rows, or a directed graph's two-way street, to refuse. */
    private static Optional<String> mirroredRows(CsvTable table, RoadGraph graph) {
        int[] sample = sample(graph);
        int[] mirrored =
                Arrays.stream(sample).filter(edge -> mirrorOf(edge, graph) >= 0).toArray();
        boolean directed = table.has("reversed") || table.has("osmid");
        boolean listedTwice = Arrays.stream(mirrored)
                .anyMatch(edge -> table.has("oneway")
                        ? graph.oneWay(edge) == RoadGraph.TWO_WAY
                        : directed && graph.lengthDm(edge) == graph.lengthDm(mirrorOf(edge, graph)));
        int fewest = Math.max(Math.clamp(sample.length, 4, 8), Math.ceilDiv(sample.length, 4));
        if (!listedTwice && mirrored.length < fewest) {
            return Optional.empty();
        }
        return Optional.of(
                ("%d%% of the rows are mirrored, such as edges %d and %d, as OSMnx lists a two-way street. Roads are undirected, "
                                + "so vehicles side by side would be a street apart: keep one row of each pair")
                        .formatted(
                                Math.ceilDiv(100 * mirrored.length, sample.length),
                                graph.edgeId(mirrored[0]),
                                graph.edgeId(mirrorOf(mirrored[0], graph))));
    }

    /** An edge that runs the other way and is about as long, or -1. Lanes differ by up to a few metres on a bend. */
    private static int mirrorOf(int edge, RoadGraph graph) {
        int from = graph.from(edge);
        int to = graph.to(edge);
        for (int arc = graph.firstArc(to);
                from != to && graph.lengthDm(edge) > 0 && arc < graph.firstArc(to + 1);
                arc++) {
            int other = graph.arcEdge(arc);
            if (graph.from(other) == to
                    && graph.to(other) == from
                    && Math.abs(graph.lengthDm(other) - graph.lengthDm(edge))
                            <= Math.min(50, graph.lengthDm(edge) / 50)) {
                return other;
            }
        }
        return -1;
    }

    /**
     * Needs no parser for the column: a road of length L between ends c apart lies inside an ellipse, which reaches
     * sqrt(L² - c²) / 2 from the straight line.
     */
    private static Optional<String> ignoredBends(CsvTable table, RoadGraph graph) {
        Optional<String> name = Stream.of("geometry", "geom", "the_geom", "wkt")
                .filter(table::has)
                .findFirst();
        if (name.isEmpty()) {
            return Optional.empty();
        }
        int id = table.column("id");
        int geometry = table.column(name.get());
        while (table.next()) {
            int edge = edgeOf(table, id, graph);
            double length = graph.lengthDm(edge) / 10.0;
            // Lengths on the ellipsoid differ from those on the sphere by up to 0.6%.
            double chord = 1.006 * graph.straightMetres(edge);
            boolean straight = table.text(geometry).matches("|[^,]*\\([^,]*,[^,]*");
            if (!straight && length * length - chord * chord > 4 * MAX_BEND_METRES * MAX_BEND_METRES) {
                return Optional.of(
                        ("edge %d has a curved %s, but lat and lon snap to the straight line between an edge's nodes, so they "
                                        + "would miss the road: make every bend a node (in OSMnx, simplify=False)")
                                .formatted(graph.edgeId(edge), name.get()));
            }
        }
        return Optional.empty();
    }

    static int edgeOf(CsvTable table, int idColumn, RoadGraph graph) {
        int edge = graph.edgeIndex((int) table.integer(idColumn, 0, Integer.MAX_VALUE));
        if (edge < 0) {
            throw table.error("the graph changed while it was being read");
        }
        return edge;
    }
}
