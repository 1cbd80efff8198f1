package io.tailwatch.engine.partition;

import io.tailwatch.paths.Cut;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.paths.RegionView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntFunction;

/**
 * Makes a {@link CostProfile}. Locating every path would cost more than matching it, so slots are sampled at equal
 * steps of cumulative cost: the total is kept, and a path that costs more than a step is never missed.
 */
final class CostSampler {
    private static final int PIECES = 128;
    private static final int MIN_SAMPLES = 1024;
    private static final int PATHS_PER_SAMPLE = 64;

    private static final class Sum {
        double cost;
        double paths;
    }

    private record Sample(Cut place, double cost, double paths) {}

    private CostSampler() {}

    static CostProfile profile(
            float[] costs, IntFunction<Cut> placeOfSlot, RegionView held, List<Cut> bounds, long measuredNanos) {
        List<Sample> samples = sample(costs, placeOfSlot);
        double pieceCost = samples.stream().mapToDouble(Sample::cost).sum() / PIECES;
        RegionMap map = held.map();
        TreeMap<Cut, Sum> pieces = new TreeMap<>();
        Sum piece = new Sum();
        int range = -1;
        long previousKey = -1;
        for (Sample sample : samples) {
            Cut place = sample.place;
            int rangeNow = map.rangeOf(place.key(), place.vehicle());
            // A piece is counted as if it were all at its start, so none may cross into another range.
            if (rangeNow != range || piece.cost + sample.cost / 2 > pieceCost) {
                range = rangeNow;
                piece = new Sum();
                boolean splitsKey = place.key() == previousKey
                        || place.key() == map.start(range).key();
                pieces.put(splitsKey ? place : new Cut(place.key(), 0), piece);
            }
            piece.cost += sample.cost;
            piece.paths += sample.paths;
            previousKey = place.key();
        }

        return new CostProfile(
                held.tick(),
                bounds,
                pieces.keySet().stream().mapToLong(Cut::key).toArray(),
                pieces.keySet().stream().mapToLong(Cut::vehicle).toArray(),
                pieces.values().stream().mapToLong(sum -> Math.round(sum.cost)).toArray(),
                pieces.values().stream()
                        .mapToInt(sum -> (int) Math.round(sum.paths))
                        .toArray(),
                measuredNanos);
    }

    private static List<Sample> sample(float[] costs, IntFunction<Cut> placeOfSlot) {
        double total = 0;
        for (float cost : costs) {
            total += cost;
        }
        double step = total / Math.max(MIN_SAMPLES, costs.length / PATHS_PER_SAMPLE);
        List<Sample> samples = new ArrayList<>();
        double owed = step / 2;
        for (int slot = 0; total > 0 && slot < costs.length; slot++) {
            if (costs[slot] >= step) {
                samples.add(new Sample(placeOfSlot.apply(slot), costs[slot], 1));
            } else if ((owed += costs[slot]) >= step) {
                owed -= step;
                samples.add(new Sample(placeOfSlot.apply(slot), step, step / costs[slot]));
            }
        }
        samples.sort(Comparator.comparing(Sample::place));
        return samples;
    }
}
