package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.roads.distance.Distances;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One thread's means of answering watches by prediction. A search moves the tracked candidates' scores on, which gives a k-th score
 * that the true one cannot pass. It then promotes the deferred candidates whose lower bounds that reaches, and is done if it is under
 * the threshold. If not it collects under a higher threshold, so a bad guess costs only time.
 *
 * <p>That suits a rider with neighbours, whose key holds most of every score. It gives way to the forest
 * for one that jumps, or whose k-th path is far away, or that has gathered too many tracked candidates.
 */
public final class Predictor {
    /** As many forecasts as keep each other's state in the cache. */
    public static final int MOST_TOGETHER = 32;

    /** A batch takes no more forecasts once it has so many deferred candidates, since none is charged to the budget until it ends. */
    private static final int MOST_DEFERRED_TOGETHER = 1 << 15;

    /** The mean distance to the k-th path up to which prediction is used. */
    public static final long FARTHEST_DM = 15_000;

    /** How much a k-th score is expected to rise in a tick. */
    private static final double RISE = 0.02;
    /** Each later guess is higher by this share and, as scores can be 0, by this much for each tick of the window. */
    private static final double STEP = 0.25;

    private static final long STEP_DM = 50;
    /** After comparing so many sketches, it takes three steps at once. */
    private static final int DEAR_COLLECTION = 4000;

    /** After so many, it may be broken off. */
    private static final int LONG_COLLECTION = 1 << 15;

    /** A cold watch guesses no more than this many steps. */
    private static final int MAX_COLD_STEPS = 60;

    private final Indexes indexes;
    private final HotspotTerms terms;
    private final long stepDm;
    private final long farthest;
    private final Predicate<Rider> jumps;
    private final Allowance allowance;
    private final TermReader reader;
    private final Forecaster forecaster;
    private final Promoter promoter;
    private final long[] bars = new long[MOST_TOGETHER];
    private final Forecast[] alone = new Forecast[1];
    /** The last k-th score that this thread found. Riders come in order of place, so it is a cold watch's best guess. */
    private long neighbourScore;

    private int neighbourK = 1;

    /** With a negative distance it predicts nothing. */
    public Predictor(Indexes indexes, long farthestDm, Predicate<Rider> jumps, Allowance allowance) {
        this.indexes = indexes;
        this.allowance = allowance;
        this.jumps = jumps;
        Horizon horizon = indexes.horizon;
        stepDm = STEP_DM * horizon.window();
        farthest = farthestDm * horizon.window();
        Distances distances = indexes.roads.newDistances();
        reader = new TermReader(indexes, distances);
        Sketcher sketcher = new Sketcher(indexes);
        terms = new HotspotTerms(indexes, distances);
        forecaster = new Forecaster(indexes, sketcher, terms, allowance);
        promoter = new Promoter(indexes, sketcher, reader);
    }

    /** Between ticks, moves an {@link Forecast#ordinary} forecast to the newest index. */
    public void turn(Forecast forecast) {
        forecaster.moveToNewest(forecast);
        collectAsExpected(forecast);
    }

    private void collectAsExpected(Forecast forecast) {
        if (forecast.threshold == Forecast.UNKNOWN && forecast.expected <= farthest) {
            forecaster.widen(forecast, firstGuess(forecast));
        }
    }

    /**
     * Searches several {@link Forecast#ordinary} forecasts at once, step by step, so that their cache misses overlap.
     * Says of each whether its {@link Forecast#best} are the k best, as they are if they are under its threshold.
     */
    public void runTogether(Forecast[] forecasts, int offered, boolean[] settled) {
        int caughtUp = whileThereIsRoom(forecasts, offered, forecaster::catchUp);
        reader.advance(forecasts, caughtUp);
        int count = whileThereIsRoom(forecasts, caughtUp, this::collectAsExpected);
        Arrays.fill(settled, count, offered, false);
        for (int i = 0; i < count; i++) {
            long bar = forecasts[i].tracked.bar();
            bars[i] = bar <= forecasts[i].threshold ? bar : Math.min(forecasts[i].threshold, firstGuess(forecasts[i]));
        }
        promote(forecasts, count);
        for (int i = 0; i < count; i++) {
            settled[i] =
                    forecasts[i].tracked.bar() <= Math.min(bars[i], forecasts[i].threshold) && !forecasts[i].crowded;
            if (settled[i]) {
                conclude(forecasts[i], Forecast.HIGHEST);
            }
        }
    }

