package io.tailwatch.roads;

import io.tailwatch.model.Decimals;
import io.tailwatch.model.EarlierRoads;
import io.tailwatch.roads.csv.CsvTable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The tables that OSMnx's {@code graph_to_gdfs} gives. Their edges have no ids, list a two-way street twice and hide its
 * bends in a geometry, so they are read as an import: each bend becomes a node, and {@link EdgeIds} does the rest.
 */
final class OsmnxTables {
    static final List<String> NODE_COLUMNS = List.of("osmid", "y", "x");

    private static final Pattern LINE = Pattern.compile("LINESTRING ?\\(([^()]*)\\)");

    private OsmnxTables() {}

    static boolean isEdgeTable(Path file) {
        try (CsvTable table = CsvTable.openOfGraph(file)) {
            return isEdgeTable(table);
        }
    }

    static boolean isEdgeTable(CsvTable table) {
        return table.has("u") && table.has("v") && !(table.has("from") && table.has("length_m"));
    }

    static void readEdges(Path file, Long2IntOpenHashMap nodeById, GraphBuilder builder) {
        try (CsvTable table = CsvTable.openOfGraph(file)) {
            int from = table.column("u");
            int to = table.column("v");
            int length = table.column("length");
            table.expectNumbersIn(from, to, length);
            boolean turns = turnsLines(file);
            while (table.next()) {
                int[] nodes = nodesAlong(
                        table,
                        GraphFolder.node(table, from, nodeById),
                        GraphFolder.node(table, to, nodeById),
                        turns,
                        nodeById,
                        builder);
                for (int i = 1; i < nodes.length; i++) {
                    // OSMnx sums the same great circles for its length.
                    int lengthDm = nodes.length == 2
                            ? GraphFolder.lengthDm(table, length)
                            : (int) Math.round(10 * builder.straightMetres(nodes[i - 1], nodes[i]));
                    builder.addEdge(builder.edgeCount(), nodes[i - 1], nodes[i], lengthDm, GraphFolder.oneWay(table));
                }
            }
        }
    }

    static boolean turnsLines(Path file) {
        return !Files.exists(file.resolveSibling(EarlierRoads.MARKER));
    }

    /** Whether any line with bends runs from v to u. */
    static boolean hasTurnedLine(Path file, Long2IntOpenHashMap nodeById, GraphBuilder builder) {
        try (CsvTable table = CsvTable.openOfGraph(file)) {
            while (table.has("geometry") && table.next()) {
                int u = GraphFolder.node(table, table.column("u"), nodeById);
                int v = GraphFolder.node(table, table.column("v"), nodeById);
                if (hasBends(table) && nodesAlong(table, u, v, true, nodeById, builder)[0] != u) {
                    return true;
                }
            }
            return false;
        }
    }

    /**
     * The row's nodes in the order of its line, which in an undirected graph may run from v to u. A bend's id is its
     * place, so the two rows of a street share their bends.
     */
    private static int[] nodesAlong(
            CsvTable table, int u, int v, boolean turns, Long2IntOpenHashMap nodeById, GraphBuilder builder) {
        List<Fix> line = table.has("geometry") && (turns || hasBends(table)) ? line(table) : List.of();
        if (line.size() < 2) {
            return new int[] {u, v};
        }
        double forwards = Math.max(builder.metresTo(u, line.getFirst()), builder.metresTo(v, line.getLast()));
        double backwards = Math.max(builder.metresTo(v, line.getFirst()), builder.metresTo(u, line.getLast()));
        if (turns && line.size() > 2 && Math.min(forwards, backwards) > Snapper.REACH_METRES) {
            throw table.badField(table.column("geometry"), "a line between the nodes u and v");
        }
        int[] nodes = new int[line.size()];
        boolean turned = turns && backwards < forwards;
        nodes[0] = turned ? v : u;
        nodes[nodes.length - 1] = turned ? u : v;
        for (int i = 1; i < nodes.length - 1; i++) {
            Fix bend = line.get(i);
            long id = Places.of(bend.lat(), bend.lon());
            nodes[i] = nodeById.computeIfAbsent(id, _ -> builder.addNode(id, bend.lat(), bend.lon()));
        }
        return nodes;
    }

    /** For a table that has been read. The length of such a row is not used. */
    static boolean hasBends(CsvTable table) {
        String line = table.has("geometry") ? table.text(table.column("geometry")) : "";
        return line.indexOf(',') != line.lastIndexOf(',');
    }

    private static List<Fix> line(CsvTable table) {
        int column = table.column("geometry");
        if (table.text(column).isEmpty()) {
            return List.of();
        }
        Matcher line = LINE.matcher(table.text(column));
        if (!line.matches()) {
            throw table.badField(column, "a LINESTRING");
        }
        return Arrays.stream(line.group(1).split(",", -1))
                .map(point -> {
                    double[] lonLat = Arrays.stream(point.strip().split(" +", -1))
                            .mapToDouble(Decimals::parse)
                            .toArray();
                    if (lonLat.length != 2 || !(Math.abs(lonLat[0]) <= 180 && Math.abs(lonLat[1]) <= 90)) {
                        throw table.badField(column, "in degrees of longitude and latitude, not projected");
                    }
                    return new Fix(lonLat[1], lonLat[0], Double.NaN);
                })
                .toList();
    }
}
