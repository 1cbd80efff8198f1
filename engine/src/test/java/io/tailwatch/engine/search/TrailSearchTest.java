package io.tailwatch.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.engine.prediction.Predictor;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.testkit.OddGraphs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The trail search equals one that prunes nothing, however it is driven. Vehicles copy the riders' trails, so scores tie often. */
class TrailSearchTest {
    private static final int[] WINDOWS = {1, 2, 3, 5, 8, 13, 20, 33};
    private static final int[] KS = {1, 3, 10, 100};
    private static final int VEHICLES = 70;

    private record Match(long scoreDm, long vehicle, int silentTicks, int lagTicks) {}

    static IntStream seeds() {
        return IntStream.rangeClosed(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void equalsNoPruning(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        RoadGraph graph = seed % 3 == 0 ? OddGraphs.random(seed, 80) : CityGenerator.generate(1500, seed);
        RoadIndex roads = RoadIndexes.build(graph);
        // The longest is read in two stretches.
        int window = seed == 40 ? 66 : WINDOWS[seed % WINDOWS.length];
        // Some have room for only a few of their watches.
        TwoRegions regions =
                new TwoRegions(roads, window, Predictor.FARTHEST_DM, seed % 5 == 4 ? 3000 : Long.MAX_VALUE);
        long[][] trails = new long[KS.length][2 * window];
        Watch[][] watches = new Watch[KS.length][2];
        for (int rider = 0; rider < KS.length; rider++) {
            Arrays.fill(trails[rider], anyPoint(graph, random));
            for (int region = 0; region < 2; region++) {
                watches[rider][region] = regions.engine(region).watchTrail(KS[rider], new long[] {rider});
            }
        }
        int listed = 0;
        for (long tick = 0; tick < 4L * window + 30; tick++) {
            for (int rider = 0; rider < KS.length; rider++) {
                move(trails[rider], rider % 2 == 0 ? 40 : 4, graph, random);
            }
            regions.advance(traffic(tick, trails, graph, random), _ -> random.nextInt(4) == 0);
            do {
                for (int rider = 0; rider < KS.length; rider++) {
                    if (random.nextInt(5) > 0) {
                        listed += check(regions, roads.newDistances(), watches[rider], rider, trails[rider], random);
                    }
                }
                regions.migrate(_ -> random.nextInt(20) == 0);
                regions.engine(random.nextInt(2)).plan(Workers.INLINE, () -> random.nextInt(6) == 0);
            } while (random.nextInt(5) == 0);
        }
        assertThat(listed).isPositive();
    }

    /** No outline rules out any of its paths, so a search reads every window. */
    private static final class JumpingFleet {
        static final int WINDOW = 20;

        final SplittableRandom random = new SplittableRandom(1);
        final RoadGraph graph = CityGenerator.generate(100, 1);
        final TwoRegions regions =
                new TwoRegions(RoadIndexes.build(graph), WINDOW, Predictor.FARTHEST_DM, Long.MAX_VALUE);
        final long[] trail;
        final int vehicles;
        long tick;

        JumpingFleet(int vehicles) {
            this.vehicles = vehicles;
            while (tick < WINDOW) {
                advance();
            }
            trail = IntStream.range(0, 2 * WINDOW)
                    .mapToLong(_ -> anyPoint(graph, random))
                    .toArray();
        }

        void advance() {
            PositionBatch.Builder jumping = new PositionBatch.Builder(tick++);
            for (int vehicle = 0; vehicle < vehicles; vehicle++) {
                jumping.add(vehicle, graph.edgeId(random.nextInt(graph.edgeCount())), 0);
            }
            regions.advance(jumping.build(), _ -> false);
        }

        void advanceWithRider() {
            advance();
            System.arraycopy(trail, 1, trail, 0, trail.length - 1);
            trail[trail.length - 1] = anyPoint(graph, random);
        }

        Watch watch() {
            return regions.engine(0).watchTrail(10, new long[] {0});
        }
    }

    @Test
    void aSearchThatNeedsTheTimeOfTwoTicksFinishesWithinTen() {
        assertFinishes(new JumpingFleet(5000), 2, 10);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/results/long-search-never-finishes.md", withExceptions = AssertionError.class)
    void oneThatNeedsLongerThanAKeyServesFinishesToo() {
        assertFinishes(new JumpingFleet(40_000), 20, 40);
    }

    private static void assertFinishes(JumpingFleet fleet, int neededTicks, int withinTicks) {
        AtomicInteger batches = new AtomicInteger();
        fleet.watch().searchUnless(() -> batches.incrementAndGet() < 0, fleet.trail.clone(), Watch.NO_LIMIT);
        Watch watch = fleet.watch();
        Matches found = null;
        for (int tick = 0; tick < withinTicks && found == null; tick++) {
            fleet.advanceWithRider();
            AtomicInteger left = new AtomicInteger(batches.get() / neededTicks);
            found = watch.searchUnless(() -> left.decrementAndGet() < 0, fleet.trail.clone(), Watch.NO_LIMIT);
        }
        assertThat(found).isNotNull();
        assertThat(found).usingRecursiveComparison().isEqualTo(fleet.watch().search(fleet.trail, Watch.NO_LIMIT));
    }

    @Test
    void aLongSearchStopsWhenToldAndTheNextIsExact() {
        JumpingFleet fleet = new JumpingFleet(5000);
        long[] trail = fleet.trail;
        Watch stopped = fleet.watch();

        assertThat(stopped.searchUnless(() -> true, trail, Watch.NO_LIMIT)).isNull();
        assertThat(stopped.extraNanos()).isPositive();
        Matches whole = fleet.watch().search(trail, Watch.NO_LIMIT);
        assertThat(whole.size()).isPositive();
        assertThat(stopped.searchUnless(() -> false, trail, Watch.NO_LIMIT))
                .usingRecursiveComparison()
                .isEqualTo(whole);
    }

    private static int check(
            TwoRegions regions,
            Distances distances,
            Watch[] watches,
            int rider,
            long[] trail,
            SplittableRandom random) {
        List<Match> all = IntStream.range(0, VEHICLES)
                .filter(vehicle -> vehicle != rider && regions.owner(vehicle) >= 0)
                .mapToObj(vehicle -> regions.engine(regions.owner(vehicle))
                        .path(regions.engine(regions.owner(vehicle)).slotOf(vehicle)))
                .map(path -> score(path, trail, distances))
                .filter(match -> match.scoreDm <= 500L * trail.length)
                .sorted(Comparator.comparingLong(Match::scoreDm).thenComparingLong(Match::vehicle))
                .toList();
        long limitDm = all.isEmpty() || random.nextBoolean()
                ? Watch.NO_LIMIT
                : Math.max(0, all.get(random.nextInt(all.size())).scoreDm - random.nextInt(2));
        Matches found = watches[0].search(trail, limitDm).merge(watches[1].search(trail, limitDm), KS[rider]);
        List<Match> matches = new ArrayList<>();
        for (int i = 0; i < found.size(); i++) {
            matches.add(
                    new Match(found.scoresDm()[i], found.vehicles()[i], found.silentTicks()[i], found.lagTicks()[i]));
        }
        assertThat(matches)
                .isEqualTo(all.stream()
                        .filter(match -> match.scoreDm <= limitDm)
                        .limit(KS[rider])
                        .toList());
        return matches.size();
    }

    private static Match score(VehiclePath path, long[] trail, Distances distances) {
        int window = path.points().length;
        long score = 0;
        int lag = 0;
        for (int slot = 0; slot < window; slot++) {
            long term = Long.MAX_VALUE;
            for (int age = 0; age <= window; age++) {
                long distance = distances.between(path.points()[slot], trail[slot + window - age]);
                lag = distance < term ? age : lag;
                term = Math.min(term, distance);
            }
            score += term;
        }
        return new Match(score, path.vehicle(), path.silentTicks(), lag);
    }

    /** It jumps in one tick of so many, and now and then starts a new trip. */
    private static void move(long[] trail, int ticksAJump, RoadGraph graph, SplittableRandom random) {
        long last = trail[trail.length - 1];
        System.arraycopy(trail, 1, trail, 0, trail.length - 1);
        trail[trail.length - 1] = random.nextInt(ticksAJump) == 0 ? anyPoint(graph, random) : near(last, graph, random);
        if (random.nextInt(60) == 0) {
            Arrays.fill(trail, trail[trail.length - 1]);
        }
    }

    /** Each keeps to some lag behind one rider, exactly or loosely, and some stray or fall silent. */
    private static PositionBatch traffic(long tick, long[][] trails, RoadGraph graph, SplittableRandom random) {
        int window = trails[0].length / 2;
        int[] reporting = IntStream.range(0, VEHICLES)
                .filter(vehicle -> vehicle % 7 != 0 || (tick + vehicle) % (window + 6) < 4)
                .toArray();
        long[] points = Arrays.stream(reporting)
                .mapToLong(vehicle -> {
                    long[] trail = trails[vehicle % trails.length];
                    long place = trail[trail.length - 1 - vehicle / 3 % trail.length];
                    return vehicle % 5 == 0 && random.nextInt(2 * window) == 0
                            ? anyPoint(graph, random)
                            : vehicle % 3 == 0 ? place : near(place, graph, random);
                })
                .toArray();
        return new PositionBatch(
                tick,
                Arrays.stream(reporting).asLongStream().toArray(),
                Arrays.stream(points)
                        .mapToInt(point -> graph.edgeId(Point.edge(point)))
                        .toArray(),
                Arrays.stream(points).mapToInt(Point::offset).toArray());
    }

    /** On its edge, or on one whose number is close, which in a generated city is seldom far. */
    private static long near(long point, RoadGraph graph, SplittableRandom random) {
        int edge = Math.clamp(
                Point.edge(point) + (random.nextInt(4) == 0 ? random.nextLong(-2, 3) : 0), 0, graph.edgeCount() - 1);
        return Point.of(edge, Math.clamp(Point.offset(point) + random.nextLong(-200, 201), 0, graph.lengthDm(edge)));
    }

    private static long anyPoint(RoadGraph graph, SplittableRandom random) {
        int edge = random.nextInt(graph.edgeCount());
        return Point.of(edge, (int) random.nextLong(graph.lengthDm(edge) + 1L));
    }
}
