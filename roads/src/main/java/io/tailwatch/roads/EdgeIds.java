package io.tailwatch.roads;

import io.tailwatch.roads.csv.CsvTable;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives an import's edges ids that outlast the extract. A road is the two places at its ends, and its id is a hash of
 * them, so separate imports agree however their nodes are numbered. An earlier import makes that certain: its roads keep
 * their ids, and no id that it or its forerunners issued goes to another road.
 */
public final class EdgeIds {
    static final String ISSUED = "issued-ids.csv";

    /** Other graphs count their edges from 0. Such ids must be unknown here. */
    private static final int FIRST_ID = 1 << 27;

    private record Ends(long lower, long higher) {
        static Ends of(long place, long other) {
            return new Ends(Math.min(place, other), Math.max(place, other));
        }
    }

    private final RoadGraph roads;
    private final GraphBuilder numbered = new GraphBuilder();
    private final IntSet issued = new IntOpenHashSet();
    private final int kept;
    private final int retired;

    /** Ignores the ids in {@code roads}. Of its edges between the same two nodes, the shortest stands for all. */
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
                .filter(edge -> !named[edge] && edge == shortestBetween(roads.from(edge), roads.to(edge)))
                .toArray());
    }

    /** Returns how many edges the earlier graph has. A kept edge keeps its direction, as offsets count from one end. */
    private int keepFrom(Path folder, boolean[] named) {
        RoadGraph earlier = GraphFolder.read(folder);
        readIssued(folder.resolve(ISSUED));
        int[] now = Places.successors(earlier, roads);
        IntArrayList unmatched = new IntArrayList();
        for (int old = 0; old < earlier.edgeCount(); old++) {
            issued.add(earlier.edgeId(old));
            int from = now[earlier.from(old)];
            int to = now[earlier.to(old)];
            int edge = from < 0 || to < 0 ? -1 : shortestBetween(from, to);
            if (edge >= 0) {
                named[edge] = true;
                add(earlier.edgeId(old), edge, from);
            } else {
                unmatched.add(old);
            }
        }
        keepByPlaces(earlier, unmatched, now, named);
        return earlier.edgeCount();
    }

    /** The two sides of a barrier are nodes in one place, and their ids do not say which side each is. */
    private void keepByPlaces(RoadGraph earlier, IntArrayList unmatched, int[] now, boolean[] named) {
        Map<Ends, List<Integer>> free = IntStream.range(0, roads.edgeCount())
                .filter(edge -> !named[edge] && edge == shortestBetween(roads.from(edge), roads.to(edge)))
                .boxed()
                .collect(Collectors.groupingBy(
                        edge -> Ends.of(Places.of(roads, roads.from(edge)), Places.of(roads, roads.to(edge)))));
        IntToLongFunction placeNow = old -> now[old] < 0 ? Places.of(earlier, old) : Places.of(roads, now[old]);
        for (int old : unmatched) {
            long start = placeNow.applyAsLong(earlier.from(old));
            List<Integer> there = free.remove(Ends.of(start, placeNow.applyAsLong(earlier.to(old))));
            if (there != null && there.size() == 1) {
                int edge = there.getFirst();
                named[edge] = true;
                int from = roads.from(edge);
                add(earlier.edgeId(old), edge, Places.of(roads, from) == start ? from : roads.to(edge));
            }
        }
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

    private IntStream between(int node, int other) {
        return IntStream.range(roads.firstArc(node), roads.firstArc(node + 1))
                .filter(arc -> roads.arcHead(arc) == other)
                .map(roads::arcEdge);
    }

    /** The shortest edge between two nodes, with ties to the lowest, or -1. */
    private int shortestBetween(int node, int other) {
        return between(node, other)
                .reduce((best, edge) -> roads.lengthDm(edge) < roads.lengthDm(best) ? edge : best)
                .orElse(-1);
    }

    /** The edge is one-way if all that it stands for run the same way. */
    private void add(int id, int edge, int start) {
        int end = roads.from(edge) + roads.to(edge) - start;
        int oneWay = between(start, end)
                .map(other -> roads.from(other) == start ? roads.oneWay(other) : -roads.oneWay(other))
                .reduce((one, other) -> one == other ? one : RoadGraph.TWO_WAY)
                .orElseThrow();
        numbered.addEdge(id, start, end, roads.lengthDm(edge), oneWay);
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
                    add(id, edge, start(edge));
                } else {
                    losers.add(edge);
                }
            }
            waiting = losers.toIntArray();
        }
    }

    /** The southern end, or else the western, since mappers reverse ways freely. */
    private int start(int edge) {
        return Places.of(roads, roads.from(edge)) <= Places.of(roads, roads.to(edge))
                ? roads.from(edge)
                : roads.to(edge);
    }

    /** Only their nodes' ids tell the decks of a car park apart, so those come in once two rounds have failed. */
    private int hash(int edge, int round) {
        int start = start(edge);
        int end = roads.from(edge) + roads.to(edge) - start;
        long nodes = round < 2 ? 0 : HashCommon.murmurHash3(roads.nodeId(start)) + roads.nodeId(end);
        return hash(Places.of(roads, start), Places.of(roads, end), round + nodes);
    }

    /** Senders hold these ids, so the function must never change. */
    static int hash(long start, long end, long salt) {
        long mixed = HashCommon.murmurHash3(HashCommon.murmurHash3(HashCommon.murmurHash3(start) + end) + salt);
        return FIRST_ID + Math.floorMod(mixed, Integer.MAX_VALUE - FIRST_ID);
    }

    public RoadGraph graph() {
        return numbered.build();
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
        GraphFolder.sync(partial);
        Files.move(partial, folder.resolve(ISSUED), StandardCopyOption.ATOMIC_MOVE);
        RoadGraph graph = graph();
        GraphFolder.write(graph, folder);
        return graph;
    }

    /** Whether most of the earlier graph's roads are gone, as when the extract is of another place. */
    public boolean retiresMost() {
        return retired > kept;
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
