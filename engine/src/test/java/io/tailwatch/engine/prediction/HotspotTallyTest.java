package io.tailwatch.engine.prediction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.MemoryBudget;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.GraphBuilder;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.testkit.OddGraphs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds a tally's lower bounds to the scores that reading every term gives, while members come and go and the rider misses ticks. */
class HotspotTallyTest {
    private static final int PATHS = 40;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7, 22, 60, 61})
    void noLowerBoundPassesTheScoreOnOddGraphs(int window) {
        RoadGraph graph = OddGraphs.random(window, 60);
        SplittableRandom random = new SplittableRandom(window);
        check(graph, window, false, () -> {
            int edge = random.nextInt(graph.edgeCount());
            return Point.of(edge, (int) random.nextLong(graph.lengthDm(edge) + 1L));
        });
    }

    /** The spot lies on both sides of a node, and of the end of a stretch. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 60})
    void lowerBoundsAreScoresOnASpot(int window) {
        int lengthDm = HotspotRoads.LONGEST + 500;
        GraphBuilder road = new GraphBuilder();
        int middle = road.addNode(1, 0, 0.01);
        road.addEdge(0, road.addNode(0, 0, 0), middle, lengthDm);
        road.addEdge(1, road.addNode(2, 0, 0.02), middle, lengthDm);
        SplittableRandom random = new SplittableRandom(window);
        check(
                road.build(),
                window,
                true,
                () -> Point.of(
                        random.nextInt(2),
                        random.nextBoolean()
                                ? lengthDm - random.nextInt(400)
                                : HotspotRoads.LONGEST + random.nextInt(-1, 3)));
    }

    /** Each of its ways round is the shortest between some two points. */
    @Test
    void lowerBoundsAreScoresOnAnEdgeWithAShortcut() {
        GraphBuilder road = new GraphBuilder();
        int west = road.addNode(0, 0, 0);
        int east = road.addNode(1, 0, 0.0001);
        road.addEdge(0, west, east, 1000);
        road.addEdge(1, west, east, 150);
        SplittableRandom random = new SplittableRandom(1);
        check(road.build(), 9, true, () -> Point.of(0, random.nextInt(1001)));
    }

    @Test
    void lowerBoundsAreScoresForARiderThatIsFarAway() {
        RoadGraph town = CityGenerator.generate(1000, 1);
        SplittableRandom random = new SplittableRandom(1);
        check(town, 12, true, (slot, _) -> pointOn(town, slot == 0 ? random.nextInt(town.edgeCount()) : 0, random));
    }

    /** All scatter for a few ticks in every twenty, and one point in ten is anywhere. */
    @ParameterizedTest
    @ValueSource(ints = {7, 30})
    void noLowerBoundPassesTheScoreAsMembersMeetAndPart(int window) {
        RoadGraph town = CityGenerator.generate(1000, 1);
        SplittableRandom random = new SplittableRandom(window);
        check(town, window, false, (_, tick) -> {
            boolean astray = Math.floorMod(tick, 20) < 3 || random.nextInt(10) == 0;
            return pointOn(town, random.nextInt(astray ? town.edgeCount() : 4), random);
        });
    }

    /** The members have an edge each, and then meet on a spot for which full roads have no room. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHotspotStartsAfreshForANewSpotOnlyIfItsRoadsAreFull(boolean full) {
        int window = 5;
        int meetingTick = 3;
        int members = full ? HotspotRoads.MOST_STRETCHES + 100 : HotspotRoads.MOST_STRETCHES / 2;
        RoadGraph town = CityGenerator.generate(1500, 1);
        SplittableRandom random = new SplittableRandom(1);
        Points points = (slot, tick) ->
                pointOn(town, tick < meetingTick ? slot : town.edgeCount() - 1 - random.nextInt(4), random);
        RoadIndex roads = RoadIndexes.build(town);
        Distances distances = roads.newDistances();
        PathStore paths = new PathStore(window);
        MemoryBudget budget = new MemoryBudget(Long.MAX_VALUE);
        Indexes indexes = new Indexes(roads, Horizon.of(window), paths, budget);
        HotspotTerms hotspotTerms = new HotspotTerms(indexes, distances);
        Rider rider = new Rider(paths);
        int[] slots = IntStream.rangeClosed(1, members).toArray();
        HotspotTally tally = null;
        IntArrayList cleared = new IntArrayList();
        for (int tick = 0; tick < 50; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            append(paths, tick, points);
            while (paths.pathCount() <= members) {
                add(paths, paths.pathCount(), tick, points);
            }
            indexes.update(paths.endLoad(), Workers.INLINE);
            rider.follow(0, Rider.NO_POINTS, tick);
            if (tally != null && !tally.catchUp(hotspotTerms)) {
                cleared.add(tick);
                assertThat(indexes.hotspot.isEmpty()).isTrue();
                assertThat(indexes.hotspot.memberAt(1)).isEqualTo(Hotspot.NONE);
                tally = null;
            }
            if (tally == null) {
                tally = new HotspotTally(indexes, rider);
            }
            indexes.hotspot.enlist(IntArrayList.wrap(slots), true);
            tally.cover(hotspotTerms, new DeferredCandidates());

            assertThat(indexes.hotspot.roads().isFull()).isEqualTo(full && cleared.isEmpty());
            compare(tally, slots, paths, distances, !cleared.isEmpty());
        }
        assertThat(cleared.toIntArray()).isEqualTo(full ? new int[] {17} : new int[0]);
    }

    private static long pointOn(RoadGraph graph, int edge, SplittableRandom random) {
        return Point.of(edge, random.nextInt(Math.min(graph.lengthDm(edge), HotspotRoads.LONGEST) + 1));
    }

    private interface Points {
        long of(int slot, int tick);
    }

    private static void check(RoadGraph graph, int window, boolean exact, LongSupplier points) {
        check(graph, window, exact, (_, _) -> points.getAsLong());
    }

    /** The rider has slot 0, and is no member. */
    private static void check(RoadGraph graph, int window, boolean exact, Points points) {
        RoadIndex roads = RoadIndexes.build(graph);
        Distances distances = roads.newDistances();
        PathStore paths = new PathStore(window);
        MemoryBudget budget = new MemoryBudget(Long.MAX_VALUE);
        Indexes indexes = new Indexes(roads, Horizon.of(window), paths, budget);
        HotspotTerms hotspotTerms = new HotspotTerms(indexes, distances);
        Rider rider = new Rider(paths);
        SplittableRandom random = new SplittableRandom(window);
        HotspotTally tally = null;
        int continued = 0;
        int renumbered = 0;
        long generation = 0;
        int lastTick = 2 * window + 60;
        for (int tick = 0, vehicles = 0; tick <= lastTick + Hotspot.LEFT_TICKS + 1; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            int leaver = 1 + random.nextInt(PATHS);
            if (paths.holds(leaver)) {
                paths.remove(leaver);
            }
            append(paths, tick, points);
            while (paths.pathCount() < PATHS) {
                add(paths, vehicles++, tick, points);
            }
            indexes.update(paths.endLoad(), Workers.INLINE);
            if (tick > lastTick || random.nextInt(3) == 0 || tick % 20 > 16) {
                continue;
            }
            rider.follow(0, Rider.NO_POINTS, tick);
            if (tally != null && tally.catchUp(hotspotTerms)) {
                continued++;
                renumbered += indexes.hotspot.generation() == generation ? 0 : 1;
            } else {
                tally = new HotspotTally(indexes, rider);
            }
            generation = indexes.hotspot.generation();
            int[] slots = Arrays.stream(held(paths)).skip(1).toArray();
            indexes.hotspot.enlist(IntArrayList.wrap(slots), true);
            tally.cover(hotspotTerms, new DeferredCandidates());
            compare(tally, slots, paths, distances, exact);
            assertThat(budget.used()).isPositive();
        }
        assertThat(continued).isGreaterThan(10);
        assertThat(renumbered).as("times that it outlived its members' numbers").isPositive();
        assertThat(budget.used()).as("held by an idle hotspot").isZero();
    }

    private static void append(PathStore paths, int tick, Points points) {
        int[] stayers = held(paths);
        paths.append(
                stayers,
                Arrays.stream(stayers).mapToLong(slot -> points.of(slot, tick)).toArray(),
                stayers.length);
    }

    private static void add(PathStore paths, int vehicle, int tick, Points points) {
        long[] path = new long[paths.window()];
        Arrays.setAll(path, i -> points.of(vehicle, tick + 1 - path.length + i));
        paths.add(new VehiclePath(vehicle, path, 0));
    }

    private static void compare(HotspotTally tally, int[] slots, PathStore paths, Distances distances, boolean exact) {
        long[] keys = new long[tally.size()];
        keys = Arrays.copyOf(keys, tally.list(Long.MAX_VALUE, keys));
        assertThat(Arrays.stream(keys).mapToInt(SlotKeys::slot).sorted().toArray())
                .isEqualTo(slots);
        long[] terms = new long[paths.window()];
        for (long key : keys) {
            distances.between(
                    paths.path(0).points(), 0, paths.path(SlotKeys.slot(key)).points(), 0, terms.length, terms);
            long score = Arrays.stream(terms).sum();
            assertThat(SlotKeys.lowerBound(key)).isBetween(exact ? score : 0, score);
        }
    }

    private static int[] held(PathStore paths) {
        return IntStream.range(0, paths.slotCount()).filter(paths::holds).toArray();
    }
}
