package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.store.Rider;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Keeps a {@link Forecast} true as the index, the window and the rider move on. */
final class Forecaster {
    /** How far above its expected k-th score a watch sets its guard. */
    private static final double GUARD = 0.25;

    /** A collection that compared so many sketches was dear. If its guard proves too low, the next is twice as high and this much a tick. */
    private static final int MANY_EXAMINED = 4096;

    private static final long WIDE_DM = 300;

    private final Indexes indexes;
    private final TermReader reader;
    private final Sketcher sketcher;
    private final Collector collector;
    private final Listing carried = new Listing();
    private final Forecast[] alone = new Forecast[1];
    private long[] scratch = {};

    Forecaster(Indexes indexes, TermReader reader) {
        this.indexes = indexes;
        this.reader = reader;
        sketcher = new Sketcher(indexes.roads, indexes.sketches.scale, indexes.horizon.blocks());
        collector = new Collector(indexes);
    }

    /** Carries the forecast over to the loaded tick. */
    void catchUp(Forecast forecast) {
        if (!forecast.index.serves()) {
            alone[0] = forecast;
            moveToNewest(alone, 1);
        } else if (forecast.gridsSeen < forecast.index.grids().size() && forecast.guard != Forecast.UNKNOWN) {
            collector.admit(forecast);
        }
    }

    /** Moves those that belong to an earlier index to the newest. */
    void moveToNewest(Forecast[] forecasts, int count) {
        PathIndex index = indexes.newest();
        carried.clear();
        for (int i = 0; i < count; i++) {
            if (forecasts[i].index != index) {
                listCarried(forecasts[i], index);
            }
        }
        if (carried.size > 0) {
            reader.readLastHeads(carried, index);
        }
        for (int i = 0; i < carried.ownerCount(); i++) {
            Forecast forecast = carried.owner(i);
            scratch = LongArrays.grow(scratch, forecast.pairs.size());
            forecast.pairs.nextCycle(carried.pairs, carried.start(i), carried.end(i), scratch);
            forecast.index = index;
            sketchRider(forecast);
            forecast.sleepers.clear();
            forecast.crowded = false;
            forecast.guard = Forecast.UNKNOWN;
        }
    }

    private void listCarried(Forecast forecast, PathIndex next) {
        Pairs pairs = forecast.pairs;
        carried.reserve(pairs.size());
        if (forecast.index.generation == next.generation - 1
                && forecast.index.cycle == next.cycle - indexes.horizon.period()) {
            long worthKeeping = forecast.above(forecast.expected, GUARD);
            for (int pair = 0; pair < pairs.size(); pair++) {
                carried.pairs[carried.size] = pair;
                carried.size += pairs.staysUnder(pair, worthKeeping) && indexes.paths.holds(pairs.slot(pair)) ? 1 : 0;
            }
        }
        carried.close(forecast);
    }

    private void sketchRider(Forecast forecast) {
        Rider rider = forecast.question.rider;
        if (rider.slot() == Engine.ABSENT) {
            rider.copy(forecast.index.tail(), indexes.horizon.keyTicks(), sketcher.points(), 0);
            indexes.sketches.draw(forecast.sketch, forecast.index.cycle, sketcher);
        } else {
            indexes.sketches.copy(rider.slot(), forecast.index.cycle, forecast.sketch);
        }
    }

    /** Collects sleepers for a k-th score that the guard does not reach. */
    void widen(Forecast forecast, long guess) {
        boolean dear = forecast.guard != Forecast.UNKNOWN && forecast.examined > MANY_EXAMINED;
        long guard = dear ? 2 * guess + WIDE_DM * indexes.horizon.window() : forecast.above(guess, GUARD);
        collector.collect(forecast, Math.min(guard, Pairs.MOST - 1), dear ? MANY_EXAMINED : 0);
        forecast.crowded |= collector.droppedTies() && forecast.guard < guess;
    }
}
