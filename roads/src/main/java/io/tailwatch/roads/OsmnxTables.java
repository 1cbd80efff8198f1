package io.tailwatch.roads;

import io.tailwatch.model.Decimals;
import io.tailwatch.roads.csv.CsvTable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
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
        try (CsvTable table = CsvTable.open(file)) {
            return table.has("u") && table.has("v") && !table.has("from");
        }
    }

    static void readEdges(Path file, Long2IntOpenHashMap nodeById, GraphBuilder builder) {
        try (CsvTable table = CsvTable.open(file)) {
            int from = table.column("u");
            int to = table.column("v");
            int length = table.column("length");
            while (table.next()) {
                int[] bends = table.has("geometry") ? bends(table, nodeById, builder) : new int[0];
                int[] nodes = new int[bends.length + 2];
                System.arraycopy(bends, 0, nodes, 1, bends.length);
                nodes[0] = GraphFolder.node(table, from, nodeById);
                nodes[nodes.length - 1] = GraphFolder.node(table, to, nodeById);
                for (int i = 1; i < nodes.length; i++) {
                    // OSMnx sums the same great circles for its length.
                    int lengthDm = bends.length == 0
                            ? GraphFolder.lengthDm(table, length)
                            : (int) Math.round(10 * builder.straightMetres(nodes[i - 1], nodes[i]));
                    builder.addEdge(builder.edgeCount(), nodes[i - 1], nodes[i], lengthDm, GraphFolder.oneWay(table));
                }
            }
        }
    }

    /** A bend's id is its place, so the two rows of a street share their bends. */
    private static int[] bends(CsvTable table, Long2IntOpenHashMap nodeById, GraphBuilder builder) {
        int column = table.column("geometry");
        if (table.text(column).isEmpty()) {
            return new int[0];
        }
        Matcher line = LINE.matcher(table.text(column));
        if (!line.matches()) {
            throw table.badField(column, "a LINESTRING");
        }
        String[] points = line.group(1).split(",", -1);
        int[] bends = new int[Math.max(0, points.length - 2)];
        for (int i = 0; i < bends.length; i++) {
            double[] lonLat = Arrays.stream(points[i + 1].strip().split(" +", -1))
                    .mapToDouble(Decimals::parse)
                    .toArray();
            if (lonLat.length != 2 || !(Math.abs(lonLat[0]) <= 180 && Math.abs(lonLat[1]) <= 90)) {
                throw table.badField(column, "in degrees of longitude and latitude, not projected");
            }
            long id = Places.of(lonLat[1], lonLat[0]);
            bends[i] = nodeById.computeIfAbsent(id, _ -> builder.addNode(id, lonLat[1], lonLat[0]));
        }
        return bends;
    }
}