    private void promote(Forecast[] forecasts, int count) {
        int listed = 0;
        int tallied = 0;
        for (int i = 0; i < count; i++) {
            listed += forecasts[i].deferred.size();
            tallied = Math.max(tallied, forecasts[i].tallied());
        }
        allowance.list(listed + tallied);
        promoter.promote(forecasts, bars, count);
    }

    /** Returns how many it got to. */
    private static int whileThereIsRoom(Forecast[] forecasts, int count, Consumer<Forecast> addingDeferred) {
        int done = 0;
        for (int deferred = 0; done < count && deferred < MOST_DEFERRED_TOGETHER; done++) {
            addingDeferred.accept(forecasts[done]);
            deferred += forecasts[done].deferred.size();
        }
        return done;
    }

    /** Null if prediction does not suit the rider, and has given it up. */
    public @Nullable Matches predict(Forecast forecast, long limit) {
        Matches found = searchAlone(forecast, limit);
        if (found == null) {
            forecast.giveUp();
        }
        return found;
    }

    /** For one search of the forest, by a forecast that has been given up. */
    public HotspotBounds boundsFor(Forecast forecast) {
        return new HotspotBounds(indexes, terms, forecast);
    }

    /** Between ticks, tries a forecast that is not ordinary under the newest index, so that the next tick need not. */
    public boolean tryAgain(Forecast forecast) {
        forecast.dropCandidates();
        return predict(forecast, forecast.above(forecast.expected, RISE)) != null;
    }

    /**
     * A rider that jumps and still has close matches jumps with a crowd, as when a district's phones are misled, and prediction
     * suits that. So a rider is inspected for jumps only once its k-th score is not close.
     */
    private @Nullable Matches searchAlone(Forecast forecast, long limit) {
        Rider rider = forecast.question.rider;
        long guess = Math.min(limit, firstGuess(forecast));
        boolean newProbe = forecast.expected == Forecast.UNKNOWN && rider.slot() == Engine.ABSENT;
        boolean steady = forecast.ordinary();
        boolean inspected = !steady && !forecast.isClose(newProbe ? limit : guess);
        if (guess > farthest || (inspected && jumps.test(rider))) {
            return null;
        }
        alone[0] = forecast;
        forecaster.catchUp(forecast);
        reader.advance(alone, 1);
        TrackedCandidates tracked = forecast.tracked;
        while (guess <= farthest && !forecast.crowded) {
            if (Math.min(guess, tracked.bar()) > forecast.threshold) {
                forecaster.widen(forecast, guess);
                if (forecast.examined > LONG_COLLECTION) {
                    allowance.stopIfTold();
                }
            }
            if (forecast.crowded) {
                break;
            }
            bars[0] = Math.min(Math.min(limit, tracked.bar()), forecast.threshold);
            promote(alone, 1);
            long bar = Math.min(limit, tracked.bar());
            if (bar <= forecast.threshold && !forecast.crowded) {
                conclude(forecast, limit);
                return forecast.best(limit);
            }
            if (forecast.threshold == Forecast.UNKNOWN) {
                guess = Math.min(bar, guess);
                continue;
            }
            guess = Math.min(
                    bar,
                    step(forecast.examined > DEAR_COLLECTION ? step(step(forecast.threshold)) : forecast.threshold));
            boolean jumped = steady && tracked.bar() <= limit && bar > guess;
            if (!inspected && !forecast.isClose(jumped ? bar : guess)) {
                inspected = true;
                if (jumps.test(rider)) {
                    break;
                }
            }
        }
        return null;
    }

    private void conclude(Forecast forecast, long limit) {
        neighbourScore = Math.min(limit, forecast.tracked.bar());
        neighbourK = forecast.question.k;
        forecast.succeed(neighbourScore);
        forecaster.narrow(forecast);
        forecaster.shed(forecast);
        forecast.crowded = forecast.hasTooMany();
    }

    private long step(long guess) {
        return Math.min(Forecast.HIGHEST, guess + (long) (guess * STEP) + stepDm);
    }

    private long firstGuess(Forecast forecast) {
        return forecast.expected == Forecast.UNKNOWN
                ? Math.clamp(
                        forecast.scaled(neighbourScore, neighbourK, forecast.question.k),
                        stepDm,
                        MAX_COLD_STEPS * stepDm)
                : forecast.above(forecast.expected, RISE);
    }
}
