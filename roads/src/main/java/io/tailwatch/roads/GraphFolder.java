package io.tailwatch.roads;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.EarlierRoads;
import io.tailwatch.model.InputFiles;
import io.tailwatch.model.Metres;
import io.tailwatch.roads.csv.CsvTable;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A road graph on disk: a folder that holds {@code nodes.csv} and {@code edges.csv}. */
public final class GraphFolder {
    private static final String NODES = "nodes.csv";
    static final String EDGES = "edges.csv";
    private static final List<String> NOTES = List.of(GraphCheck.ACCEPTED, EdgeIds.ISSUED, StreetLabel.FILE);

    private GraphFolder() {}

    /** Reads and checks a graph. Folders with equal fingerprints give equal node and edge indexes. */
    public static RoadGraph read(Path folder) {
        RoadGraph graph = readRoads(folder);
        requireConnected(folder, graph);
        return GraphCheck.checked(folder, graph);
    }

    /** Every file that a graph folder may have. */
    public static List<Path> files(Path folder) {
        return Stream.concat(Stream.of(NODES, EDGES, NODES + ".gz", EDGES + ".gz"), NOTES.stream())
                .map(folder::resolve)
                .toList();
    }

    /** Copies what its owner has insisted on, the ids that have been issued, and the streets' names. */
    public static void copyNotes(Path folder, Path to) throws IOException {
        for (String name : NOTES) {
            if (Files.exists(folder.resolve(name))) {
                Files.copy(folder.resolve(name), to.resolve(name));
            }
        }
    }

    /**
     * The connected part that has the most nodes. Its edges keep their ids. Every check must pass here, since what they
     * look at is lost when the part is written.
     */
    public static RoadGraph readLargestPart(Path folder) {
        RoadGraph graph = GraphCheck.checked(folder, readRoads(folder));
        graph.whyNoSnapping().ifPresent(cause -> {
            throw new BadInputException(cause);
        });
        return GraphBuilder.only(graph, new Components(graph)::inLargest);
    }

    /** Leaves out the nodes that no edge uses. */
    private static RoadGraph readRoads(Path folder) {
        Path nodes = file(folder, NODES);
        Path edges = file(folder, EDGES);
        GraphBuilder builder = new GraphBuilder();
        boolean osmnx = OsmnxTables.isEdgeTable(edges);
        if (osmnx) {
            OsmnxTables.readEdges(edges, readNodes(nodes, OsmnxTables.NODE_COLUMNS, builder), builder);
        } else {
            readEdges(edges, readNodes(nodes, List.of("id", "lat", "lon"), builder), builder);
        }
        if (builder.edgeCount() == 0) {
            throw new BadInputException(edges + ": there are no edges");
        }
        RoadGraph graph = osmnx ? new EdgeIds(builder.build(), null).graph() : builder.build();
        IntPredicate used = node -> graph.firstArc(node) < graph.firstArc(node + 1);
        return IntStream.range(0, graph.nodeCount()).allMatch(used) ? graph : GraphBuilder.only(graph, used);
    }

    public static boolean holdsGraph(Path folder) {
        return Files.exists(folder.resolve(EDGES)) || Files.exists(folder.resolve(EDGES + ".gz"));
    }

    /** The file of this name, or else its gzipped form. */
    static Path file(Path folder, String name) {
        return Stream.of(folder.resolve(name), folder.resolve(name + ".gz"))
                .filter(Files::exists)
                .findFirst()
                .map(InputFiles::requireRegular)
                .orElseThrow(() -> new BadInputException(folder + " is not a graph folder: "
                        + (Files.isDirectory(folder) ? "it has no " + name : "there is no such folder")));
    }

    private static Long2IntOpenHashMap readNodes(Path file, List<String> columns, GraphBuilder builder) {
        Long2IntOpenHashMap nodeById = new Long2IntOpenHashMap();
        nodeById.defaultReturnValue(-1);
        try (CsvTable table = CsvTable.openOfGraph(file)) {
            int id = table.column(columns.get(0));
            int lat = table.column(columns.get(1));
            int lon = table.column(columns.get(2));
            table.expectNumbersIn(id, lat, lon);
            while (table.next()) {
                long nodeId = table.integer(id, 0, Long.MAX_VALUE);
                int node = builder.addNode(nodeId, table.latitude(lat), table.decimal(lon, -180, 180));
                if (nodeById.put(nodeId, node) >= 0) {
                    throw table.error("node " + nodeId + " is listed twice");
                }
            }
        }
        return nodeById;
    }

    private static void readEdges(Path file, Long2IntOpenHashMap nodeById, GraphBuilder builder) {
        IntOpenHashSet seen = new IntOpenHashSet(nodeById.size());
        try (CsvTable table = CsvTable.openOfGraph(file)) {
            int id = table.column("id");
            int from = table.column("from");
            int to = table.column("to");
            int length = table.column("length_m");
            table.expectNumbersIn(id, from, to, length);
            while (table.next()) {
                int edgeId = (int) table.integer(id, 0, Integer.MAX_VALUE);
                if (!seen.add(edgeId)) {
                    throw table.error("edge " + edgeId + " is listed twice");
                }
                builder.addEdge(
                        edgeId,
                        node(table, from, nodeById),
                        node(table, to, nodeById),
                        lengthDm(table, length),
                        oneWay(table));
            }
        }
    }

