package io.tailwatch.engine.forest;

import static io.tailwatch.engine.forest.BoxTree.FAN_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.store.PathStore;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.city.CountryRoads;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A floor that is a little too high seldom changes an answer, so each is held to the gaps that it stands for. */
class LoosePathsTest {
    private static final RoadIndex ROADS =
            RoadIndexes.build(CountryRoads.around(CityGenerator.generate(6000, 9), 3, 4));
    private static final int VEHICLES = 700;

    /** The places are up to so many, a vehicle leaps in one tick in so many, and only the first so many edges have places. */
    @ParameterizedTest
    @CsvSource({
        "60, 2, 40, 6",
        "60, 3, 4, 9000",
        "60, 20, 1, 9000",
        "7, 6, 2, 9000",
        "130, 5, 30, 5",
        "64, 4, 400, 600",
        "1, 2, 1, 900"
    })
    void noEntrysFloorIsAboveAnyPathUnderIt(int window, int places, int ticksPerLeap, int edges) {
        SplittableRandom random = new SplittableRandom(window + places);
        int[] masts = random.ints(edges, 0, ROADS.graph().edgeCount()).toArray();
        int[] slots = IntStream.range(0, VEHICLES).toArray();
        long[] points = new long[VEHICLES];
        PathStore paths = new PathStore(window);
        LoosePaths loose = new LoosePaths(ROADS.landmarks(), paths);
        for (int tick = 0; tick < window + 70; tick++) {
            paths.moveTo(tick, Workers.INLINE);
            for (int slot = 0; slot < VEHICLES; slot++) {
                boolean leaps = tick == 0 || random.nextInt(ticksPerLeap) == 0;
                int edge = leaps ? masts[(slot + random.nextInt(1 + slot % places)) % edges] : Point.edge(points[slot]);
                points[slot] =
                        Point.of(edge, slot % 2 * random.nextInt(ROADS.graph().lengthDm(edge) + 1));
            }
            for (int slot = 0; tick == 0 && slot < VEHICLES; slot++) {
                long[] parked = new long[window];
                Arrays.fill(parked, points[slot]);
                paths.add(new VehiclePath(slot, parked, 0));
            }
            paths.append(slots, points, tick == 0 ? 0 : VEHICLES);
            paths.endLoad();
            if (tick >= window) {
                loose.advance(50, Workers.INLINE);
                loose.add(new IntArrayList(slots, 0, tick == window ? VEHICLES : 0), Workers.INLINE);
                check(loose, paths, window, random.nextInt(VEHICLES));
            }
        }
    }

    private static void check(LoosePaths loose, PathStore paths, int window, int riderSlot) {
        Stays rider = new Stays(ROADS.landmarks(), window);
        paths.copy(riderSlot, 0, window, rider.readings.points, 0);
        rider.draw(paths.tick());
        RiderParts parts = new RiderParts(window, rider.readings.shift);
        parts.takeAll(rider);
        Guards places = new Guards();
        places.aimAtNext(rider, 1, 0, 0);
        for (int place = 1; place < places.count; place++) {
            places.offsets[place] = (place - 2) * 50_000L;
        }
        RiderParts next = new RiderParts(window, rider.readings.shift);
        next.takeShared(rider, paths.tick(), 0, places, 0);
        CoarseReadings readings = new CoarseReadings(ROADS.landmarks(), window);
        int[] floors = new int[2 * FAN_OUT];
        BoxTree tree = loose.tree;
        assertThat(tree.count(0)).isEqualTo(VEHICLES);
        for (int row = 0; row < VEHICLES; row++) {
            paths.copy(tree.item(row), 0, window, readings.points, 0);
            readings.read(window);
            int gaps = IntStream.range(0, window)
                    .map(tick -> CoarseReadings.gap(readings.values, tick, rider.readings.values, tick))
                    .sum();
            // The key for the next tick, if the path repeats its newest point.
            double key = gaps
                    - CoarseReadings.gap(readings.values, 0, rider.readings.values, 0)
                    + IntStream.range(0, places.count)
                            .mapToDouble(place -> CoarseReadings.gap(
                                            readings.values, window - 1, rider.readings.values, places.ticks[place])
                                    - Math.scalb((double) places.offsets[place], -readings.shift))
                            .min()
                            .orElseThrow();
            for (int level = 1, entry = row; level <= tree.height(); level++, entry /= FAN_OUT) {
                tree.sift(level, entry / FAN_OUT, parts, 0, floors);
                assertThat(floors[entry % FAN_OUT] - rider.slack).isLessThanOrEqualTo(gaps);
                tree.sift(level, entry / FAN_OUT, next, 0, floors);
                assertThat((double) floors[entry % FAN_OUT] - next.slack).isLessThanOrEqualTo(key);
            }
        }
    }
}
