package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.prediction.Sketches.Lanes;
import io.tailwatch.engine.prediction.Sketches.Sketch;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.SlotKeys;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;
import java.util.function.LongToIntFunction;

/**
 * Promotes to tracked candidates the deferred candidates that could be in a result. A deferred candidate is <em>due</em> if the k-th
 * score has reached its lasting lower bound. It is promoted only if that score also reaches the lower bound of the whole window, which
 * the two sketches give. If not, its lasting lower bound takes in the ticks that have come since. One thread at a time.
 */
final class Promoter {
    /** More than this many are promoted so many at a time, least lower bound first, as the first may lower the bar for the others. */
    private static final int FEW = 4;

    /** After so many more than k have been read, least lower bound first, the bar is near its last value. */
    private static final int SAMPLE = 128;

    /** So many more than 2k tell well enough whether a tally would be cheaper. */
    private static final int FIRST_SAMPLE = 24;

    /** So many sketches are fetched at once. */
    private static final int FETCHED = 128;

    private final PathStore paths;
    private final Sketches sketches;
    private final Sketcher sketcher;
    private final TermReader reader;
    private final TrackedFilter filter;
    private final Prefetch prefetch = new Prefetch();
    private final Listing due = new Listing();
    private final Listing promoted = new Listing();
    private final Listing lowest = new Listing();
    private final Forecast[] alone = new Forecast[1];
    private final long[] gaps = new long[FETCHED];
    private long[] reached = {};
    private int fetched;

    Promoter(Indexes indexes, Sketcher sketcher, TermReader reader) {
        sketches = indexes.sketches;
        paths = indexes.paths;
        filter = new TrackedFilter(indexes.paths);
        this.sketcher = sketcher;
        this.reader = reader;
    }

    /**
     * Unless a forecast is then crowded or has no threshold, none of its deferred candidates or tallied paths scores at most both its
     * bar, as given, and its k-th score.
     */
    void promote(Forecast[] forecasts, long[] bars, int count) {
        for (int i = 0; i < count; i++) {
            HotspotTally tally = forecasts[i].tally;
            if (tally != null) {
                promoteTallied(forecasts[i], tally, bars[i]);
            }
        }
        due.clear();
        long words = 0;
        for (int i = 0; i < count; i++) {
            int rider = forecasts[i].question.rider.slot();
            words += rider == Engine.ABSENT ? 0 : sketches.touch(Sketches.address(rider));
        }
        prefetch.keep(words);
        for (int i = 0; i < count; i++) {
            forecasts[i].deferred.listDue(bars[i], due);
            due.close();
        }
        fetched = 0;
        promoted.clear();
        for (int i = 0; i < count; i++) {
            forecasts[i].due = due.end(i) - due.start(i);
            int found = forecasts[i].due == 0 ? 0 : findReached(forecasts[i], due.start(i), due.end(i), bars[i]);
            if (found > FEW) {
                DeferredCandidates deferred = forecasts[i].deferred;
                promoteLowestFirst(forecasts[i], found, key -> deferred.promote(SlotKeys.slot(key)));
            } else {
                for (int n = 0; n < found; n++) {
                    promoted.add(forecasts[i].deferred.promote(SlotKeys.slot(reached[n])));
                }
            }
            promoted.close();
        }
        reader.candidate(forecasts, promoted);
    }

    private void promoteTallied(Forecast forecast, HotspotTally tally, long bar) {
        reserve(tally.size());
        int count = filter.dropTracked(forecast.tracked, reached, tally.list(bar, reached));
        promoteLowestFirst(
                forecast,
                count,
                key -> forecast.tracked.admits(SlotKeys.lowerBound(key), paths.vehicle(SlotKeys.slot(key)))
                        ? SlotKeys.slot(key)
                        : Engine.ABSENT);
    }

    private void reserve(int count) {
        if (count > reached.length) {
            reached = LongArrays.grow(reached, count, 0);
        }
    }

    private int findReached(Forecast forecast, int from, int to, long bar) {
        reserve(to - from);
        Sketch rider = sketcher.of(forecast.question.rider);
        Lanes lasting = forecast.index().lasting();
        int found = 0;
        for (int first = from, end; first < to; first = end) {
            end = Math.min(to, first + FETCHED);
            if (end > fetched) {
                int more = Math.min(due.size, fetched + FETCHED);
                prefetch.keep(sketches.touch(due.slots, fetched, more, due.addresses));
                fetched = more;
            }
            sketches.compare(rider, lasting, due.addresses, first, end, gaps);
            for (int i = first; i < end; i++) {
                long lowerBound = sketches.wholeLowerBound(gaps[i - first]);
                reached[found] = SlotKeys.of(lowerBound, due.numbers[i]);
                found += (int) ((lowerBound - bar - 1) >>> 63);
                forecast.deferred.set(due.numbers[i], due.slots[i], sketches.lowerBound(gaps[i - first], lasting));
            }
        }
        return found;
    }

    /** @param promote gives a key's slot, or none if it loses a tie */
    private void promoteLowestFirst(Forecast forecast, int count, LongToIntFunction promote) {
        TrackedCandidates tracked = forecast.tracked;
        LongHeapPriorityQueue queue = new LongHeapPriorityQueue(reached, count);
        alone[0] = forecast;
        while (canEnter(queue, tracked)) {
            if (tracked.size() > FIRST_SAMPLE + 2 * forecast.question.k
                    && forecast.mayAskForTally()
                    && wouldPass(forecast.trackedWorthATally(), forecast, queue.size())) {
                forecast.askForTally();
                return;
            }
            if (tracked.size() > SAMPLE + forecast.question.k) {
                if (wouldPass(
                        forecast.mostTracked(Math.min(forecast.threshold, tracked.bar())), forecast, queue.size())) {
                    forecast.crowded = true;
                    return;
                }
            }
            int most = Math.max(FEW + tracked.size() / 16, forecast.question.k - tracked.size());
            lowest.clear();
            while (lowest.size < most && canEnter(queue, tracked)) {
                int slot = promote.applyAsInt(queue.dequeueLong());
                if (slot != Engine.ABSENT) {
                    lowest.add(slot);
                }
            }
            lowest.close();
            reader.candidate(alone, lowest);
        }
    }

    /**
     * Whether it would have over so many tracked candidates, with those in the queue whose lower bounds the bar still reaches. The
     * queue starts {@link #reached}.
     */
    private boolean wouldPass(int most, Forecast forecast, int waiting) {
        // Nearly all tallied paths that tie lose by their ids, and are not read.
        long bar = Math.min(forecast.threshold, forecast.tracked.bar() - (forecast.tally == null ? 0 : 1));
        int room = most - forecast.tracked.size();
        return waiting > room
                && Arrays.stream(reached, 0, waiting)
                                .filter(key -> SlotKeys.lowerBound(key) <= bar)
                                .count()
                        > room;
    }

    private static boolean canEnter(LongHeapPriorityQueue queue, TrackedCandidates tracked) {
        return !queue.isEmpty() && SlotKeys.lowerBound(queue.firstLong()) <= tracked.bar();
    }
}
