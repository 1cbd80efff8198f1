package io.tailwatch.matching;

import io.tailwatch.roads.distance.RoadIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One thread's means of answering watches. A search guesses the k-th score, scores everything whose floor is at or
 * under the guess, and is done if the k-th score found is too. If not it guesses higher, so a bad guess costs only time.
 */
final class Search {
    /** As many forecasts as keep each other's state in the cache. */
    static final int MOST_TOGETHER = 32;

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

    /** A forecast that needs more is searched alone, with longer steps. */
    private static final int MOST_ROUNDS_TOGETHER = 4;

    private final PathIndex index;
    private final long stepDm;
    private final TermReader reader;
    private final Forecaster forecaster;
    private final Reviser reviser;
    private final Ranking ranking = new Ranking();
    private final LongArrayList unread = new LongArrayList();
    private final Listing due = new Listing();
    private final Listing keys = new Listing();
    private final long[] guesses = new long[MOST_TOGETHER];
    private final int[] unanswered = new int[MOST_TOGETHER];
    /** The last k-th score that this thread found. Riders come in order of place, so it is a cold watch's best guess. */
    private long neighbourScore;

    Search(RoadIndex roads, PathStore paths, PathIndex index, Horizon horizon, double guardMargin) {
        this.index = index;
        stepDm = STEP_DM * horizon.window();
        reader = new TermReader(paths, index, horizon, roads.newDistances());
        forecaster = new Forecaster(roads, paths, index, horizon, reader, guardMargin);
        reviser = new Reviser(paths, index, reader, forecaster);
    }

    /**
     * Does the part of the next search that needs no new point, for {@link Forecast#ordinary} forecasts at the end of
     * their epoch. Each gets the budget afresh, and one that runs out is left to its next search.
     */
    void planTogether(Forecast[] forecasts, int count, Budget each) {
        reader.chargeTo(Budget.unlimited());
        forecaster.nextGeneration(forecasts, count);
        due.clear();
        for (int i = 0; i < count; i++) {
            reader.chargeTo(each.renewed());
            try {
                listDue(forecasts[i], forecasts[i].expected);
            } catch (Budget.Exhausted stopped) {
                forecasts[i].dropSleepers();
            }
        }
        reader.chargeTo(Budget.unlimited());
        reader.readEnds(due);
    }

    /** The same for any one forecast. */
    void plan(Forecast forecast, Budget budget) {
        reader.chargeTo(budget);
        try {
            forecaster.catchUp(forecast);
            if (forecast.expected != Forecast.UNKNOWN) {
                wake(forecast, forecast.expected);
            }
        } catch (Budget.Exhausted stopped) {
            abandon(forecast);
        }
    }

    /**
     * Searches several {@link Forecast#ordinary} forecasts at once, round by round, so that their cache misses overlap.
     * Gives the k best of each, or null where they are not under its guard or the budget of one step is too small.
     */
    void runTogether(Forecast[] forecasts, int[] ks, int count, Budget each, @Nullable Matches[] answers) {
        Arrays.fill(answers, null);
        int open = 0;
        for (int i = 0; i < count; i++) {
            reader.chargeTo(each.renewed());
            try {
                forecaster.catchUp(forecasts[i]);
                guesses[i] = firstGuess(forecasts[i]);
                unanswered[open++] = i;
            } catch (Budget.Exhausted stopped) {
                abandon(forecasts[i]);
            }
        }
        for (int round = 0; round < MOST_ROUNDS_TOGETHER && open > 0; round++) {
            reader.chargeTo(Budget.unlimited());
            due.clear();
            for (int owner = 0; owner < open; owner++) {
                int i = unanswered[owner];
                guesses[i] = listDue(forecasts[i], Math.min(guesses[i], forecasts[i].guard));
            }
            reader.readEnds(due);
            open = 0;
            for (int owner = 0; owner < due.ownerCount(); owner++) {
                int i = unanswered[owner];
                reader.chargeTo(each.renewed());
                try {
                    rank(owner, guesses[i], ks[i], Forecast.HIGHEST);
                } catch (Budget.Exhausted stopped) {
                    continue;
                }
                if (ranking.bar() <= guesses[i]) {
                    answers[i] = conclude(forecasts[i]);
                } else if (guesses[i] < forecasts[i].guard) {
                    guesses[i] = Math.min(ranking.bar(), forecasts[i].above(guesses[i], 2 * RISE) + 1);
                    unanswered[open++] = i;
                }
            }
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
        forecaster.catchUp(forecast);
        boolean inspected = forecast.expected == Forecast.UNKNOWN;
        if (inspected) {
            forecaster.inspectRider(forecast);
        }
        long guess = Math.min(limit, firstGuess(forecast));
        while (true) {
            long settled = wake(forecast, guess);
            rank(0, settled, k, limit);
            long bar = ranking.bar();
            long unsettled = bar <= settled ? Pairs.NEVER : lowestFloorAbove(forecast, settled);
            if (unsettled > bar) {
                return conclude(forecast);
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

    private Matches conclude(Forecast forecast) {
        long bar = ranking.bar();
        forecast.expected = bar == Forecast.HIGHEST ? Forecast.UNKNOWN : bar;
        neighbourScore = bar - forecast.strayWeight;
        return ranking.matches();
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

    /** Lists the due pairs and reads their heads and tails. */
    private long wake(Forecast forecast, long guess) {
        due.clear();
        long settled = listDue(forecast, guess);
        reader.readEnds(due);
        return settled;
    }

    /**
     * Lists the pairs and sleepers whose floor is at most the guess, or at most some lower score if too many come due
     * at once. Returns that score.
     */
    private long listDue(Forecast forecast, long guess) {
        Pairs pairs = forecast.pairs;
        Sleepers sleepers = forecast.sleepers;
        if (guess > forecast.guard && sleepers.floor(0) > forecast.guard) {
            forecaster.widen(forecast, guess);
        }
        long bar = Math.min(Math.min(guess, forecast.guard), sleepers.floor(LEAST_WAKE + pairs.size()));
        int woken = 0;
        while (sleepers.floor(woken) <= bar) {
            woken++;
        }
        due.reserve(pairs.size() + woken);
        pairs.listDue(index.head(), bar, due);
        pairs.reserve(woken);
        for (; woken > 0; woken--, sleepers.removeFirst()) {
            due.pairs[due.size++] = pairs.add(sleepers.slot(0), forecaster.keyFloorOfFirst(forecast));
        }
        due.close(forecast);
        return bar;
    }

    /** Ranks one owner's due pairs, reading the keys of those that can still enter, lowest floor first. */
    private void rank(int owner, long settled, int k, long limit) {
        Forecast forecast = due.owner(owner);
        Pairs pairs = forecast.pairs;
        int head = index.head();
        ranking.reset(k, limit);
        unread.clear();
        for (int i = due.start(owner); i < due.end(owner); i++) {
            int pair = due.pairs[i];
            if (pair == Listing.STRUCK) {
                continue;
            }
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
            keys.clear();
            keys.reserve(most);
            while (keys.size < most
                    && next < unread.size()
                    && Sleepers.floorOf(unread.getLong(next)) <= ranking.bar()) {
                keys.pairs[keys.size++] = Sleepers.slotOf(unread.getLong(next++));
            }
            if (keys.size == 0) {
                return;
            }
            keys.close(forecast);
            reader.readKeys(keys);
            for (int i = 0; i < keys.size; i++) {
                ranking.offer(pairs.vehicle(keys.pairs[i]), pairs.floor(keys.pairs[i], head));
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
