package io.tailwatch.roads.osm;

import io.tailwatch.model.csv.CsvTable;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an import's edges ids that outlast the extract. A road is the pair of OpenStreetMap nodes at its ends, and its id
 * is a hash of theirs, so separate imports agree without knowing each other. An earlier import makes that certain: its
 * roads keep their ids, and no id that it or its forerunners issued goes to another road.
 */
public final class EdgeIds {
    private static final String ISSUED = "issued-ids.csv";

    /** Other graphs, and those of release 0.1.0, count their edges from 0. Such ids must be unknown here. */
    private static final int FIRST_ID = 1 << 27;

    private final RoadGraph roads;
    private final GraphBuilder numbered = new GraphBuilder();
    private final IntSet issued = new IntOpenHashSet();
    private final int kept;
    private final int retired;

    /** Ignores the ids in {@code roads}. Of its edges between the same two nodes, one stands for all. */
    public EdgeIds(RoadGraph roads, @Nullable Path earlierFolder) {
        this.roads = roads;
        for (int node = 0; node < roads.nodeCount(); node++) {
            numbered.addNode(roads.nodeId(node), roads.lat(node), roads.lon(node));
        }
        boolean[] named = new boolean[roads.edgeCount()];
        int earlierEdges = earlierFolder == null ? 0 : keepFrom(earlierFolder, named);
        kept = numbered.edgeCount();
        retired = earlierEdges - kept;
        issue(IntStream.range(0, roads.edgeCount())
                .filter(edge -> !named[edge] && edge == firstBetween(roads.from(edge), roads.to(edge)))
                .toArray());
    }

    /** Returns how many edges the earlier graph has. A kept edge keeps its direction, as offsets count from one end. */
    private int keepFrom(Path folder, boolean[] named) {
        RoadGraph earlier = GraphFolder.read(folder);
        readIssued(folder.resolve(ISSUED));
        Long2IntOpenHashMap nodeById = new Long2IntOpenHashMap(roads.nodeCount());
        IntStream.range(0, roads.nodeCount()).forEach(node -> nodeById.put(roads.nodeId(node), node));
        int[] now = new int[earlier.nodeCount()];
        Arrays.setAll(now, old -> {
            int node = nodeById.getOrDefault(earlier.nodeId(old), -1);
            boolean samePlace = node >= 0
                    && Earth.metres(earlier.lat(old), earlier.lon(old), roads.lat(node), roads.lon(node))
                            <= Snapper.REACH_METRES;
            return samePlace ? node : -1;
        });
        for (int old = 0; old < earlier.edgeCount(); old++) {
            issued.add(earlier.edgeId(old));
            int from = now[earlier.from(old)];
            int to = now[earlier.to(old)];
            int edge = from < 0 || to < 0 ? -1 : firstBetween(from, to);
            if (edge >= 0) {
                named[edge] = true;
                numbered.addEdge(earlier.edgeId(old), from, to, roads.lengthDm(edge));
            }
        }
        return earlier.edgeCount();
    }

    private void readIssued(Path file) {
        if (Files.exists(file)) {
            try (CsvTable table = CsvTable.open(file)) {
                int id = table.column("id");
                while (table.next()) {
                    issued.add((int) table.integer(id, 0, Integer.MAX_VALUE));
                }
            }
        }
    }

    /** The lowest edge between two nodes, or -1. A node's arcs are in the order of their edges. */
    private int firstBetween(int node, int other) {
        for (int arc = roads.firstArc(node); arc < roads.firstArc(node + 1); arc++) {
            if (roads.arcHead(arc) == other) {
                return roads.arcEdge(arc);
            }
        }
        return -1;
    }

    /** An id that two roads want goes to neither: a winner's id would pass to the loser when the winner was demolished. */
    private void issue(int[] edges) {
        int[] waiting = edges;
        for (int round = 0; waiting.length > 0; round++) {
            Int2IntOpenHashMap claims = new Int2IntOpenHashMap(waiting.length);
            for (int edge : waiting) {
                claims.addTo(hash(edge, round), 1);
            }
            IntArrayList losers = new IntArrayList();
            for (int edge : waiting) {
                int id = hash(edge, round);
                if (issued.add(id) && claims.get(id) == 1) {
                    int start = start(edge);
                    numbered.addEdge(id, start, roads.from(edge) + roads.to(edge) - start, roads.lengthDm(edge));
                } else {
                    losers.add(edge);
                }
            }
            waiting = losers.toIntArray();
        }
    }

    /** The end with the lower id, since mappers reverse ways freely. */
    private int start(int edge) {
        return roads.nodeId(roads.from(edge)) < roads.nodeId(roads.to(edge)) ? roads.from(edge) : roads.to(edge);
    }

    private int hash(int edge, int round) {
        long from = roads.nodeId(roads.from(edge));
        long to = roads.nodeId(roads.to(edge));
        return hash(Math.min(from, to), Math.max(from, to), round);
    }

    /** Senders hold these ids, so the function must never change. */
    static int hash(long lowNode, long highNode, int round) {
        long mixed = HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(lowNode) + highNode) + round);
        return FIRST_ID + Math.floorMod(mixed, Integer.MAX_VALUE - FIRST_ID);
    }

    /** Writes the graph folder and returns its graph. The list of ids goes first, so that a crash forgets none. */
    public RoadGraph write(Path folder) throws IOException {
        Path partial = Files.createDirectories(folder).resolve(ISSUED + ".part");
        try (Writer out = Files.newBufferedWriter(partial)) {
            out.write("id\n");
            for (int id : issued.intStream().sorted().toArray()) {
                out.write(id + "\n");
            }
        }
        Files.move(partial, folder.resolve(ISSUED), StandardCopyOption.ATOMIC_MOVE);
        RoadGraph graph = numbered.build();
        GraphFolder.write(graph, folder);
        return graph;
    }

    /** A sentence for the user. */
    public String changes() {
        return String.format(
                Locale.ROOT,
                "Kept %,d edge ids, retired %,d and issued %,d.",
                kept,
                retired,
                numbered.edgeCount() - kept);
    }
}
