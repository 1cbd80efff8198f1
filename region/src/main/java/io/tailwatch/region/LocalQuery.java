package io.tailwatch.region;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.Matches;
import io.tailwatch.engine.Watch;
import io.tailwatch.model.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A query whose rider's path is in this region, and what its last search learnt. */
final class LocalQuery {
    static final int FIRST_COSTLY_RANK = 2;

    // CPU nanoseconds for each match, when the query is warm and when it is cold.
    private static final int WARM_NANOS = 250;
    private static final int COLD_NANOS = 5500;

    /** The same a tick over a whole epoch, with its plan and its pairs. */
    private static final int UPKEEP_NANOS = 1000;

    /** Each rank of cost ends at this many times the one before. */
    private static final int RANK_BITS = 4;

    private static final int FIRST_RANK_BITS = 19;

    /** Until its first costly search has been measured. */
    private static final long LEAPT_NANOS = 250_000;

    /**
     * A k-th score is expected to go on rising as it did, plus a margin. That is a quarter of it, but at least the first
     * of these, and at most the second and twice the recent changes in its rise.
     */
    private static final long LEAST_MARGIN_DM = 1000;

    private static final long MOST_MARGIN_DM = 30_000;

    /** From this limit on, a guess that fails is raised in steps: with no limit, most regions would search. */
    private static final long WIDE_DM = 600_000;

    /** A new query looks this far first, as does one whose guess was too low. A region with few paths near the rider would give it no useful limit. */
    private static final long FIRST_MEAN_DM = 8000;

    final Query query;
    final long[] leftOut;

    int slot;

    /** When it started here, if it did not come with a handover. */
    private final long startedTick;
    /** The rider's mean position in {@code centreEpoch}, and its place on the curve. */
    long centre;

    long key;
    long centreEpoch = Long.MIN_VALUE;

    /** What its last search took beyond an ordinary one's, in all regions. */
    long extraNanos;

    private final long firstLimitDm;
    private long kthDm = Watch.NO_LIMIT;
    private long kthTick;

    /** Whether its last search here found fewer than k, and so did not lower the limit. */
    private boolean fellShort;

    private long riseDm;
    private long swingDm;

    /** The highest limit that has been tried since its last result, if the guess failed; else 0. */
    private long raisedDm;

    private long guessDm = Watch.NO_LIMIT;
    private Watches.@Nullable Entry entry;

    LocalQuery(Query query, int slot, long startedTick, int window) {
        firstLimitDm = FIRST_MEAN_DM * window;
        this.startedTick = startedTick;
        this.query = query;
        this.slot = slot;
        leftOut = LongStream.concat(
                        LongStream.of(query.rider()), query.exclude().stream().mapToLong(Long::longValue))
                .toArray();
    }

    /** The watches that these queries used last. */
    static List<Watch> watches(List<LocalQuery> homes) {
        List<Watch> watches = new ArrayList<>(homes.size());
        for (LocalQuery home : homes) {
            if (home.entry != null) {
                watches.add(home.entry.watch());
            }
        }
        return watches;
    }

    boolean coldAt(long tick) {
        return entry == null || entry.idleAt(tick);
    }

    /** What its next search is expected to take. */
    long nanosAt(long tick) {
        return (long) query.k() * (coldAt(tick) ? COLD_NANOS : WARM_NANOS) + extraNanos;
    }

    /**
     * Its cost a tick in the next epoch, beyond what the engine predicts. That is all of it if there was no time to search
     * it. And queries are expected to go on starting where they did lately, so a new one stands for one more in each epoch.
     */
    float unforeseenNanos(long tick, int period) {
        float unsearched = coldAt(tick) ? UPKEEP_NANOS : 0;
        float successor = startedTick > tick - period ? UPKEEP_NANOS + (float) COLD_NANOS / period : 0;
        return query.k() * (unsearched + successor);
    }

