package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.engine.store.Rider;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One thread's means of answering watches by prediction. A search guesses the k-th score, scores everything whose floor is at or
 * under the guess, and is done if the k-th score found is too. If not it guesses higher, so a bad guess costs only time.
 *
 * <p>That suits a rider with neighbours, whose key holds most of every score. It gives way to the forest
 * for one that leaps, or whose k-th path is far away, or that has gathered too many pairs.
 */
public final class Predictor {
    /** As many forecasts as keep each other's state in the cache. */
    public static final int MOST_TOGETHER = 32;

    /** The mean distance to the k-th path up to which prediction is used. */
    public static final long FARTHEST_DM = 15_000;

    /** How much a k-th score is expected to rise in a tick. */
    private static final double RISE = 0.02;
    /** Each later guess is higher by this share and, as scores can be 0, by this much for each tick of the window. */
    private static final double STEP = 0.25;

    private static final long STEP_DM = 50;
    /** A cold watch guesses no more than this many steps. */
    private static final int MAX_COLD_STEPS = 60;
    /** A round wakes at most this many sleepers more than it has pairs, in case its guess is far too high. */
    private static final int LEAST_WAKE = 64;

    /** A forecast that needs more is searched alone, with longer steps. */
    private static final int MOST_ROUNDS_TOGETHER = 4;

    /** A key is read before the close if the pair is likely to be this close to the k-th score. */
    private static final double LIKELY_RISE = 0.015;

    /** With more pairs listed, a batch wakes no sleepers. Those forecasts are searched alone, which bounds the heap that it takes. */
    private static final int MOST_DUE_TOGETHER = 8192;

    /** With more pairs due than this and twice k, their ends get floors before they are read. */
    private static final int MANY_DUE = 64;

    private final Indexes indexes;
    private final Horizon horizon;
    private final long stepDm;
    private final long farthest;
    private final Predicate<Rider> leaps;
    private final TermReader reader;
    private final Forecaster forecaster;
    private final EndFloors endFloors;
    private final Ranking ranking;
    private final LongArrayList unread = new LongArrayList();
    private final Listing due = new Listing();
    private final Listing keys = new Listing();
    private final long[] guesses = new long[MOST_TOGETHER];
    private final int[] unanswered = new int[MOST_TOGETHER];
    /** The last k-th score that this thread found. Riders come in order of place, so it is a cold watch's best guess. */
    private long neighbourScore;

    /** With a negative distance it predicts nothing. */
    public Predictor(Indexes indexes, long farthestDm, Predicate<Rider> leaps) {
        this.leaps = leaps;
        this.indexes = indexes;
        horizon = indexes.horizon;
        stepDm = STEP_DM * horizon.window();
        farthest = farthestDm * horizon.window();
        ranking = new Ranking(indexes.paths);
        endFloors = new EndFloors(indexes);
        reader = new TermReader(indexes);
        forecaster = new Forecaster(indexes, reader);
    }

    /**
     * Between ticks, moves {@link Forecast#ordinary} forecasts to the newest index. It then reads what the next search is likely to
     * want of the ticks that are known: the pairs that it will wake or catch up, and their keys.
     */
    public void turnTogether(Forecast[] forecasts, int count) {
        forecaster.moveToNewest(forecasts, count);
        int head = indexes.newest().head();
        if (head >= horizon.lastHead()) {
            return;
        }
        due.clear();
        for (int i = 0; i < count; i++) {
            listDue(forecasts[i], firstGuess(forecasts[i]), true);
        }
        reader.readEnds(due);
        for (int owner = 0; owner < count; owner++) {
            Forecast forecast = due.owner(owner);
            // The floor lacks the next tick's term.
            long likely = forecast.above(forecast.expected, LIKELY_RISE) - forecast.expected / horizon.window();
            keys.clear();
            keys.reserve(due.end(owner) - due.start(owner));
            for (int i = due.start(owner); i < due.end(owner) && keys.size < forecast.question.k + LEAST_WAKE; i++) {
                int pair = due.pairs[i];
                if (pair != Listing.STRUCK
                        && !forecast.pairs.keyRead(pair)
                        && forecast.pairs.floor(pair, head + 1) <= likely) {
                    keys.pairs[keys.size++] = pair;
                }
            }
            if (keys.size > 0) {
                keys.close(forecast);
                reader.readKeys(keys);
            }
        }
    }

