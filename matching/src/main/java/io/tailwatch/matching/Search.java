package io.tailwatch.matching;

import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's means of answering watches. A search guesses the k-th score, scores everything whose floor is at or
 * under the guess, and is done if the k-th score found is too. If not it guesses higher, so a bad guess costs only time.
 */
final class Search {
    /** How much a k-th score is expected to rise in a tick. */
    private static final double RISE = 0.02;
    /** Each later guess is higher by this share and, as scores can be 0, by this much for each tick of the window. */
    private static final double STEP = 0.25;

    private static final long STEP_DM = 50;
    /** Many strays explain a score only to about one part in this many. */
    private static final int LEAST_UNEXPLAINED = 64;
    /** A cold watch guesses no more than this many steps. */
    private static final int MAX_COLD_STEPS = 60;
    /** A round wakes at most this many sleepers more than it has pairs, in case its guess is far too high. */
    private static final int LEAST_WAKE = 64;
    /** Terms are kept only once their whole read is done, so this bounds what an abandoned search loses. */
    private static final int MOST_KEYS_AT_ONCE = 2048;

    private final PathStore paths;
    private final PathIndex index;
    private final long stepDm;
    private final Rider rider;
    private final TermReader reader;
    private final Forecaster forecaster;
    private final Reviser reviser;
    private final Ranking ranking = new Ranking();
    private final Prefetch prefetch = new Prefetch();
    private final LongArrayList unread = new LongArrayList();
    private int[] due = {};
    private int dueCount;
    /** The last k-th score that this thread found. Riders come in order of place, so it is a cold watch's best guess. */
    private long neighbourScore;

    Search(RoadIndex roads, PathStore paths, PathIndex index, Horizon horizon, double guardMargin) {
        this.paths = paths;
        this.index = index;
        stepDm = STEP_DM * horizon.window();
        rider = new Rider(paths);
        reader = new TermReader(paths, index, horizon, roads.newDistances(), rider);
        forecaster = new Forecaster(roads, paths, index, horizon, rider, reader, guardMargin);
        reviser = new Reviser(paths, index, rider, reader, forecaster);
    }

    /** The caller sets this before each call below. */
    Rider rider() {
        return rider;
    }

    /** Starts loading the trackers' state. Each loop follows one step of the way to it, for all of them. */
    void expect(Tracker[] trackers, int from, int to) {
        long words = 0;
        for (int i = from; i < to; i++) {
            Forecast forecast = trackers[i].forecast();
            words += forecast.guard + forecast.leftOut.length + forecast.sleepers.touch() + forecast.pairs.touch();
        }
        int head = index.head();
        for (int i = from; i < to; i++) {
            words += trackers[i].forecast().pairs.touch(head) + paths.touchLatest(trackers[i].riderSlot());
        }
        prefetch.keep(words);
    }

    /** Does the part of the next search that needs no new point. */
    void plan(Forecast forecast, Budget budget) {
        reader.chargeTo(budget);
        try {
            forecaster.catchUp(forecast);
            if (forecast.expected != Forecast.UNKNOWN && !forecast.distant) {
                wake(forecast, forecast.expected);
            }
        } catch (Budget.Exhausted stopped) {
            abandon(forecast);
        }
    }

    /** See {@link Reviser#followLoad}. */
    long followLoad(Forecast forecast, Budget budget) {
        reader.chargeTo(budget);
        try {
            return reviser.followLoad(forecast);
        } catch (Budget.Exhausted stopped) {
            return Reviser.EVERYTHING;
        }
    }

    /** For a remote rider whose newest point has changed since it was searched for in this tick. */
    void followRider(Forecast forecast, long before) {
        if (forecast.generation == index.generation() && index.head() > 0) {
            reader.chargeTo(Budget.unlimited());
            reviser.followRider(forecast, before, false);
        } else {
            forecast.forget();
        }
    }

    /** Null if the budget runs out. */
    @Nullable
    Matches run(Forecast forecast, int k, long limitDm, Budget budget) {
        reader.chargeTo(budget);
        try {
            return findBest(forecast, k, limitDm);
        } catch (Budget.Exhausted stopped) {
            abandon(forecast);
            return null;
        }
    }

    /**
     * A budget runs out in two places. A collection then drops the sleepers, so they are collected again. A read of
     * terms has stored none of them, so every floor still holds, except that newly woken pairs have no tail yet.
     */
    private void abandon(Forecast forecast) {
        forecast.pairs.zeroUnreadTails();
    }

