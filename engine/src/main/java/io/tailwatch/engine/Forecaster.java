package io.tailwatch.engine;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** Keeps a {@link Forecast} true as the index, the window and the rider move on. */
final class Forecaster {
    /** How far above its expected k-th score a watch sets its guard. */
    private static final double GUARD = 0.25;

    private final PathIndex index;
    private final TermReader reader;
    private final Sketcher sketcher;
    private final Collector collector;
    private final Listing carried = new Listing();
    private final Forecast[] alone = new Forecast[1];
    private long[] scratch = {};

    Forecaster(PathIndex index, TermReader reader) {
        this.index = index;
        this.reader = reader;
        sketcher = new Sketcher(index.roads, index.sketches.scale, index.horizon.blocks());
        collector = new Collector(index);
    }

    /** Carries the forecast over to the loaded tick. */
    void catchUp(Forecast forecast) {
        if (forecast.generation != index.generation()) {
            alone[0] = forecast;
            nextGeneration(alone, 1);
        } else if (forecast.gridsSeen < index.grids().size() && forecast.guard != Forecast.UNKNOWN) {
            collector.admit(forecast);
        }
    }

    /** For forecasts that belong to an earlier build of the index. */
    void nextGeneration(Forecast[] forecasts, int count) {
        carried.clear();
        for (int i = 0; i < count; i++) {
            listCarried(forecasts[i]);
        }
        reader.readLastHeads(carried);
        for (int i = 0; i < count; i++) {
            Forecast forecast = forecasts[i];
            scratch = LongArrays.grow(scratch, forecast.pairs.size());
            forecast.pairs.nextEpoch(carried.pairs, carried.start(i), carried.end(i), scratch);
            sketchRider(forecast);
            forecast.generation = index.generation();
            forecast.epoch = index.epoch();
            forecast.sleepers.clear();
            forecast.crowded = false;
            forecast.guard = Forecast.UNKNOWN;
        }
    }

    private void listCarried(Forecast forecast) {
        Pairs pairs = forecast.pairs;
        carried.reserve(pairs.size());
        if (forecast.generation == index.generation() - 1 && forecast.epoch == index.epoch() - index.horizon.period()) {
            long worthKeeping = forecast.above(forecast.expected, GUARD);
            for (int pair = 0; pair < pairs.size(); pair++) {
                carried.pairs[carried.size] = pair;
                carried.size += pairs.staysUnder(pair, worthKeeping) && index.paths.holds(pairs.slot(pair)) ? 1 : 0;
            }
        }
        carried.close(forecast);
    }

    private void sketchRider(Forecast forecast) {
        if (forecast.rider.slot() == Engine.ABSENT) {
            forecast.rider.copy(index.tail(), index.horizon.keyTicks(), sketcher.points(), 0);
            index.sketches.draw(forecast.sketch, index.epoch(), sketcher);
        } else {
            index.sketches.copy(forecast.rider.slot(), forecast.sketch);
        }
    }

    /** Collects sleepers for a k-th score that the guard does not reach. */
    void widen(Forecast forecast, long guess) {
        collector.collect(forecast, Math.min(forecast.above(guess, GUARD), Pairs.MOST - 1));
        forecast.crowded |= collector.droppedTies() && forecast.guard < guess;
    }
}
