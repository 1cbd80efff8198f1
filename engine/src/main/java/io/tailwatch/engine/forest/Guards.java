package io.tailwatch.engine.forest;

import io.tailwatch.model.Query;
import java.util.Arrays;

/**
 * What a search must find. A search of the loaded tick has one <em>place</em>, the rider's newest point, and its <em>guard</em>
 * is the k-th score so far. A search of the next tick has a few places where the rider may be then, and each has a guard a
 * little above its k-th score. Every path that scores at most the guard at some place must be scored.
 *
 * <p>To search once for all places, a path's <em>key</em> is the least over the places of its score there less the place's
 * offset. Any offsets will do, and no path whose key is above the {@link #bar} matters. One thread at a time.
 */
final class Guards {
    static final int MOST_PLACES = 4;

    /** Above any score, and safe to add to. */
    static final long NONE = 1L << 60;

    /** A guard starts from a later rank than k, in case a match leaves, but from at most this much above the k-th score. */
    private static final long SPARE_DM = 150_000;

    /** How far the rider is expected to be from a place: this much, and more if it is quick or was last there long ago. */
    private static final long LEAST_SWAY_DM = 300;

    private static final long SWAY_DM_PER_TICK = 200;
    private static final long MOST_SWAY_DM = 15_000;

    /** How far the k best matches are expected to move. */
    private static final long MATCH_SWAY_DM = 500;

    /** How much a limit may rise beyond what the rider's own move explains. */
    private static final long LIMIT_SWAY_DM = 5000;

    /** Offsets in units stay far under the range of a floor. */
    private static final long MOST_OFFSET_UNITS = 1 << 24;

    int count;

    /** By place, the index in the window of the rider's last point there. */
    final int[] ticks = new int[MOST_PLACES];

    final long[] offsets = new long[MOST_PLACES];
    long bar;

    private final long[] margins = new long[MOST_PLACES];
    private final long[] limits = new long[MOST_PLACES];

    /** By place, the lowest scores so far. */
    private final long[][] best = new long[MOST_PLACES][Query.MAX_K + 2];

    private int k;
    private int ranks;
    private long spareDm;

    void aimAtLoaded(int window, int wanted, long limit) {
        count = 1;
        ticks[0] = window - 1;
        margins[0] = 0;
        limits[0] = limit;
        reset(wanted, 0, 0);
    }

    /**
     * A wrong choice of places or margins costs only time.
     *
     * @param rise by how much the limit rose in the last tick
     */
    void aimAtNext(Stays rider, int wanted, long limit, long rise) {
        choosePlaces(rider);
        long step = longestStep(rider);
        for (int place = 0; place < count; place++) {
            long sway = LEAST_SWAY_DM + 3 * step / 2 + SWAY_DM_PER_TICK * (ticks[0] - ticks[place]);
            margins[place] = Steps.MOST_DM + 2 * Math.min(sway, MOST_SWAY_DM) + MATCH_SWAY_DM;
            // A limit moves by about the way from the rider's oldest point to its next at most. For a rider with one
            // place it moves as it did last.
            long leap = rider.gapDm(0, ticks[place]) * 9 / 8;
            limits[place] = limit + (count > 1 ? leap : Math.clamp(rise + leap / 16, -leap, leap) + LIMIT_SWAY_DM);
        }
        reset(wanted, count > 1 ? 2 : 1, count > 1 ? 3 * SPARE_DM : SPARE_DM);
    }

    /** The newest point, and the newest of each other stay that the rider has come back to before, or has only just left. */
    private void choosePlaces(Stays rider) {
        int[] stayOf = rider.stayOfPoint;
        int newest = stayOf.length - 1;
        count = 1;
        ticks[0] = newest;
        int seen = 0;
        int likely = newest > 0 && rider.sizes[stayOf[newest - 1]] > 1 ? 1 << stayOf[newest - 1] : 0;
        for (int tick = 0; rider.count > 1 && tick <= newest; tick++) {
            if (tick == 0 || stayOf[tick] != stayOf[tick - 1]) {
                likely |= seen & 1 << stayOf[tick];
                seen |= 1 << stayOf[tick];
            }
        }
        likely &= ~(1 << stayOf[newest]);
        for (int tick = newest - 1; tick > newest / 2 && likely != 0 && count < MOST_PLACES; tick--) {
            if ((likely >> stayOf[tick] & 1) != 0) {
                likely &= ~(1 << stayOf[tick]);
                ticks[count++] = tick;
            }
        }
    }

    /** Within a stay, in the newer half of the window. */
    private static long longestStep(Stays rider) {
        long[] points = rider.readings.points;
        long step = 0;
        for (int tick = points.length / 2 + 1; tick < points.length; tick++) {
            if (rider.stayOfPoint[tick] == rider.stayOfPoint[tick - 1]
                    && Math.abs(points[tick] - points[tick - 1]) > step) {
                step = Math.max(step, rider.gapDm(tick, tick - 1));
            }
        }
        return step;
    }

    private void reset(int wanted, int spareRanks, long spare) {
        k = wanted;
        ranks = wanted + spareRanks;
        spareDm = spare;
        for (int place = 0; place < count; place++) {
            Arrays.fill(best[place], 0, ranks, NONE);
            offsets[place] = 0;
        }
        lowerBar();
    }

    /** Takes one path's score at a place. Call {@link #lowerBar} after a batch of them. */
    void offer(int place, long score) {
        long[] top = best[place];
        int at = ranks - 1;
        if (score < top[at]) {
            for (; at > 0 && top[at - 1] > score; at--) {
                top[at] = top[at - 1];
            }
            top[at] = score;
        }
    }

    /** For an estimate from too few scores: takes the last rank to be this far above the k-th. */
    void assumeSpare(long dm) {
        for (int place = 0; place < count; place++) {
            if (best[place][ranks - 1] == NONE) {
                best[place][ranks - 1] = Math.min(NONE, best[place][k - 1] + dm);
            }
        }
    }

    /** How far the last rank is above the k-th at the first place. */
    long spare() {
        return Math.min(spareDm, best[0][ranks - 1] - best[0][k - 1]);
    }

    /** How many scores a guard needs. */
    int ranks() {
        return ranks;
    }

    /** The guard without its margin. */
    long expected(int place) {
        return Math.min(limits[place], Math.min(best[place][ranks - 1], best[place][k - 1] + spareDm));
    }

    long guard(int place) {
        return expected(place) + margins[place];
    }

    boolean isKnown(int place) {
        return expected(place) < NONE / 2;
    }

    /** Sets the offsets so that one bar is tight for every place. Call it before any floor is taken for a key. */
    void alignPlaces(int unitShift) {
        long most = MOST_OFFSET_UNITS << unitShift;
        for (int place = 1; place < count; place++) {
            offsets[place] = isKnown(0) && isKnown(place) ? Math.clamp(guard(place) - guard(0), -most, most) : 0;
        }
        lowerBar();
    }

    void lowerBar() {
        bar = guard(0);
        for (int place = 1; place < count; place++) {
            bar = Math.max(bar, guard(place) - offsets[place]);
        }
    }

    /** The least that the open term can add to a key. */
    long leastOpenTerm() {
        long least = 0;
        for (int place = 1; place < count; place++) {
            least = Math.min(least, -offsets[place]);
        }
        return least;
    }
}
