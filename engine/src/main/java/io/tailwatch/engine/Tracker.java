package io.tailwatch.engine;

import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Follows one rider for every watch that asks the same question about it, and tells when the rider's path no longer
 * continues the one that the forecast is for. Sharing is safe because any sequence of searches gives exact answers.
 */
final class Tracker {
    private final PathStore paths;
    private final int window;
    private final Forecast forecast;
    private final Rider rider;
    private final ReentrantLock lock = new ReentrantLock();
    private long searchedTick = Long.MIN_VALUE;

    // The last answer, which stands until the next load.
    private Matches answer = Matches.NONE;
    private long answerLoad = Forecast.UNKNOWN;
    private long answerLimit;

    /** The searched tick's answers whose k-th score is under this have outlived the loads made since the first. */
    private long standsBelow;

    /** Whether one of them rests on something that a later load could change unseen. */
    private boolean fragile;

    /** How many open watches share it. */
    int watches;

    /** Where the last {@link Convoy} that it joined keeps its answer. */
    int seat;

    Tracker(PathStore paths, Horizon horizon, int k, long[] leftOut) {
        this.paths = paths;
        window = horizon.window();
        forecast = new Forecast(paths, horizon, k, leftOut);
        rider = forecast.rider;
    }

    /** The points are used only if the slot is {@link Engine#ABSENT}. */
    Matches search(Search search, int slot, long[] riderPoints, long limitDm) {
        lock.lock();
        try {
            if (slot == Engine.ABSENT) {
                followRemote(search, riderPoints);
            } else if (slot != rider.slot()) {
                startOver(slot, 0);
            }
            return watches > 1 ? sharedAnswer(search, limitDm) : answer(search, limitDm);
        } finally {
            lock.unlock();
        }
    }

    private void followRemote(Search search, long[] points) {
        if (!continues(points)) {
            startOver(Engine.ABSENT, window);
            System.arraycopy(points, 0, rider.remotePoints(), 0, window);
            return;
        }
        long before = rider.latest();
        System.arraycopy(points, 0, rider.remotePoints(), 0, window);
        if (searchedTick == paths.tick() && rider.latest() != before) {
            search.followRider(forecast, before);
            answerLoad = Forecast.UNKNOWN;
            fragile = true;
        }
    }

    private void startOver(int slot, int remotePoints) {
        fragile = true;
        forecast.forget();
        answerLoad = Forecast.UNKNOWN;
        rider.become(slot, new long[remotePoints]);
    }

    private boolean continues(long[] points) {
        long[] remoteRider = rider.remotePoints();
        if (remoteRider.length == 0 || searchedTick > paths.tick() || searchedTick <= paths.tick() - window) {
            return false;
        }
        int passed = (int) (paths.tick() - searchedTick);
        // Within a tick the newest point may be amended.
        int end = passed == 0 ? window - 1 : window;
        return Arrays.equals(remoteRider, passed, end, points, 0, end - passed);
    }

    /** Only shared answers are kept: keeping all for a tick would have the garbage collector copy them. */
    private Matches sharedAnswer(Search search, long limitDm) {
        if (answerLoad != paths.loads() || answerLimit != limitDm) {
            answer = answer(search, limitDm);
            answerLoad = paths.loads();
            answerLimit = limitDm;
        }
        return answer;
    }

    private Matches answer(Search search, long limitDm) {
        enterTick();
        Matches matches = search.run(forecast, limitDm);
        fragile |= forecast.trail != null;
        return matches;
    }

    private void enterTick() {
        if (searchedTick != paths.tick()) {
            searchedTick = paths.tick();
            standsBelow = Pairs.NEVER;
            fragile = false;
        }
    }

    /**
     * Locks it for a {@link Convoy}, if this is the tick's first search for an ordinary rider in this region and nobody
     * else is making it. Then call {@link #leaveConvoy}.
     */
    boolean joinConvoy() {
        if (!lock.tryLock()) {
            return false;
        }
        boolean local = rider.slot() != Engine.ABSENT && !rider.gone();
        if (awaitsSearch() && local && forecast.ordinary()) {
            enterTick();
            return true;
        }
        lock.unlock();
        return false;
    }

    void leaveConvoy() {
        lock.unlock();
    }

    /** Also after ticks that had no time for it, or a region that is late would search the slow way and stay late. */
    boolean awaitsSearch() {
        return searchedTick < paths.tick();
    }

    /** Starts loading its state; see {@link Prefetch}. Safe while another thread searches. */
    long touch() {
        return (lock.isLocked() ? 1 : 0)
                + forecast.guard
                + forecast.sleepers.touch()
                + forecast.pairs.touch()
                + forecast.sketch.centre()
                + rider.slot();
    }

    /** For a tick that has just been loaded again. */
    void followLoad(Search search) {
        if (searchedTick == paths.tick()) {
            long lowest = search.followLoad(forecast);
            standsBelow = fragile ? Reviser.EVERYTHING : Math.min(standsBelow, lowest);
        }
    }

    int k() {
        return forecast.k;
    }

    long standsBelow() {
        return standsBelow;
    }

    /** Its forecast is about to move on to the next epoch. */
    void leaveEpoch() {
        fragile = true;
    }

    long searchedTick() {
        return searchedTick;
    }

    Forecast forecast() {
        return forecast;
    }
}
