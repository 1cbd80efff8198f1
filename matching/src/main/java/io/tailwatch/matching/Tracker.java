package io.tailwatch.matching;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one rider for every watch that asks the same question about it, and tells when the rider's path no longer
 * continues the one that the forecast is for. Sharing is safe because any sequence of searches gives exact answers.
 */
final class Tracker {
    static final long[] NO_POINTS = {};

    private final PathStore paths;
    private final int window;
    private final int k;
    private final Forecast forecast;
    private long searchedTick = Long.MIN_VALUE;
    private int riderSlot = Engine.ABSENT;
    private long[] remoteRider = NO_POINTS;

    // The last answer, which stands until the next load, and its work; or null, and the budget that was too small.
    private @Nullable Matches answer;
    private long answerLoad = Forecast.UNKNOWN;
    private long answerLimit;
    private long answerWork;
    private volatile long workUnderWay;

    /** The searched tick's answers whose k-th score is under this have outlived the loads made since the first. */
    private long standsBelow;

    /** Whether one of them rests on something that a later load could change unseen. */
    private boolean fragile;

    /** How many open watches share it. */
    int watches;

    Tracker(PathStore paths, Horizon horizon, int k, long[] leftOut) {
        this.paths = paths;
        window = horizon.window();
        this.k = k;
        forecast = new Forecast(horizon, leftOut);
    }

    /** The points are used only if the slot is {@link Engine#ABSENT}. Null if the budget runs out. */
    @Nullable
    Matches search(Search search, int slot, long[] riderPoints, long limitDm, Budget budget) {
        // Waiting for a search with a larger budget would cost more than this one may.
        if (workUnderWay > budget.work()) {
            return null;
        }
        synchronized (this) {
            if (slot == Engine.ABSENT) {
                followRemote(search, riderPoints);
            } else if (slot != riderSlot) {
                startOver(slot, 0);
            }
            return watches > 1 ? sharedAnswer(search, limitDm, budget) : answer(search, limitDm, budget);
        }
    }

    private void followRemote(Search search, long[] points) {
        if (!continues(points)) {
            startOver(Engine.ABSENT, window);
        } else if (searchedTick == paths.tick() && points[window - 1] != remoteRider[window - 1]) {
            search.rider().become(Engine.ABSENT, points);
            search.followRider(forecast, remoteRider[window - 1]);
            answerLoad = Forecast.UNKNOWN;
            fragile = true;
        }
        System.arraycopy(points, 0, remoteRider, 0, window);
    }

    private void startOver(int slot, int remotePoints) {
        fragile = true;
        forecast.forget();
        answerLoad = Forecast.UNKNOWN;
        riderSlot = slot;
        remoteRider = new long[remotePoints];
    }

    private boolean continues(long[] points) {
        if (remoteRider.length == 0 || searchedTick > paths.tick() || searchedTick <= paths.tick() - window) {
            return false;
        }
        int passed = (int) (paths.tick() - searchedTick);
        // Within a tick the newest point may be amended.
        int end = passed == 0 ? window - 1 : window;
        return Arrays.equals(remoteRider, passed, end, points, 0, end - passed);
    }

    /** Only shared answers are kept: keeping all for a tick would have the garbage collector copy them. */
    private @Nullable Matches sharedAnswer(Search search, long limitDm, Budget budget) {
        if (answerLoad == paths.loads() && answerLimit == limitDm && (answer != null || budget.work() <= answerWork)) {
            budget.note(answerWork);
            return answer;
        }
        workUnderWay = budget.work();
        answer = answer(search, limitDm, budget);
        workUnderWay = 0;
        // A search that was merely told to stop says nothing about the next.
        answerLoad = answer != null || budget.overspent() ? paths.loads() : Forecast.UNKNOWN;
        answerLimit = limitDm;
        answerWork = answer == null ? budget.work() : budget.spent();
        return answer;
    }

    private @Nullable Matches answer(Search search, long limitDm, Budget budget) {
        if (searchedTick != paths.tick()) {
            searchedTick = paths.tick();
            standsBelow = Pairs.NEVER;
            fragile = false;
        }
        search.rider().become(riderSlot, remoteRider);
        Matches matches = search.run(forecast, k, limitDm, budget);
        fragile |= forecast.floorsCount(searchedTick);
        return matches;
    }

    /** Only for a tracker that was searched in the tick that has just been loaded again. */
    void followLoad(Search search) {
        search.rider().become(riderSlot, remoteRider);
        long lowest = search.followLoad(forecast, new Budget(Budget.ordinaryWork(k, window), () -> false));
        standsBelow = fragile ? Reviser.EVERYTHING : Math.min(standsBelow, lowest);
    }

    int k() {
        return k;
    }

    long standsBelow() {
        return standsBelow;
    }

    /** Only for a tracker that was searched in the loaded tick. A costly plan is left to the next search. */
    void plan(Search search, BooleanSupplier hurry) {
        fragile = true;
        if (riderSlot == Engine.ABSENT || paths.holds(riderSlot)) {
            search.rider().become(riderSlot, remoteRider);
            search.plan(forecast, new Budget(Budget.ordinaryWork(k, window), hurry));
        }
    }

    long searchedTick() {
        return searchedTick;
    }

    int riderSlot() {
        return riderSlot;
    }

    Forecast forecast() {
        return forecast;
    }
}
