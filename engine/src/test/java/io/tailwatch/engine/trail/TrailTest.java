package io.tailwatch.engine.trail;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.ScratchRoom;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.testkit.OddGraphs;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrailTest {
    private static final int[] WINDOWS = {1, 17, 60, 65, 200};

    /** Most of its junctions are too far apart for the near table. */
    private static final RoadIndex CITY = RoadIndexes.build(CityGenerator.generate(4000, 1));

    static IntStream seeds() {
        return IntStream.range(0, 60);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void termsAndLagsEqualThoseFromEveryPlaceWithAndWithoutVectors(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RoadIndex roads = seed % 3 == 0 ? RoadIndexes.build(OddGraphs.random(seed, 60)) : CITY;
        Distances distances = roads.newDistances();
        int window = WINDOWS[seed % WINDOWS.length];
        Trail trail = new Trail(roads, window, seed % 2 == 0);
        for (int ride = 0; ride < 4; ride++) {
            long[] places = walk(roads.graph(), Point.of(0, 0), 2 * window, ride == 0 ? 1 : 50, random);
            int slot = random.nextBoolean() ? 0 : random.nextInt(window);
            trail.follow(places, slot);
            while (slot < window) {
                int stretch = trail.turnTo(slot);
                for (int path = 0; path < 12; path++) {
                    long start = places[random.nextInt(places.length)];
                    long[] points = walk(roads.graph(), start, stretch, path % 2 == 0 ? 1 : 50, random);
                    check(trail, places, slot, points, distances, random.nextBoolean() ? 60_000 : 3_600_000);
                }
                long point = walk(roads.graph(), places[places.length - 1], 9, 20, random)[8];
                slot += stretch;
                long[] ways = ways(point, places, window - 1, distances);
                long term = Arrays.stream(ways).min().orElseThrow();
                if (term < Gates.SHUT) {
                    assertThat(IntStream.rangeClosed(0, window)
                                    .filter(lag -> ways[lag] == term)
                                    .findFirst())
                            .hasValue(trail.lagOf(point, (int) term));
                }
            }
        }
    }

    private static void check(Trail trail, long[] places, int slot, long[] points, Distances distances, int mostDm) {
        long[] terms = new long[points.length];
        Arrays.setAll(
                terms,
                i -> Arrays.stream(ways(points[i], places, slot + i, distances))
                        .min()
                        .orElseThrow());
        if (trail.read(points, 0, 0, mostDm)) {
            assertThat(IntStream.range(0, points.length)
                            .mapToLong(i -> trail.term(i, points[i], mostDm))
                            .toArray())
                    .isEqualTo(Arrays.stream(terms)
                            .map(term -> Math.min(term, mostDm + 1L))
                            .toArray());
        } else {
            assertThat(Arrays.stream(terms).sum()).isGreaterThan(mostDm);
        }
    }

    /** To each of the slot's places, the latest first. */
    private static long[] ways(long point, long[] places, int slot, Distances distances) {
        int window = places.length / 2;
        long[] ways = new long[window + 1];
        Arrays.setAll(ways, lag -> distances.between(point, places[slot + window - lag]));
        return ways;
    }

    /** It stands, moves on its edge, turns into a neighbouring one, and in one tick of so many jumps. */
    private static long[] walk(RoadGraph graph, long start, int ticks, int ticksAJump, SplittableRandom random) {
        long[] points = new long[ticks];
        long point = start;
        for (int tick = 0; tick < ticks; tick++) {
            int edge = Point.edge(point);
            if (random.nextInt(ticksAJump) == 0) {
                edge = random.nextInt(graph.edgeCount());
            } else if (random.nextInt(10) == 0) {
                int node = random.nextBoolean() ? graph.from(edge) : graph.to(edge);
                edge = graph.arcEdge(random.nextInt(graph.firstArc(node), graph.firstArc(node + 1)));
            }
            point = random.nextInt(4) == 0 ? point : Point.of(edge, (int) random.nextLong(graph.lengthDm(edge) + 1L));
            points[tick] = point;
        }
        return points;
    }

    @Test
    void outlinesComeOutOfTheBudgetOnlyWhileTrailsAreSearched() {
        PathStore paths = new PathStore(12);
        MemoryBudget budget = new MemoryBudget(0);
        Trails trails = new Trails(CITY, paths, budget, new ScratchRoom(0));
        paths.moveTo(0, Workers.INLINE);
        for (int vehicle = 0; vehicle < 100; vehicle++) {
            var _ = paths.add(new VehiclePath(vehicle, new long[12], 0));
        }
        trails.loaded(paths.endLoad(), Workers.INLINE);
        assertThat(budget.used()).isZero();

        var _ = trails.index();
        assertThat(budget.used()).isEqualTo(100L * Trails.MOST_BYTES_PER_PATH);

        for (int tick = 1; tick < 70; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            trails.loaded(paths.endLoad(), Workers.INLINE);
        }
        assertThat(budget.used()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 60, 3600})
    void aContextComesOutOfTheBudget(int window) {
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        PathStore paths = new PathStore(window);
        // The first loads the classes.
        var _ = new Trails(CITY, paths, new MemoryBudget(0), new ScratchRoom(0)).ownContext();
        MemoryBudget budget = new MemoryBudget(0);
        Trails trails = new Trails(CITY, paths, budget, new ScratchRoom(0));

        long before = threads.getCurrentThreadAllocatedBytes();
        var _ = trails.ownContext();
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(budget.used()).isBetween(allocated, 2 * allocated);
    }
}
