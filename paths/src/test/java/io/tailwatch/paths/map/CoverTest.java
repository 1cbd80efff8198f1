package io.tailwatch.paths.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailwatch.model.wire.Json;
import io.tailwatch.paths.Samples;
import io.tailwatch.paths.Window;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Plane;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoverTest {
    private static final int[] SERVERS = IntStream.range(0, 12).map(i -> 9 * i).toArray();

    /** Distance is the least that the plane allows, and paths agree outside the key ticks, so the lower bound is tight. */
    @Test
    void reachesTheOwnerOfEveryPathWithinTheLimit() {
        for (int seed = 0; seed < 1500; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Window window = new Window(random.nextBoolean() ? 60 : random.nextInt(1, 30));
            Plane plane = new Samples.Grid(1 << random.nextInt(2, 31));
            PathKeys keys = new PathKeys(window, plane);
            long tick = random.nextInt(100);
            long epoch = random.nextBoolean() ? window.epochOf(tick) : window.newestKeyedEpoch(tick);
            long anchor = plane.locate(random.nextLong() & Long.MAX_VALUE);
            long[] rider = new long[window.size()];
            Arrays.setAll(rider, _ -> shift(plane, anchor, random.nextInt(9), random.nextInt(9)));
            List<Cut> places = new ArrayList<>();
            long[] scores = new long[30];
            for (int vehicle = 0; vehicle < scores.length; vehicle++) {
                int dx = random.nextInt() >> random.nextInt(8, 32);
                int dy = random.nextInt() >> random.nextInt(8, 32);
                long[] path = rider.clone();
                for (int i = 0; i < path.length; i++) {
                    long slotTick = tick - window.size() + 1 + i;
                    if (slotTick < epoch - window.lag() && slotTick >= epoch - window.lag() - window.keyTicks()) {
                        path[i] = shift(plane, rider[i], dx + random.nextInt(2), dy - random.nextInt(2));
                    }
                    scores[vehicle] += Math.max(
                            Math.abs(Plane.x(path[i]) - Plane.x(rider[i])),
                            Math.abs(Plane.y(path[i]) - Plane.y(rider[i])));
                }
                places.add(new Cut(keys.key(keys.centre(path, tick, epoch)), vehicle));
            }
            RegionMap map = Samples.mapAround(1, SERVERS, places, random);
            Cover cover = new Cover(window, plane, map);
            long centre = keys.centre(rider, tick, epoch);
            for (Cut place : places) {
                assertThat(cover.reached(centre, scores[(int) place.vehicle()]))
                        .as("seed %d", seed)
                        .contains(map.owner(place.key(), place.vehicle()));
            }
            assertThat(cover.reached(centre, Long.MAX_VALUE))
                    .isEqualTo(IntStream.of(map.owners()).distinct().sorted().toArray());
        }
    }

    @Test
    void reachesNoFurtherThanTheLowerBoundAllows() {
        Cover cover = new Cover(new Window(60), new Samples.Grid(1024), RegionMap.even(0, new int[] {0, 1, 2, 3}));
        long centre = Point.of(412, 100);
        assertThat(cover.reached(centre, 48 * 97)).containsExactly(0);
        assertThat(cover.reached(centre, 48 * 100)).containsExactly(0, 3);
    }

    @Test
    void theCurveVisitsNeighbouringCellsInTurn() {
        for (int corner : new int[] {0, 0x3A00, 0xFF00}) {
            TreeMap<Long, Integer> cells = new TreeMap<>();
            for (int cell = 0; cell < 1 << 16; cell++) {
                cells.put(Curve.key(corner + (cell >> 8), 0x5100 + (cell & 255)), cell);
            }
            assertThat(cells.lastKey() - cells.firstKey() + 1)
                    .isEqualTo(cells.size())
                    .isEqualTo(1 << 16);
            List<Integer> order = List.copyOf(cells.values());
            assertThat(IntStream.range(1, order.size())
                            .map(i -> Math.abs(order.get(i) - order.get(i - 1)))
                            .distinct())
                    .containsOnly(1, 256);
        }
    }

    @Test
    void mapsSurviveJsonAndBadOnesAreRefused() {
        RegionMap map = Samples.mapAround(
                7, SERVERS, List.of(new Cut(5, Long.MAX_VALUE), new Cut(99, 4)), new SplittableRandom(3));
        assertThat(Json.read(Json.write(map), RegionMap.class)).isEqualTo(map);
        assertThatThrownBy(() -> new RegionMap(1, SERVERS, new long[] {0, 0}, new long[2], new int[2]))
                .hasMessageContaining("bad range");
    }

    private static long shift(Plane plane, long place, long dx, long dy) {
        int last = plane.side() - 1;
        return Point.of(Math.clamp(Plane.x(place) + dx, 0, last), Math.clamp(Plane.y(place) + dy, 0, last));
    }
}