    /**
     * Searches several {@link Forecast#ordinary} forecasts at once, round by round, so that their cache misses overlap.
     * Gives the k best of each, or null where they are not under its guard. All or none must be {@link Forecast#isBehind behind}.
     */
    public void runTogether(Forecast[] forecasts, int count, @Nullable Matches[] answers) {
        Arrays.fill(answers, null);
        if (!forecasts[0].isBehind()) {
            forecaster.moveToNewest(forecasts, count);
        }
        for (int i = 0; i < count; i++) {
            forecaster.catchUp(forecasts[i]);
            guesses[i] = firstGuess(forecasts[i]);
            unanswered[i] = i;
        }
        int open = count;
        for (int round = 0; round < MOST_ROUNDS_TOGETHER && open > 0; round++) {
            due.clear();
            for (int owner = 0; owner < open; owner++) {
                int i = unanswered[owner];
                guesses[i] = listDue(forecasts[i], Math.min(guesses[i], forecasts[i].guard), false);
            }
            reader.readEnds(due);
            open = 0;
            for (int owner = 0; owner < due.ownerCount(); owner++) {
                int i = unanswered[owner];
                rank(owner, guesses[i], Forecast.HIGHEST);
                if (ranking.bar() <= guesses[i]) {
                    answers[i] = conclude(forecasts[i]);
                } else if (guesses[i] < forecasts[i].guard && !forecasts[i].crowded) {
                    guesses[i] = Math.min(ranking.bar(), forecasts[i].above(guesses[i], 2 * RISE) + 1);
                    unanswered[open++] = i;
                }
            }
        }
    }

    /** Null if prediction does not suit the rider, and has given it up. */
    public @Nullable Matches predict(Forecast forecast, long limit) {
        Matches found = searchAlone(forecast, limit);
        if (found == null) {
            forecast.giveUp();
        }
        return found;
    }

    /** Between ticks, tries a forecast that is not ordinary under the newest index, so that the next tick need not. */
    public boolean tryAgain(Forecast forecast) {
        forecast.dropPredictions();
        return predict(forecast, forecast.above(forecast.expected, RISE)) != null;
    }

    /**
     * A rider that leaps and still has close matches leaps with a crowd, as when a district's phones are misled, and prediction
     * suits that. So a rider is inspected for leaps only once its k-th score is not close.
     */
    private @Nullable Matches searchAlone(Forecast forecast, long limit) {
        Rider rider = forecast.question.rider;
        long guess = Math.min(limit, firstGuess(forecast));
        boolean newProbe = forecast.expected == Forecast.UNKNOWN && rider.slot() == Engine.ABSENT;
        boolean steady = forecast.ordinary();
        boolean inspected = !steady && !forecast.isClose(newProbe ? limit : guess);
        if (guess > farthest || (inspected && leaps.test(rider))) {
            return null;
        }
        forecaster.catchUp(forecast);
        while (guess <= farthest && !forecast.crowded) {
            due.clear();
            long settled = listDue(forecast, guess, false);
            reader.readEnds(due);
            rank(0, settled, limit);
            long bar = ranking.bar();
            long unsettled = bar <= settled ? Pairs.NEVER : lowestFloorAbove(forecast, settled);
            if (unsettled > bar) {
                return conclude(forecast);
            }
            guess = Math.min(bar, Math.max(unsettled, step(settled)));
            boolean jumped = steady && ranking.vacancies() == 0 && bar > step(forecast.guard);
            if (!inspected && !forecast.isClose(jumped ? bar : guess)) {
                inspected = true;
                if (leaps.test(rider)) {
                    break;
                }
            }
        }
        return null;
    }

