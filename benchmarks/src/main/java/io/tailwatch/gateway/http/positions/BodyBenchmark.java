package io.tailwatch.gateway.http.positions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.model.Metres;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.wire.PositionBatchCodec;
import io.tailwatch.roads.Earth;
import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Times reading a body of positions and placing them on the graph, in each form. Its arguments are a graph's folder, and the positions a body. */
public final class BodyBenchmark {
    private static final int POSITIONS = 400_000;
    private static final long TICK = 1_800_000_000;
    private static final int PASSES = 8;
    private static final double ERROR_DEGREES = 5 / Earth.METRES_PER_DEGREE;

    private final SplittableRandom random = new SplittableRandom(1);
    private final RoadGraph graph;
    private final int size;

    private BodyBenchmark(RoadGraph graph, int size) {
        this.size = size;
        this.graph = graph;
    }

    public static void main(String[] arguments) {
        new BodyBenchmark(
                        GraphFolder.read(Path.of(arguments[0])),
                        arguments.length > 1 ? Integer.parseInt(arguments[1]) : 2000)
                .run();
    }

    private void run() {
        var snapper = CompletableFuture.completedFuture(new Snapper(graph));
        Function<byte[], CheckedPositions> json =
                body -> PositionsJson.read(Body.of(body), graph, Schedule.WALL, _ -> {})
                        .place(snapper, CompletableFuture::new)
                        .join();
        time("binary", this::binary, body -> CheckedPositions.ofBinary(Body.of(body), graph, _ -> {}));
        time("edges in JSON", () -> json(this::onEdge), json);
        time("coordinates", () -> json(this::near), json);
        time("with bearings", () -> json(point -> near(point) + ",\"bearing\":" + random.nextInt(360)), json);
        time(
                "as firms send",
                () -> json(() -> "\"" + new UUID(random.nextLong(), random.nextLong()) + "\"", this::timed),
                json);
    }

    private void time(String name, Supplier<byte[]> newBody, Function<byte[], CheckedPositions> read) {
        List<byte[]> bodies = Stream.generate(newBody).limit(POSITIONS / size).toList();
        long best = Long.MAX_VALUE;
        int invalid = 0;
        for (int pass = 0; pass < PASSES; pass++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            invalid = bodies.stream()
                    .mapToInt(body -> read.apply(body).details().size())
                    .sum();
            best = Math.min(best, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start);
        }
        System.out.printf(
                "%-14s %5d ns and %3d bytes a position, %d invalid%n",
                name, best / POSITIONS, bodies.getFirst().length / size, invalid);
    }

    private LongStream points() {
        return random.ints(size, 0, graph.edgeCount())
                .mapToLong(edge -> Point.of(edge, random.nextInt(graph.lengthDm(edge) + 1)));
    }

    private long vehicle() {
        return random.nextLong(Long.MAX_VALUE);
    }

    private byte[] binary() {
        var batch = new PositionBatch.Builder(1);
        points().forEach(point -> batch.add(vehicle(), graph.edgeId(Point.edge(point)), Point.offset(point)));
        return PositionBatchCodec.encode(batch.build());
    }

    private byte[] json(LongFunction<String> place) {
        return json(this::vehicle, place);
    }

    private byte[] json(Supplier<?> vehicles, LongFunction<String> place) {
        return points().mapToObj(point -> "{\"vehicle\":" + vehicles.get() + "," + place.apply(point) + "}")
                .collect(Collectors.joining(",", "{\"tick\":" + TICK + ",\"positions\":[", "]}"))
                .getBytes(UTF_8);
    }

    private String timed(long point) {
        return near(point) + ",\"bearing\":" + random.nextInt(360) + ",\"time\":"
                + (1000 * TICK + random.nextInt(1000));
    }

    private String onEdge(long point) {
        return "\"edge\":" + graph.edgeId(Point.edge(point)) + ",\"offset_m\":" + Metres.format(Point.offset(point));
    }

    private String near(long point) {
        return "\"lat\":" + Earth.roundDegrees(random.nextGaussian(graph.pointLat(point), ERROR_DEGREES)) + ",\"lon\":"
                + Earth.roundDegrees(random.nextGaussian(graph.pointLon(point), ERROR_DEGREES));
    }
}
