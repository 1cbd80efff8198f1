package io.tailwatch.roads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tailwatch.roads.city.CityGenerator;
import java.awt.geom.Line2D;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SnapperTest {
    private static final double METRE = 1 / Earth.METRES_PER_DEGREE;

    private final GraphBuilder builder = new GraphBuilder();

    @Test
    void takesTheSameShareOfTheEdgesLengthFromItsFromEnd() {
        int west = builder.addNode(1, 0, 0);
        builder.addEdge(5, builder.addNode(2, 0, 100 * METRE), west, 4000);
        assertThat(snap(49.9 * METRE, 25 * METRE)).isEqualTo("5 at 3000");
        assertThat(snap(0, -49.9 * METRE)).isEqualTo("5 at 4000");
        assertThat(snap(50.1 * METRE, 25 * METRE)).isEqualTo("none");
        assertThat(snap(40 * METRE, -40 * METRE)).isEqualTo("none");
        assertThat(snap(Double.NaN, 0)).isEqualTo("none");
        assertThat(snap(0, 360)).isEqualTo("none");
    }

    @Test
    void givesTiesToTheLowestEdgeId() {
        int corner = builder.addNode(1, 48, 11);
        int north = builder.addNode(2, 48.001, 11.0003);
        builder.addEdge(9, corner, north, 1000);
        builder.addEdge(7, north, corner, 2000);
        builder.addEdge(8, corner, north, 1000);
        builder.addEdge(3, builder.addNode(3, 48, 11.001), corner, 700);
        builder.addEdge(2, north, north, 900);
        assertThat(snap(48.00075, 11.000225)).isEqualTo("7 at 500");
        assertThat(snap(47.9999, 10.9999)).isEqualTo("3 at 700");
        assertThat(snap(48.001, 11.0003)).isEqualTo("2 at 0");
    }

    @Test
    void crossesLongitude180() {
        builder.addEdge(1, builder.addNode(1, -17, 179.999), builder.addNode(2, -17, -179.999), 2000);
        assertThat(snap(-17, 179.9995)).isEqualTo("1 at 500");
        assertThat(snap(-17, -179.9995)).isEqualTo("1 at 1500");
        assertThat(snap(-17, 0)).isEqualTo("none");
    }

    @Test
    void findsAnEdgeAsNearAsAScanOfAllEdgesDoes() {
        RoadGraph city = CityGenerator.generate(3000, 5);
        Snapper snapper = new Snapper(city);
        SplittableRandom random = new SplittableRandom(1);
        int misses = 0;
        for (int i = 0; i < 2000; i++) {
            int node = random.nextInt(city.nodeCount());
            double lat = city.lat(node) + random.nextGaussian(0, 200 * METRE);
            double lon = city.lon(node) + random.nextGaussian(0, 200 * METRE);
            double nearest = IntStream.range(0, city.edgeCount())
                    .mapToDouble(e -> metresTo(city, e, lat, lon))
                    .min()
                    .orElseThrow();
            long point = snapper.snap(lat, lon);
            if (point == Point.NONE) {
                assertThat(nearest).isGreaterThan(50);
                misses++;
            } else {
                assertThat(metresTo(city, Point.edge(point), lat, lon))
                        .isCloseTo(nearest, within(1e-4))
                        .isLessThan(50);
            }
        }
        assertThat(misses).isBetween(50, 1000);
    }

    /** Lines from a metre to thousands of kilometres long, which go in every level of the grid, also near a pole. */
    @ParameterizedTest
    @ValueSource(doubles = {0, 48, -84.99, 89.9})
    void findsLinesOfEveryLengthOneByOneAndTogether(double centreLat) {
        SplittableRandom random = new SplittableRandom(2);
        int edges = 300;
        double[] lats = new double[2 * edges];
        double[] lons = new double[2 * edges];
        for (int node = 0; node < lats.length; node += 2) {
            double degrees = Math.pow(10, random.nextDouble(-5, 1.5));
            lats[node] = centreLat + random.nextDouble(-0.01, 0.01);
            lons[node] = random.nextDouble(-0.01, 0.01);
            lats[node + 1] = Math.clamp(lats[node] + degrees * random.nextInt(-1, 2) * random.nextDouble(), -90, 90);
            lons[node + 1] = lons[node] + degrees * random.nextInt(-1, 2) * random.nextDouble();
        }
        RoadGraph graph = new RoadGraph(
                new RoadGraph.Nodes(LongStream.range(0, lats.length).toArray(), lats, lons),
                new RoadGraph.Edges(
                        IntStream.range(0, edges).toArray(),
                        IntStream.range(0, edges).map(edge -> 2 * edge).toArray(),
                        IntStream.range(0, edges).map(edge -> 2 * edge + 1).toArray(),
                        IntStream.range(0, edges).map(_ -> 1_000_000).toArray()));
        List<Fix> fixes = random.ints(2000, 0, edges)
                .mapToLong(edge -> Point.of(edge, random.nextInt(1_000_001)))
                .mapToObj(point -> new Fix(
                        Math.min(90, graph.pointLat(point) + random.nextGaussian(0, 30 * METRE)),
                        graph.pointLon(point) + random.nextGaussian(0, 30 * METRE),
                        Double.NaN))
                .toList();
        Snapper snapper = new Snapper(graph);
        long[] points = snapper.snapAll(fixes);
        for (int i = 0; i < points.length; i++) {
            Fix fix = fixes.get(i);
            double nearest = IntStream.range(0, edges)
                    .mapToDouble(edge -> metresTo(graph, edge, fix.lat(), fix.lon()))
                    .min()
                    .orElseThrow();
            assertThat(snapper.snap(fix)).isEqualTo(points[i]);
            assertThat(points[i] == Point.NONE).isEqualTo(nearest > 50);
            if (points[i] != Point.NONE) {
                assertThat(metresTo(graph, Point.edge(points[i]), fix.lat(), fix.lon()))
                        .isCloseTo(nearest, within(0.05));
            }
        }
    }

    private static double metresTo(RoadGraph graph, int edge, double lat, double lon) {
        double narrowing = Math.cos(Math.toRadians(lat));
        int from = graph.from(edge);
        int to = graph.to(edge);
        return Line2D.ptSegDist(
                        (graph.lon(from) - lon) * narrowing,
                        graph.lat(from) - lat,
                        (graph.lon(to) - lon) * narrowing,
                        graph.lat(to) - lat,
                        0,
                        0)
                / METRE;
    }

    private String snap(double lat, double lon) {
        RoadGraph graph = builder.build();
        long point = new Snapper(graph).snap(lat, lon);
        return point == Point.NONE ? "none" : graph.edgeId(Point.edge(point)) + " at " + Point.offset(point);
    }
}
