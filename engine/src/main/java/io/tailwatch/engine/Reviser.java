package io.tailwatch.engine;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Keeps a {@link Forecast} true when the tick that it was searched in is loaded again. Keys and tails end before that
 * tick, so only the newest term of a pair can be wrong, and it is corrected in place.
 */
final class Reviser {
    /** Below any score. */
    static final long EVERYTHING = -1;

    private final PathStore paths;
    private final PathIndex index;
    private final TermReader reader;
    private final Forecaster forecaster;
    private int[] wrong = {};

    Reviser(PathStore paths, PathIndex index, TermReader reader, Forecaster forecaster) {
        this.paths = paths;
        this.index = index;
        this.reader = reader;
        this.forecaster = forecaster;
    }

    /**
     * Takes in the last load, and returns the lowest floor, before or after, of the pairs that it changed or removed and
     * the paths that it added. Any other path that it changed was ruled out without its newest point. So an answer whose k-th score is lower still stands.
     */
    long followLoad(Forecast forecast) {
        int slot = forecast.rider.slot();
        if (forecast.generation != index.generation() || forecast.rider.gone()) {
            return EVERYTHING;
        }
        if (slot != Engine.ABSENT && paths.revised(slot)) {
            followRider(forecast, paths.latestBeforeLoad(slot), true);
            return EVERYTHING;
        }
        long lowest = followPairs(forecast);
        if (forecast.gridsSeen < index.grids().size()) {
            forecaster.catchUp(forecast);
            lowest = Math.min(lowest, Math.min(forecast.guard + 1, forecast.sleepers.floor(0)));
        }
        return lowest;
    }

    /** For a rider whose newest point has changed: in the last load, along with the paths', or after it. */
    void followRider(Forecast forecast, long before, boolean pathsToo) {
        Pairs pairs = forecast.pairs;
        wrong = IntArrays.grow(wrong, pairs.size());
        int count = 0;
        for (int pair = 0; pair < pairs.size(); pair++) {
            if (hasNewestTerm(pairs, pair)) {
                wrong[count++] = pair;
            }
        }
        reader.correctNewest(forecast, wrong, count, before, pathsToo);
    }

    private long followPairs(Forecast forecast) {
        Pairs pairs = forecast.pairs;
        wrong = IntArrays.grow(wrong, pairs.size());
        long lowest = Pairs.NEVER;
        int count = 0;
        for (int pair = 0; pair < pairs.size(); pair++) {
            if (paths.revised(pairs.slot(pair))) {
                lowest = Math.min(lowest, pairs.floor(pair, index.head()));
                if (hasNewestTerm(pairs, pair)) {
                    wrong[count++] = pair;
                }
            }
        }
        if (count > 0) {
            reader.correctNewest(forecast, wrong, count, forecast.rider.latest(), true);
        }
        for (int i = 0; i < count; i++) {
            lowest = Math.min(lowest, pairs.floor(wrong[i], index.head()));
        }
        return lowest;
    }

    private boolean hasNewestTerm(Pairs pairs, int pair) {
        return index.head() > 0 && pairs.headRead(pair) == index.head() && paths.holds(pairs.slot(pair));
    }
}
