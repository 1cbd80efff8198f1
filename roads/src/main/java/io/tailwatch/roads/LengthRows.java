package io.tailwatch.roads;

import io.tailwatch.roads.csv.CsvTable;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.IntSupplier;

/** The length in an edge table's current row, beside the straight line between that row's nodes. */
record LengthRows(CsvTable table, RoadGraph graph, String name, IntSupplier from, IntSupplier to) {
    static LengthRows of(CsvTable table, RoadGraph graph) {
        if (!OsmnxTables.isEdgeTable(table)) {
            int id = table.column("id");
            return new LengthRows(
                    table,
                    graph,
                    "length_m",
                    () -> graph.from(GraphCheck.edgeOf(table, id, graph)),
                    () -> graph.to(GraphCheck.edgeOf(table, id, graph)));
        }
        Long2IntOpenHashMap nodeById = new Long2IntOpenHashMap(graph.nodeCount());
        nodeById.defaultReturnValue(-1);
        for (int node = 0; node < graph.nodeCount(); node++) {
            nodeById.put(graph.nodeId(node), node);
        }
        int u = table.column("u");
        int v = table.column("v");
        return new LengthRows(
                table,
                graph,
                "length",
                () -> GraphFolder.node(table, u, nodeById),
                () -> GraphFolder.node(table, v, nodeById));
    }

    int column() {
        return table.column(name);
    }

    /** False if the graph has this row's length from its line. */
    boolean isUsed() {
        return !OsmnxTables.isEdgeTable(table) || !OsmnxTables.hasBends(table);
    }

    double length() {
        return table.decimal(column(), -1, Double.MAX_VALUE);
    }

    double straightMetres() {
        int one = from.getAsInt();
        int other = to.getAsInt();
        return Earth.metres(graph.lat(one), graph.lon(one), graph.lat(other), graph.lon(other));
    }

    double lat() {
        return graph.lat(from.getAsInt());
    }
}