    private Matches conclude(Forecast forecast) {
        forecast.succeed(ranking.bar());
        neighbourScore = ranking.bar();
        return ranking.matches();
    }

    private long step(long guess) {
        return Math.min(Forecast.HIGHEST, guess + (long) (guess * STEP) + stepDm);
    }

    private long firstGuess(Forecast forecast) {
        return forecast.expected == Forecast.UNKNOWN
                ? Math.clamp(neighbourScore, stepDm, MAX_COLD_STEPS * stepDm)
                : forecast.above(forecast.expected, RISE);
    }

    /**
     * Lists the pairs and sleepers whose floor is at most the guess, or at most some lower score if too many come due
     * at once. Returns that score. For the next tick it lists only those that lack terms.
     */
    private long listDue(Forecast forecast, long guess, boolean forNext) {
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
        forecast.crowded |= pairs.size() + woken > forecast.mostPairs(bar);
        if (woken > 0 && (forecast.crowded || due.size > MOST_DUE_TOGETHER)) {
            bar = sleepers.floor(0) - 1;
            woken = 0;
        }
        int first = due.size;
        due.reserve(pairs.size() + woken);
        if (forNext) {
            pairs.listLacking(forecast.index.head(), bar, due);
        } else {
            pairs.listDue(forecast.index.head(), bar, due);
        }
        pairs.reserve(woken);
        for (; woken > 0; woken--, sleepers.removeFirst()) {
            due.pairs[due.size++] = pairs.add(sleepers.slot(0), sleepers.floor(0));
        }
        if (due.size - first > MANY_DUE + 2 * forecast.question.k) {
            endFloors.thin(forecast, due, first, bar, forNext ? 1 : 0);
        }
        due.close(forecast);
        return bar;
    }

    /** Ranks one owner's due pairs, reading the keys of those that can still enter, lowest floor first. */
    private void rank(int owner, long settled, long limit) {
        Forecast forecast = due.owner(owner);
        Pairs pairs = forecast.pairs;
        int head = forecast.index.head();
        ranking.reset(forecast.question.k, limit);
        unread.clear();
        for (int i = due.start(owner); i < due.end(owner); i++) {
            int pair = due.pairs[i];
            if (pair == Listing.STRUCK) {
                continue;
            }
            long floor = pairs.floor(pair, head);
            if (pairs.keyRead(pair)) {
                ranking.offer(pairs.vehicle(pair), pairs.slot(pair), floor);
            } else if (floor <= settled) {
                unread.add(SlotKeys.of(floor, pair));
            }
        }
        Arrays.sort(unread.elements(), 0, unread.size());
        // Few at a time, so that the bar falls as soon as it can.
        for (int next = 0; next < unread.size(); ) {
            int most = Math.max(1, ranking.vacancies());
            keys.clear();
            keys.reserve(most);
            while (keys.size < most && next < unread.size() && SlotKeys.floor(unread.getLong(next)) <= ranking.bar()) {
                keys.pairs[keys.size++] = SlotKeys.slot(unread.getLong(next++));
            }
            if (keys.size == 0) {
                return;
            }
            keys.close(forecast);
            reader.readKeys(keys);
            for (int i = 0; i < keys.size; i++) {
                ranking.offer(
                        pairs.vehicle(keys.pairs[i]), pairs.slot(keys.pairs[i]), pairs.floor(keys.pairs[i], head));
            }
        }
    }

    /** A floor for every path that the round left unsettled. */
    private long lowestFloorAbove(Forecast forecast, long settled) {
        long lowest = Math.min(forecast.guard + 1, forecast.sleepers.floor(0));
        Pairs pairs = forecast.pairs;
        int head = forecast.index.head();
        for (int pair = 0; pair < pairs.size(); pair++) {
            long floor = pairs.floor(pair, head);
            lowest = floor > settled ? Math.min(lowest, floor) : lowest;
        }
        return lowest;
    }
}