    private Matches findBest(Forecast forecast, int k, long limitDm) {
        long limit = Math.min(limitDm, Forecast.HIGHEST);
        prefetch.keep(forecast.pairs.touch(index.head()));
        forecaster.catchUp(forecast);
        boolean inspected = forecast.expected == Forecast.UNKNOWN;
        if (inspected) {
            forecaster.inspectRider(forecast);
        }
        long guess = Math.min(limit, firstGuess(forecast));
        while (true) {
            long settled = wake(forecast, guess);
            rank(forecast, settled, k, limit);
            long bar = ranking.bar();
            long unsettled = bar <= settled ? Pairs.NEVER : lowestFloorAbove(forecast, settled);
            if (unsettled > bar) {
                forecast.expected = bar == Forecast.HIGHEST ? Forecast.UNKNOWN : bar;

                neighbourScore = bar - forecast.strayWeight;
                return ranking.matches();
            }
            // From afar every round scans much of the city, so it goes straight to a score that is sure to do.
            boolean leap = forecast.distant && ranking.vacancies() == 0;
            guess = leap ? bar : Math.min(bar, Math.max(unsettled, step(forecast, settled)));
            if (!inspected && bar > step(forecast, forecast.guard)) {
                inspected = true;
                forecaster.inspectRider(forecast);
                guess = Math.min(bar, Math.max(guess, firstGuess(forecast)));
            }
        }
    }

    private long step(Forecast forecast, long guess) {
        long unexplained = Math.max(guess - forecast.strayWeight, forecast.distant ? guess / LEAST_UNEXPLAINED : 0);
        return Math.min(Forecast.HIGHEST, guess + (long) (Math.max(0, unexplained) * STEP) + stepDm);
    }

    private long firstGuess(Forecast forecast) {
        return forecast.expected == Forecast.UNKNOWN
                ? forecast.strayWeight + Math.clamp(neighbourScore, stepDm, MAX_COLD_STEPS * stepDm)
                : forecast.above(forecast.expected, RISE);
    }

    /**
     * Lists the pairs and sleepers whose floor is at most the guess, or at most some lower score if too many come due
     * at once, and reads their heads and tails. Returns that score.
     */
    private long wake(Forecast forecast, long guess) {
        Pairs pairs = forecast.pairs;
        Sleepers sleepers = forecast.sleepers;
        if (guess > forecast.guard && sleepers.floor(0) > forecast.guard) {
            forecaster.widen(forecast, guess);
        }
        long bar = Math.min(Math.min(guess, forecast.guard), sleepers.floor(LEAST_WAKE + pairs.size()));
        int woken = 0;
        for (; sleepers.floor(woken) <= bar; woken++) {
            prefetch.keep(paths.vehicle(sleepers.slot(woken)));
        }
        due = IntArrays.grow(due, pairs.size() + woken + 1);
        int listed = pairs.listDue(index.head(), bar, due);
        pairs.reserve(woken);
        for (; woken > 0; woken--, sleepers.removeFirst()) {
            long vehicle = paths.vehicle(sleepers.slot(0));
            if (!forecast.leavesOut(vehicle)) {
                due[listed++] = pairs.add(sleepers.slot(0), vehicle, forecaster.keyFloorOfFirst(forecast));
            }
        }
        dueCount = reader.readEnds(forecast, due, listed);
        return bar;
    }

    /** Ranks the due pairs, reading the keys of those that can still enter, lowest floor first. */
    private void rank(Forecast forecast, long settled, int k, long limit) {
        Pairs pairs = forecast.pairs;
        int head = index.head();
        ranking.reset(k, limit);
        unread.clear();
        for (int i = 0; i < dueCount; i++) {
            int pair = due[i];
            long floor = pairs.floor(pair, head);
            if (pairs.keyRead(pair)) {
                ranking.offer(pairs.vehicle(pair), floor);
            } else if (floor <= settled) {
                unread.add(Sleepers.key(floor, pair));
            }
        }
        Arrays.sort(unread.elements(), 0, unread.size());
        // Few at a time, so that the bar falls as soon as it can; but far distances are much cheaper in bulk.
        for (int next = 0; next < unread.size(); ) {
            int most = forecast.distant ? Math.min(k + next, MOST_KEYS_AT_ONCE) : Math.max(1, ranking.vacancies());
            int count = 0;
            while (count < most && next < unread.size() && Sleepers.floorOf(unread.getLong(next)) <= ranking.bar()) {
                due[count++] = Sleepers.slotOf(unread.getLong(next++));
            }
            if (count == 0) {
                return;
            }
            reader.readKeys(forecast, due, count);
            for (int i = 0; i < count; i++) {
                ranking.offer(pairs.vehicle(due[i]), pairs.floor(due[i], head));
            }
        }
    }

    /** A floor for every path that the round left unsettled. */
    private long lowestFloorAbove(Forecast forecast, long settled) {
        long lowest = Math.min(forecast.guard + 1, forecast.sleepers.floor(0));
        Pairs pairs = forecast.pairs;
        int head = index.head();
        for (int pair = 0; pair < pairs.size(); pair++) {
            long floor = pairs.floor(pair, head);
            lowest = floor > settled ? Math.min(lowest, floor) : lowest;
        }
        return lowest;
    }

    /** The distances read since the last call. */
    long takeLookups() {
        return reader.takeLookups();
    }
}
