package io.tailwatch.engine.forest;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.engine.Seats;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.model.PositionBatch;
import io.tailwatch.paths.VehiclePath;
import io.tailwatch.paths.Workers;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.city.CityGenerator;
import io.tailwatch.roads.distance.Distances;
import io.tailwatch.roads.distance.RoadIndex;
import io.tailwatch.roads.distance.RoadIndexes;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A search measures a node's centre only among many thousands of paths, so the bound itself is checked here. */
class PivotClustersTest {
    private static final int WINDOW = 30;

    /** So many are left out of the build, and offered to it later. */
    private static final int LATE = 200;

    /** Only a pivot cluster of several paths has a spare entry, so a sparser fleet has fewer for the late ones. */
    @ParameterizedTest
    @CsvSource({"1500, 3", "3000, 2"})
    void everyEntryReachesEveryPathUnderItAndNoPathIsLost(int vehicles, int adoptsOneIn) {
        RoadGraph graph = CityGenerator.generate(3000, 2);
        RoadIndex roads = RoadIndexes.build(graph);
        // Riders keep their ids.
        Traffic traffic = new Traffic(graph, Scenario.FLICKER, vehicles, vehicles, 2);
        Seats entries = new Seats(traffic.riders());
        int[] slots = IntStream.range(0, vehicles).toArray();
        PathStore paths = new PathStore(WINDOW);
        PivotClusters pivotClusters = new PivotClusters(roads, paths);
        IntArrayList strays = new IntArrayList();
        Distances distances = roads.newDistances();
        int adopted = 0;
        for (int tick = 0; tick < WINDOW + 12; tick++) {
            load(paths, tick, slots, pointsOf(traffic.next(tick), entries, graph));
            if (tick == WINDOW) {
                pivotClusters.clear(tick + 5);
                pivotClusters.add(Arrays.copyOf(slots, vehicles - LATE), Workers.INLINE);
                pivotClusters.measureUpTo(0.5, strays, Workers.INLINE);
            } else if (tick > WINDOW) {
                pivotClusters.advance(strays, Workers.INLINE);
                pivotClusters.measureUpTo(1, strays, Workers.INLINE);
                if (tick == WINDOW + 3) {
                    adopted = pivotClusters
                            .adopt(Arrays.copyOfRange(slots, vehicles - LATE, vehicles), Workers.INLINE)
                            .size();
                }
                assertThat(checkReaches(pivotClusters, paths, distances) + strays.size())
                        .isEqualTo(vehicles - LATE + adopted);
            }
        }
        assertThat(pivotClusters.tree.height()).isGreaterThan(2);
        assertThat(adopted).isGreaterThan(LATE / adoptsOneIn);
        assertThat(strays.size()).isBetween(1, vehicles / 10);
    }

    /** The added ones are measured over two ticks, while the old ones go on. */
    @Test
    void addedPivotClustersLeaveTheOldOnesAsTheyWereAndEveryEntryReachesThem() {
        int vehicles = 3000;
        RoadGraph graph = CityGenerator.generate(3000, 2);
        RoadIndex roads = RoadIndexes.build(graph);
        Traffic traffic = new Traffic(graph, Scenario.FLICKER, vehicles, vehicles, 2);
        Seats seats = new Seats(traffic.riders());
        int[] slots = IntStream.range(0, vehicles).toArray();
        PathStore paths = new PathStore(WINDOW);
        PivotClusters pivotClusters = new PivotClusters(roads, paths);
        IntArrayList strays = new IntArrayList();
        for (int tick = 0; tick < WINDOW + 12; tick++) {
            load(paths, tick, slots, pointsOf(traffic.next(tick), seats, graph));
            if (tick == WINDOW) {
                pivotClusters.clear(tick + 20);
                pivotClusters.add(Arrays.copyOf(slots, 1000), Workers.INLINE);
            } else if (tick > WINDOW) {
                pivotClusters.advance(strays, Workers.INLINE);
            }
            if (tick == WINDOW + 4) {
                List<Long> before = centresAndSlacks(pivotClusters);
                pivotClusters.add(Arrays.copyOfRange(slots, 1000, vehicles), Workers.INLINE);
                pivotClusters.measureUpTo(0.6, strays, Workers.INLINE);
                assertThat(pivotClusters.measureRest(() -> true, strays, Workers.INLINE))
                        .isFalse();
                assertThat(centresAndSlacks(pivotClusters)).containsAll(before);
            } else if (tick >= WINDOW) {
                assertThat(pivotClusters.measureRest(() -> false, strays, Workers.INLINE))
                        .isTrue();
                assertThat(checkReaches(pivotClusters, paths, roads.newDistances()) + strays.size())
                        .isEqualTo(tick < WINDOW + 4 ? 1000 : vehicles);
            }
        }
    }

    private static List<Long> centresAndSlacks(PivotClusters pivotClusters) {
        PivotClusters.Level level = pivotClusters.level(0);
        return IntStream.range(0, level.centres().length)
                .mapToObj(entry -> 31 * level.centres()[entry] + level.slacks()[entry])
                .toList();
    }

    private static long[] pointsOf(PositionBatch batch, Seats seats, RoadGraph graph) {
        long[] points = new long[batch.size()];
        for (int i = 0; i < points.length; i++) {
            points[seats.of(batch, i)] = graph.point(batch.edgeIds()[i], batch.offsetsDm()[i]);
        }
        return points;
    }

    private static void load(PathStore paths, int tick, int[] slots, long[] points) {
        paths.moveTo(tick, Workers.INLINE);
        for (int slot = 0; tick == 0 && slot < slots.length; slot++) {
            long[] parked = new long[WINDOW];
            Arrays.fill(parked, points[slot]);
            paths.add(new VehiclePath(slot, parked, 0));
        }
        paths.append(slots, points, tick == 0 ? 0 : slots.length);
        paths.endLoad();
    }

    /** Returns the number of members. */
    private static int checkReaches(PivotClusters pivotClusters, PathStore paths, Distances distances) {
        int members = 0;
        for (int pivotCluster = 0; pivotCluster < pivotClusters.tree.count(0); pivotCluster++) {
            for (int member = pivotClusters.firstMember(pivotCluster);
                    member < pivotClusters.endOfMembers(pivotCluster);
                    member++) {
                if (pivotClusters.members.of(member) == Slacks.GONE) {
                    continue;
                }
                members++;
                long[] path = paths.path(pivotClusters.members.slot(member)).points();
                for (int level = 0, entry = pivotCluster;
                        level <= pivotClusters.tree.height();
                        level++, entry /= BoxTree.FAN_OUT) {
                    long centre = pivotClusters.level(level).centres()[entry];
                    long[] terms = Arrays.stream(path)
                            .map(point -> distances.between(centre, point))
                            .toArray();
                    assertThat(Arrays.stream(terms).sum())
                            .isLessThanOrEqualTo(
                                    level == 0
                                            ? pivotClusters.members.of(member)
                                            : pivotClusters.level(level).reaches()[entry]);
                }
            }
        }
        return members;
    }
}
