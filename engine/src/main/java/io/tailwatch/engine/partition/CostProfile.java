package io.tailwatch.engine.partition;

import io.tailwatch.engine.Engine;
import io.tailwatch.paths.Cut;
import io.tailwatch.paths.PathKeys;
import io.tailwatch.paths.RegionView;
import io.tailwatch.paths.VehiclePath;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Where along the curve one region's predicted cost will lie when the next map starts, in about a hundred pieces. Piece
 * i starts at the {@link Cut} {@code (keys[i], vehicles[i])}. Paths that are about to leave the region lie outside it.
 *
 * @param bounds the region's ranges, each as its start and its end; none if it has no paths
 * @param costs each piece's predicted CPU nanoseconds a tick
 * @param paths about how many paths each piece has
 * @param measuredNanos the region's recent time a tick, comparable between servers; 0 if it is not to be used
 */
public record CostProfile(
        long tick, List<Cut> bounds, long[] keys, long[] vehicles, long[] costs, int[] paths, long measuredNanos) {
    /**
     * Profiles a region while nothing is changing it. Only a sample of its paths is located.
     *
     * @param byCount gives every path the same cost and ignores the measurement, so regions get equal counts
     */
    public static CostProfile sample(
            Engine engine, PathKeys keys, RegionView held, long measuredCpuNanosPerTick, boolean byCount) {
        return sample(engine, engine.predictedCosts(), keys, held, measuredCpuNanosPerTick, byCount);
    }

    /** The same with given costs by slot, which it may overwrite. */
    public static CostProfile sample(
            Engine engine,
            float[] costs,
            PathKeys keys,
            RegionView held,
            long measuredCpuNanosPerTick,
            boolean byCount) {
        for (int slot = 0; byCount && slot < costs.length; slot++) {
            costs[slot] = costs[slot] > 0 ? 1 : 0;
        }
        List<Cut> bounds = IntStream.range(0, costs.length)
                .filter(slot -> costs[slot] > 0)
                .limit(1)
                .mapToObj(slot -> place(engine.path(slot), keys, held.tick(), held.epoch()))
                .flatMap(any -> held.map().boundsOf(held.map().owner(any.key(), any.vehicle())).stream())
                .toList();
        long epoch = Cadence.epochOfNextMap(keys.window(), held);
        return CostSampler.profile(
                costs,
                slot -> place(engine.path(slot), keys, held.tick(), epoch),
                held,
                bounds,
                byCount ? 0 : measuredCpuNanosPerTick);
    }

    /** The whole region's predicted cost. */
    public long predictedNanos() {
        return LongStream.of(costs).sum();
    }

    private static Cut place(VehiclePath path, PathKeys keys, long tick, long epoch) {
        return new Cut(keys.key(keys.expectedCentre(path.points(), tick, epoch)), path.vehicle());
    }
}
