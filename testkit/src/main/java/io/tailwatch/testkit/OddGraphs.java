package io.tailwatch.testkit;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.SplittableRandom;

/** Connected graphs with every oddity that a graph folder may hold. The seed also picks how odd a graph is. */
public final class OddGraphs {
    private static final double BLOCK_DEGREES = 0.001;

    private final SplittableRandom random;
    private final GraphBuilder builder = new GraphBuilder();
    private final IntOpenHashSet edgeIds = new IntOpenHashSet();
    private final double[] lats;
    private final double[] lons;
    /** The chance of each oddity. Some graphs are nearly ordinary, since wild ones leave bounds nothing to prune. */
    private final double oddity;

    private final int longestDm;

    private OddGraphs(long seed, int nodes) {
        random = new SplittableRandom(seed);
        lats = new double[nodes];
        lons = new double[nodes];
        oddity = new double[] {0.01, 0.05, 0.15}[random.nextInt(3)];
        longestDm = new int[] {70_000, 70_000, 3_000_000, Integer.MAX_VALUE}[random.nextInt(4)];
    }

    /** A graph of this many nodes, at least one, and at least one edge. */
    public static RoadGraph random(long seed, int nodes) {
        OddGraphs graph = new OddGraphs(seed, nodes);
        int columns = (int) Math.ceil(Math.sqrt(nodes));
        graph.addNodes(columns);
        graph.addEdges(columns);
        return graph.builder.build();
    }

    private void addNodes(int columns) {
        LongOpenHashSet ids = new LongOpenHashSet();
        boolean junkCoordinates = random.nextInt(3) == 0;
        for (int node = 0; node < lats.length; node++) {
            int row = node / columns;
            lats[node] = 48 + (row + random.nextDouble(0.6)) * BLOCK_DEGREES;
            lons[node] = 11 + (node % columns + random.nextDouble(0.6)) * BLOCK_DEGREES;
            long id = odd() ? Long.MAX_VALUE : node;
            while (!ids.add(id)) {
                id = random.nextLong(Long.MAX_VALUE);
            }
            if (junkCoordinates && odd()) {
                builder.addNode(id, random.nextDouble(-90, 90), random.nextDouble(-180, 180));
            } else if (junkCoordinates && odd()) {
                builder.addNode(id, 0, 0);
            } else {
                builder.addNode(id, lats[node], lons[node]);
            }
        }
    }

    private void addEdges(int columns) {
        for (int node = 1; node < lats.length; node++) {
            int west = node % columns > 0 ? node - 1 : node - columns;
            int south = node >= columns ? node - columns : west;
            // An edge to an earlier node keeps the graph connected.
            int parent = random.nextBoolean() ? west : south;
            addEdge(node, parent);
            if (west != south && random.nextBoolean()) {
                addEdge(node, west + south - parent);
            }
            if (odd()) {
                addEdge(node, parent);
            }
            if (odd()) {
                addEdge(node, node);
            }
            if (odd() && random.nextBoolean()) {
                addEdge(node, random.nextInt(node));
            }
        }
        addEdge(0, 0);
    }

    private void addEdge(int one, int other) {
        int id = odd() ? Integer.MAX_VALUE : random.nextInt(3 * lats.length);
        while (!edgeIds.add(id)) {
            id = random.nextInt(Integer.MAX_VALUE);
        }
        boolean flipped = random.nextBoolean();
        builder.addEdge(id, flipped ? other : one, flipped ? one : other, lengthDm(one, other));
    }

    private int lengthDm(int one, int other) {
        int straight = (int) (10 * Earth.metres(lats[one], lons[one], lats[other], lons[other]));
        if (odd()) {
            return 0;
        }
        if (odd()) {
            return random.nextInt(straight + 2);
        }
        if (odd()) {
            return random.nextBoolean() ? longestDm : random.nextInt(longestDm);
        }
        return straight + 1 + random.nextInt(one == other ? 3000 : 300);
    }

    private boolean odd() {
        return random.nextDouble() < oddity;
    }
}
