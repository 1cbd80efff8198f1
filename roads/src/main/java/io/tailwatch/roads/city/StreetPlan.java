package io.tailwatch.roads.city;

import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.RoadGraph;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/**
 * Draws more streets than the city needs. Arterials cut the land into districts. Each district has its own lattice
 * of streets, which towards the suburbs gets wider, more crooked and more broken.
 */
final class StreetPlan {
    private static final int NONE = -1;
    private static final double DISTRICT_METRES = 1000;
    private static final double[] BRIDGES_AT = {0.3, 0.5, 0.75};
    static final double ORIGIN_LAT = 37;
    static final double ORIGIN_LON = -128;
    static final double METRES_PER_DEGREE_EAST = Earth.metresPerDegreeEast(ORIGIN_LAT);

    private final Terrain terrain;
    private final SplittableRandom random;
    private final GraphBuilder builder = new GraphBuilder();
    private final DoubleArrayList remoteness = new DoubleArrayList();
    /** Where the arterials run, the same east and north. */
    private final double[] lines;
    /** The junctions along an arterial from one crossing to the next, by [line][district], both ends included. */
    private final int[][][] northbound;

    private final int[][][] eastbound;

    StreetPlan(Terrain terrain, SplittableRandom random) {
        this.terrain = terrain;
        this.random = random;
        double spacing = Math.min(DISTRICT_METRES, terrain.radius() / 4);
        int half = (int) Math.ceil(1.2 * terrain.radius() / spacing);
        lines = new double[2 * half + 1];
        Arrays.setAll(lines, i -> (i - half + random.nextDouble(-0.2, 0.2)) * spacing);
        int[][] crossings = new int[lines.length][lines.length];
        for (int i = 0; i < lines.length; i++) {
            for (int j = 0; j < lines.length; j++) {
                crossings[i][j] = junction(lines[i], lines[j]);
            }
        }
        northbound = new int[lines.length][][];
        eastbound = new int[lines.length][][];
        for (int i = 0; i < lines.length; i++) {
            int line = i;
            boolean bridge = Arrays.stream(BRIDGES_AT)
                    .anyMatch(at -> line == half + Math.round(at * terrain.radius() / spacing));
            northbound[i] = arterial(lines[i], true, bridge, j -> crossings[line][j]);
            eastbound[i] = arterial(lines[i], false, false, j -> crossings[j][line]);
        }
        for (int i = 0; i + 1 < lines.length; i++) {
            for (int j = 0; j + 1 < lines.length; j++) {
                district(i, j);
            }
        }
    }

    /** Everything drawn, which need not be connected. */
    RoadGraph graph() {
        return builder.build();
    }

    /** {@link Terrain#remoteness} of the node with this id. */
    double remoteness(long nodeId) {
        return remoteness.getDouble((int) nodeId);
    }

    private int[][] arterial(double at, boolean north, boolean bridge, IntUnaryOperator crossing) {
        int[][] stretches = new int[lines.length - 1][];
        int previous = crossing.applyAsInt(0);
        for (int j = 0; j < stretches.length; j++) {
            double length = lines[j + 1] - lines[j];
            double block = north ? terrain.blockMetres(at, lines[j]) : terrain.blockMetres(lines[j], at);
            int steps = Math.max(1, (int) Math.round(length / block));
            int[] stretch = new int[steps + 1];
            stretch[0] = crossing.applyAsInt(j);
            for (int step = 1; step <= steps; step++) {
                double along = lines[j] + length * (step + random.nextDouble(-0.2, 0.2)) / steps;
                int node =
                        step == steps ? crossing.applyAsInt(j + 1) : north ? junction(at, along) : junction(along, at);
                stretch[step] = node;
                street(previous, node, 1);
                if (node != NONE || !bridge) {
                    previous = node;
                }
            }
            stretches[j] = stretch;
        }
        return stretches;
    }

    private void district(int i, int j) {
        double halfWidth = (lines[i + 1] - lines[i]) / 2;
        double halfHeight = (lines[j + 1] - lines[j]) / 2;
        double centreX = lines[i] + halfWidth;
        double centreY = lines[j] + halfHeight;
        double suburban = Math.min(1, terrain.remoteness(centreX, centreY));
        // Downtown is the densest place. Further out, districts differ more and a few are parks.
        if (random.nextDouble() < 0.08 * suburban) {
            return;
        }
        double block = terrain.blockMetres(centreX, centreY) * (1 + suburban * random.nextDouble(-0.25, 0.25));
        double aspect = random.nextDouble(0.8, 1.25);
        double angle = random.nextDouble() < 0.2 + suburban ? random.nextDouble(Math.PI / 2) : 0;
        double cos = StrictMath.cos(angle);
        double sin = StrictMath.sin(angle);
        double jitter = 0.05 + 0.25 * suburban;
        int reach = (int) (1.8 * Math.max(halfWidth, halfHeight) / block) + 1;
        int[][] lattice = new int[2 * reach + 1][2 * reach + 1];
        for (int a = 0; a < lattice.length; a++) {
            for (int b = 0; b < lattice.length; b++) {
                double u = (a - reach + random.nextDouble(-jitter, jitter)) * block * aspect;
                double v = (b - reach + random.nextDouble(-jitter, jitter)) * block / aspect;
                double x = u * cos - v * sin;
                double y = u * sin + v * cos;
                double toSide = halfWidth - Math.abs(x);
                double toEnd = halfHeight - Math.abs(y);
                double toArterial = Math.min(toSide, toEnd);
                int node = toArterial < 0.4 * block ? NONE : junction(centreX + x, centreY + y);
                lattice[a][b] = node;
                if (node == NONE) {
                    continue;
                }
                sideStreet(node, a > 0 ? lattice[a - 1][b] : NONE, suburban);
                sideStreet(node, b > 0 ? lattice[a][b - 1] : NONE, suburban);
                if (toArterial < 1.3 * block) {
                    int[] stretch = toSide < toEnd ? northbound[x < 0 ? i : i + 1][j] : eastbound[y < 0 ? j : j + 1][i];
                    double share = (1 + (toSide < toEnd ? y / halfHeight : x / halfWidth)) / 2;
                    sideStreet(node, stretch[(int) Math.round(share * (stretch.length - 1))], 1.3 * suburban);
                }
            }
        }
    }

    private void sideStreet(int from, int to, double suburban) {
        if (random.nextDouble() < 0.93 - 0.3 * suburban) {
            street(from, to, 1 + random.nextDouble(0.03 + 0.25 * suburban));
        }
    }

    private void street(int from, int to, double winding) {
        if (from != NONE && to != NONE) {
            double metres = builder.straightMetres(from, to);
            builder.addEdge(builder.edgeCount(), from, to, (int) Math.ceil(10 * metres * winding));
        }
    }

    private int junction(double x, double y) {
        double remote = terrain.remoteness(x, y);
        if (remote > 1 || terrain.isWater(x, y)) {
            return NONE;
        }
        double lat = Earth.roundDegrees(ORIGIN_LAT + (y + terrain.bend(x)) / Earth.METRES_PER_DEGREE);
        double lon = Earth.roundDegrees(ORIGIN_LON + (x + terrain.bend(-y)) / METRES_PER_DEGREE_EAST);
        remoteness.add(remote);
        return builder.addNode(builder.nodeCount(), lat, lon);
    }
}
