package io.tailwatch.roads.osm;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.InputFiles;
import io.tailwatch.roads.Components;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.Fix;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.StreetLabel;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The largest connected part of an extract's car roads, and what was left out. Nodes keep their OpenStreetMap ids,
 * and every bend is a node, so that the straight line between an edge's nodes follows the road. {@code EdgeIds} gives
 * the edges their lasting ids.
 *
 * @param otherWays paths, tracks, closed roads and other ways with a highway tag that cars do not use
 * @param cutSegments pieces of road with a node that the extract lacks
 * @param islands connected parts other than the largest
 */
public record OsmImport(
        RoadGraph graph,
        int otherWays,
        int cutSegments,
        int islands,
        int islandNodes,
        int islandEdges,
        List<StreetLabel> streets) {
    private static final int MISSING = -1;

    /** Editors cannot always put a node on longitude 180 itself. */
    private static final double SEAM_METRES = 1;

    public static OsmImport read(Path file) {
        return read(file, null);
    }

    /** Given a place, keeps the part that has the nearest road instead. */
    public static OsmImport read(Path file, @Nullable Fix around) {
        // Ways come after nodes, so two passes let all the nodes that are not on roads go by unkept.
        Ways ways = new Ways();
        pass(file, ways);
        GraphBuilder builder = new GraphBuilder();
        Nodes nodes = new Nodes(file, ways, builder);
        pass(file, nodes);
        int cutSegments = 0;
        IntArrayList ranks = new IntArrayList();
        for (Way road : ways.roads) {
            long[] way = road.nodeIds();
            for (int i = 1; i < way.length; i++) {
                int from = nodes.added.get(way[i - 1]);
                int to = nodes.added.get(way[i]);
                if (from == MISSING || to == MISSING) {
                    cutSegments++;
                } else if (from != to) {
                    ranks.add(road.rank());
                    builder.addEdge(
                            builder.edgeCount(),
                            from,
                            to,
                            (int) Math.round(10 * builder.straightMetres(from, to)),
                            road.oneWay());
                }
            }
        }
        if (builder.edgeCount() == 0) {
            throw new BadInputException(file + ": it holds no roads that are open to cars");
        }
        nodes.joinAcrossAntimeridian();
        ranks.size(builder.edgeCount());
        RoadGraph uncut = builder.build();
        RoadGraph all = Barriers.cut(uncut, node -> ways.barriers.contains(uncut.nodeId(node)), ranks::getInt);
        Components parts = new Components(all);
        RoadGraph kept = GraphBuilder.subgraph(all, parts.keep(around));
        return new OsmImport(
                kept,
                ways.others,
                cutSegments,
                parts.count() - 1,
                all.nodeCount() - kept.nodeCount(),
                all.edgeCount() - kept.edgeCount(),
                ways.named.labelsOn(kept));
    }

    private static void pass(Path file, OsmVisitor visitor) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        InputFiles.requireRegular(file);
        if (name.matches(".*\\.(osm|xml)(\\.gz|\\.bz2)?")) {
            XmlFile.read(file, visitor);
        } else if (name.matches(".*\\.(o5m|opl|osc|osh|gz|bz2|zip|shp|gpkg|graphml|json|geojson)")) {
            throw new BadInputException("%s: %s files are not read as maps; give NAME.osm.pbf or NAME.osm"
                    .formatted(file, name.substring(name.lastIndexOf('.'))));
        } else {
            PbfFile.read(file, visitor);
        }
    }

    /** A sentence for the user. */
    public String leftOut() {
        return String.format(
                Locale.ROOT,
                "Left out %,d ways that cars do not use, %,d road segments that leave the extract, and %,d unconnected parts with %,d nodes and %,d edges.%s",
                otherWays,
                cutSegments,
                islands,
                islandNodes,
                islandEdges,
                islands == 0 ? "" : " To keep one of those parts instead, add --around LAT,LON.");
    }

    private record Way(long[] nodeIds, int oneWay, int rank) {}

    private static final class Ways implements OsmVisitor {
        final List<Way> roads = new ArrayList<>();
        final LongSet barriers = new LongOpenHashSet();
        final NamedWays named = new NamedWays();
        int others;

        @Override
        public void nodeTags(long id, Map<String, String> tags) {
            if (CarRoads.stopsCars(tags)) {
                barriers.add(id & Long.MAX_VALUE);
            }
        }

        @Override
        public void way(Map<String, String> tags, long[] nodeIds) {
            if (CarRoads.includes(tags)) {
                roads.add(new Way(nodeIds, CarRoads.oneWay(tags), CarRoads.rank(tags)));
                named.add(tags, nodeIds);
            } else if (tags.containsKey("highway")) {
                others++;
            }
        }
    }

    private static final class Nodes implements OsmVisitor {
        /** For each node on a road, its number in the builder, or {@link #MISSING}. */
        final Long2IntOpenHashMap added = new Long2IntOpenHashMap();

        private final List<Integer> onAntimeridian = new ArrayList<>();
        private final Path file;
        private final GraphBuilder builder;

        Nodes(Path file, Ways ways, GraphBuilder builder) {
            this.file = file;
            this.builder = builder;
            ways.roads.stream().map(Way::nodeIds).flatMapToLong(Arrays::stream).forEach(id -> added.put(id, MISSING));
        }

        @Override
        public void node(long id, double lat, double lon) {
            if (added.getOrDefault(id, 0) != MISSING) {
                return;
            }
            if (!(Math.abs(lat) <= 90 && Math.abs(lon) <= 180)) {
                throw new BadInputException(file + ": node " + id + " is off the globe, at " + lat + ", " + lon);
            }
            // Editors give nodes that were never uploaded negative ids.
            int node = builder.addNode(id & Long.MAX_VALUE, Earth.roundDegrees(lat), Earth.roundDegrees(lon));
            added.put(id, node);
            if (Math.abs(lon) > 180 - SEAM_METRES / Earth.METRES_PER_DEGREE) {
                onAntimeridian.add(node);
            }
        }

        /** OpenStreetMap cuts a road at longitude 180, and gives each side a node of its own. */
        void joinAcrossAntimeridian() {
            for (int node : onAntimeridian) {
                for (int other : onAntimeridian) {
                    double metres = builder.straightMetres(node, other);
                    if (node < other && metres <= 2 * SEAM_METRES) {
                        builder.addEdge(builder.edgeCount(), node, other, (int) Math.round(10 * metres));
                    }
                }
            }
        }
    }
}
