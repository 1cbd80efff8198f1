package io.tailwatch.benchmarks.distance;

import io.tailwatch.roads.GraphFolder;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.IndexVariant;
import io.tailwatch.roads.distance.Landmarks;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;

/**
 * Times each way the engine reads the index, in one thread's CPU time. The arguments are a graph folder and,
 * to measure that instead of the cached index, an {@link IndexVariant}.
 */
public final class LookupBenchmark {
    private static final int QUERIES = 50_000;
    private static final int CANDIDATES = 24;
    private static final int TICKS = Walks.TICKS;
    private static final int ROUNDS = 5;

    private final RoadIndex index;
    private final Distances distances;
    private final Walks walks;
    private final long[] out = new long[1000];

    private LookupBenchmark(RoadIndex index) {
        this.index = index;
        distances = index.newDistances();
        walks = new Walks(index.graph());
    }

    public static void main(String[] args) {
        long began = System.nanoTime();
        RoadIndex index = args.length == 1
                ? RoadIndexes.open(Path.of(args[0]))
                : IndexVariant.valueOf(args[1]).build(GraphFolder.read(Path.of(args[0])));
        System.out.printf("opened in %.1f s%n", (System.nanoTime() - began) / 1e9);
        LookupBenchmark benchmark = new LookupBenchmark(index);
        long[] places =
                LongStream.generate(benchmark.walks::anywhere).limit(QUERIES).toArray();
        System.out.println("queries in random order");
        benchmark.near(places);
        benchmark.paths(places);
        Arrays.sort(places);
        System.out.println("queries in order of place");
        benchmark.near(places);
        benchmark.paths(places);
        benchmark.far();
        benchmark.bounds();
    }

    /** Each query's candidates are within 300 m of its rider. */
    private void near(long[] places) {
        long[] riders = new long[QUERIES * CANDIDATES];
        long[] others = new long[riders.length];
        for (int at = 0; at < riders.length; at += CANDIDATES) {
            Arrays.fill(riders, at, at + CANDIDATES, places[at / CANDIDATES]);
        }
        Arrays.setAll(others, i -> walks.near(riders[i], 30));
        time("near, one at a time", riders.length, 1, i -> out[0] = distances.between(riders[i], others[i]));
        long[] candidates = new long[CANDIDATES];
        time("near, one to 24", QUERIES, CANDIDATES, query -> {
            System.arraycopy(others, query * CANDIDATES, candidates, 0, CANDIDATES);
            distances.between(riders[query * CANDIDATES], candidates, CANDIDATES, out);
        });
        int batch = 20 * CANDIDATES;
        time(
                "near, 20 queries at once",
                riders.length / batch,
                batch,
                i -> distances.between(riders, i * batch, others, i * batch, batch, out));
    }

    /** Four candidates a query, which pass within 200 m of the rider halfway through the window. */
    private void paths(long[] places) {
        long[] riders = new long[QUERIES * TICKS];
        long[] others = new long[4 * riders.length];
        for (int query = 0; query < QUERIES; query++) {
            long[] rider = walks.from(places[query], TICKS);
            System.arraycopy(rider, 0, riders, query * TICKS, TICKS);
            for (int pair = 4 * query; pair < 4 * query + 4; pair++) {
                System.arraycopy(walks.through(walks.near(rider[TICKS / 2], 20)), 0, others, pair * TICKS, TICKS);
            }
        }
        time(
                "near, pairs of paths",
                4 * QUERIES,
                TICKS,
                pair -> distances.between(riders, pair / 4 * TICKS, others, pair * TICKS, TICKS, out));
    }

    private void far() {
        long[] points = LongStream.generate(walks::anywhere).limit(100_001).toArray();
        time(
                "far, random pairs",
                points.length / 2,
                1,
                i -> out[0] = distances.between(points[2 * i], points[2 * i + 1]));
        long[][] paths = new long[10_000][];
        Arrays.setAll(paths, i -> walks.from(points[i], TICKS));
        time(
                "far, pairs of paths",
                paths.length / 2,
                TICKS,
                i -> distances.between(paths[2 * i], 0, paths[2 * i + 1], 0, TICKS, out));
        long[][] crowds = new long[200][1000];
        for (long[] crowd : crowds) {
            long centre = walks.anywhere();
            Arrays.setAll(crowd, _ -> walks.near(centre, 150));
        }
        time(
                "far, one to a crowd of 1,000",
                crowds.length,
                1000,
                i -> distances.between(points[i], crowds[i], 1000, out));
    }

    private void bounds() {
        long[] points = LongStream.generate(walks::anywhere).limit(2_000_000).toArray();
        int[] sums = new int[Landmarks.LANDMARKS * 1000];
        time("plane, scattered points", points.length / 1000, 1000, batch -> {
            for (int i = 0; i < 1000; i++) {
                out[i] = index.plane().locate(points[batch * 1000 + i]);
            }
        });
        time("landmarks, scattered points", points.length / 1000, 1000, batch -> {
            System.arraycopy(points, batch * 1000, out, 0, 1000);
            index.landmarks().read(out, 1000, 0, sums);
        });
    }

    private static void time(String name, int steps, int lookupsPerStep, IntConsumer step) {
        double[] nanos = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            for (int i = 0; i < steps; i++) {
                step.accept(i);
            }
            nanos[round] = (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began)
                    / steps
                    / lookupsPerStep;
        }
        Arrays.sort(nanos);
        System.out.printf("%-30s %8.1f ns a lookup (best %.1f)%n", name, nanos[ROUNDS / 2], nanos[0]);
    }
}
