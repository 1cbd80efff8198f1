package io.tailwatch.faults.load;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.simulator.Scenario;
import io.tailwatch.simulator.Traffic;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A rush hour that keeps coming back in another place, so that paths change owner and regions are cut again. Beside it
 * are parked vehicles that tie, and vehicles that skip reports.
 */
final class ShiftingTraffic {
    /** Keeps the fleets' ids apart. */
    private static final int FLEET_SHIFT = 40;

    /** A twin drives exactly where its vehicle does, so that results all over the city have ties. */
    private static final int ONE_TWIN_IN = 16;

    private static final int FIRST_TWIN_FLEET = 4;
    private static final int TICKS_BEFORE_THE_RUSH = 85;
    private static final int TICKS_A_RUSH = 100;

    private final RoadGraph graph;
    private final Load.Size size;
    private final Traffic[] fleets = new Traffic[3];
    private final long seed;
    private long step;

    ShiftingTraffic(RoadGraph graph, Load.Size size, long seed) {
        this.graph = graph;
        this.size = size;
        this.seed = seed;
        fleets[0] = newRush();
        fleets[1] = new Traffic(graph, Scenario.PARKED_TIES, tenth(size.vehicles()), tenth(size.queries()), seed);
        fleets[2] = new Traffic(graph, Scenario.SPARSE_REPORTS, tenth(size.vehicles()), tenth(size.queries()), seed);
    }

    private static int tenth(int count) {
        return Math.max(2, count / 10);
    }

    private static int rest(int count) {
        return Math.max(1, count - 2 * tenth(count));
    }

    /** Ids do not depend on the seed, so with a new rush every vehicle jumps. */
    private Traffic newRush() {
        Traffic rush = new Traffic(graph, Scenario.RUSH_HOUR, rest(size.vehicles()), rest(size.queries()), seed + step);
        for (int tick = 0; tick < TICKS_BEFORE_THE_RUSH; tick++) {
            rush.next(tick);
        }
        return rush;
    }

    long[] riders() {
        return IntStream.range(0, fleets.length)
                .boxed()
                .flatMapToLong(fleet -> Arrays.stream(fleets[fleet].riders()).map(rider -> idOf(fleet, rider)))
                .toArray();
    }

    private static long idOf(int fleet, long vehicle) {
        return ((long) fleet << FLEET_SHIFT) + vehicle;
    }

    /** An id that no fleet uses. */
    static long spareVehicle(long number) {
        return idOf(3, number);
    }

    PositionBatch next(long tick) {
        if (++step % TICKS_A_RUSH == 0) {
            fleets[0] = newRush();
        }
        PositionBatch.Builder all = new PositionBatch.Builder(tick);
        for (int fleet = 0; fleet < fleets.length; fleet++) {
            PositionBatch part = fleets[fleet].next(tick);
            for (int i = 0; i < part.size(); i++) {
                all.add(idOf(fleet, part.vehicles()[i]), part.edgeIds()[i], part.offsetsDm()[i]);
                if (part.vehicles()[i] % ONE_TWIN_IN == 0) {
                    all.add(idOf(FIRST_TWIN_FLEET + fleet, part.vehicles()[i]), part.edgeIds()[i], part.offsetsDm()[i]);
                }
            }
        }
        return all.build();
    }
}