    static int lengthDm(CsvTable table, int column) {
        long lengthDm = table.decimetres(column);
        if (lengthDm < 0 || lengthDm > Integer.MAX_VALUE) {
            throw table.badField(column, "from 0 to " + Metres.format(Integer.MAX_VALUE));
        }
        return (int) lengthDm;
    }

    static int oneWay(CsvTable table) {
        return table.has("oneway") ? OneWay.parse(table.text(table.column("oneway"))) : RoadGraph.TWO_WAY;
    }

    static int node(CsvTable table, int column, Long2IntOpenHashMap nodeById) {
        int node = nodeById.get(table.integer(column, 0, Long.MAX_VALUE));
        if (node < 0) {
            throw table.badField(column, "the id of a node in " + NODES);
        }
        return node;
    }

    private static void requireConnected(Path folder, RoadGraph graph) {
        Components parts = new Components(graph);
        for (int node = 0; node < graph.nodeCount(); node++) {
            if (!parts.inLargest(node)) {
                throw new BadInputException(
                        "%s: the graph is not connected: it has %d parts, and no road joins node %d to the largest (%d of %d nodes). To keep that part alone, use: tailwatch graph largest-part"
                                .formatted(
                                        folder,
                                        parts.count(),
                                        graph.nodeId(node),
                                        parts.largestSize(),
                                        graph.nodeCount()));
            }
        }
    }

    /** Writes the two files, creating the folder if need be. */
    public static void write(RoadGraph graph, Path folder) {
        try {
            Files.createDirectories(folder);
            // A cut-off file can still be a valid graph, so neither gets its name before both are whole.
            Path nodes = folder.resolve(NODES + ".part");
            Path edges = folder.resolve(EDGES + ".part");
            writeNodes(graph, nodes);
            writeEdges(graph, edges);
            sync(nodes);
            sync(edges);
            Files.deleteIfExists(folder.resolve(EDGES));
            Files.move(nodes, folder.resolve(NODES), StandardCopyOption.ATOMIC_MOVE);
            Files.move(edges, folder.resolve(EDGES), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | UncheckedIOException e) {
            throw new BadInputException(folder + ": cannot write the graph: " + e, e);
        }
    }

    /** Completes a {@link #write} that stopped between its last steps, when both files were whole. */
    public static void finishWriting(Path folder) throws IOException {
        if (!holdsGraph(folder) && Files.exists(folder.resolve(NODES))) {
            for (String name : List.of(NODES, EDGES)) {
                Path part = folder.resolve(name + ".part");
                if (Files.exists(part)) {
                    Files.move(part, folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
                }
            }
        }
    }

    static void sync(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }

    private static void writeNodes(RoadGraph graph, Path file) throws IOException {
        try (CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
            out.writeRecord("id", "lat", "lon");
            for (int node = 0; node < graph.nodeCount(); node++) {
                out.writeRecord(
                        Long.toString(graph.nodeId(node)),
                        BigDecimal.valueOf(graph.lat(node)).toPlainString(),
                        BigDecimal.valueOf(graph.lon(node)).toPlainString());
            }
        }
    }

    private static void writeEdges(RoadGraph graph, Path file) throws IOException {
        try (CsvWriter out = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(file)) {
            boolean directed = IntStream.range(0, graph.edgeCount()).anyMatch(edge -> graph.oneWay(edge) != 0);
            int columns = directed ? 5 : 4;
            out.writeRecord(List.of("id", "from", "to", "length_m", "oneway").subList(0, columns));
            for (int edge = 0; edge < graph.edgeCount(); edge++) {
                List<String> row = List.of(
                        Integer.toString(graph.edgeId(edge)),
                        Long.toString(graph.nodeId(graph.from(edge))),
                        Long.toString(graph.nodeId(graph.to(edge))),
                        Metres.format(graph.lengthDm(edge)),
                        Integer.toString(graph.oneWay(edge)));
                out.writeRecord(row.subList(0, columns));
            }
        }
    }

    /**
     * 32 hex digits of the SHA-256 of the two files' bytes. The last bit is flipped if they are read otherwise than as
     * {@link EarlierRoads}.
     */
    public static String fingerprint(Path folder) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (String name : List.of(NODES, EDGES)) {
                try (InputStream in = Files.newInputStream(file(folder, name));
                        OutputStream out = new DigestOutputStream(OutputStream.nullOutputStream(), digest)) {
                    in.transferTo(out);
                }
            }
            byte[] hash = Arrays.copyOf(digest.digest(), 16);
            if (hasTurnedLine(folder)) {
                hash[hash.length - 1] ^= 1;
            }
            return HexFormat.of().formatHex(hash);
        } catch (IOException e) {
            throw new BadInputException(folder + ": cannot read the graph: " + e, e);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    private static boolean hasTurnedLine(Path folder) {
        Path edges = file(folder, EDGES);
        GraphBuilder builder = new GraphBuilder();
        return OsmnxTables.turnsLines(edges)
                && OsmnxTables.isEdgeTable(edges)
                && OsmnxTables.hasTurnedLine(
                        edges, readNodes(file(folder, NODES), OsmnxTables.NODE_COLUMNS, builder), builder);
    }
}