    /** For an ordinary rider, 0 if it is warm and 1 if cold. For a costly one, 2 under half a millisecond, 3 under eight, and so on. */
    int rankAt(long tick) {
        if (extraNanos == 0) {
            return coldAt(tick) ? 1 : 0;
        }
        int bits = Long.SIZE - Long.numberOfLeadingZeros(nanosAt(tick) >> FIRST_RANK_BITS);
        return FIRST_COSTLY_RANK + Math.ceilDiv(bits, RANK_BITS);
    }

    /**
     * A limit that its k-th score is likely to be under. Where other regions supply many of the matches, the k-th score
     * here is far too high a one. A rider that has just come here was probed for with about the right limit.
     */
    long guess(Watches watches, long tick) {
        if (coldAt(tick)) {
            long probedDm = entry(watches, tick).probedDm;
            guessDm = probedDm == Watch.NO_LIMIT ? firstLimitDm : probedDm + probedDm / 32;
            kthDm = Watch.NO_LIMIT;
        }
        return guessDm;
    }

    /** Whether its probes should leave before its search here, which is slow or is unlikely to lower their limit. */
    boolean probesAheadAt(long tick) {
        return !coldAt(tick) && guessDm != Watch.NO_LIMIT && (fellShort || extraNanos > 0);
    }

    /** Whether the rider has turned costly in this tick, which puts its query behind the others. After {@link Engine#expect}. */
    boolean noticesLeap() {
        if (entry != null && extraNanos == 0 && entry.watch().hasLeapt(slot)) {
            extraNanos = LEAPT_NANOS;
            return true;
        }
        return false;
    }

    /**
     * There was no time for it. It may have become cheaper, and would never find out from behind the costliest. Its next guess goes on from
     * where this search got to, or it would need the same rounds again, and miss again.
     */
    void missed() {
        extraNanos = Math.ceilDiv(extraNanos, 2);
        long limitDm = Math.max(guessDm, raisedDm);
        guessDm = limitDm == Watch.NO_LIMIT ? limitDm : limitDm + Math.max(0, riseDm);
    }

    /** The limit to try after one that fewer than k were under. */
    long raise(long failedDm) {
        if (failedDm < firstLimitDm) {
            return firstLimitDm;
        }
        long stepDm = 3 * (failedDm - guessDm) + guessDm / 16;
        raisedDm = failedDm >= WIDE_DM && failedDm != firstLimitDm && stepDm < 2 * guessDm
                ? failedDm + stepDm
                : Watch.NO_LIMIT;
        return raisedDm;
    }

    /** Takes the tick's k-th score, or no limit if it has none. */
    void found(long tick, long scoreDm, boolean shared) {
        if (tick != kthTick) {
            boolean follows = tick == kthTick + 1 && kthDm != Watch.NO_LIMIT && scoreDm != Watch.NO_LIMIT;
            long rise = follows ? scoreDm - kthDm : 0;
            swingDm = follows ? Math.max(swingDm / 2, Math.abs(rise - riseDm)) : scoreDm / 64;
            riseDm = rise;
        }
        kthDm = scoreDm;
        kthTick = tick;
        raisedDm = 0;
        long marginDm = LEAST_MARGIN_DM + Math.min(scoreDm / 4, MOST_MARGIN_DM + 2 * swingDm);
        guessDm = shared && scoreDm != Watch.NO_LIMIT ? scoreDm + Math.max(0, riseDm) + marginDm : Watch.NO_LIMIT;
    }

    Matches search(Watches watches, long tick, long limitDm) {
        Watch watch = entry(watches, tick).at(tick);
        Matches matches = watch.search(slot, limitDm);
        extraNanos = watch.extraNanos();
        fellShort = matches.size() < query.k();
        return matches;
    }

    private Watches.Entry entry(Watches watches, long tick) {
        if (entry == null || entry.idleAt(tick)) {
            entry = watches.of(query.id(), query.k(), leftOut, tick);
        }
        return entry;
    }
}
