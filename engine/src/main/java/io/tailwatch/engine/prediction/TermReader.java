package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Engine;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import io.tailwatch.engine.store.Ranking;
import io.tailwatch.roads.Point;
import io.tailwatch.roads.distance.Distances;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Reads a pair's terms: the distances between the rider and a path, tick by tick. It gathers the points of many pairs
 * before it asks for any distance, so that their cache misses overlap.
 */
final class TermReader {
    // What a pair lacks: its tail or not, and above that how many head terms.
    private static final int LACKS_TAIL = 1;
    private static final int ONE_TERM = 2;

    /** Bounds the arrays of one read, however many pairs are listed and however long the window is. */
    private static final int MOST_TERMS = 1 << 14;

    private final PathStore paths;
    private final Horizon horizon;
    private final Distances distances;
    private final Prefetch prefetch = new Prefetch();
    private long[] riderPoints = new long[1024];
    private long[] pathPoints = new long[1024];
    private long[] terms = new long[1024];

    // By listed pair.
    private int[] slots = {};
    private int[] owners = {};
    private int[] lacks = {};
    private long[] latest = {};

    /** The listed pairs that lack only the newest term, and those that lack more. */
    private int[] current = {};

    private int[] behind = {};
    private int currentCount;
    private int behindCount;

    /** The paths whose rings are about to be read. */
    private int[] rings = {};

    private int queued;

    TermReader(Indexes indexes) {
        paths = indexes.paths;
        horizon = indexes.horizon;
        distances = indexes.roads.newDistances();
    }

    /** Brings the listed pairs' heads and tails up to the loaded tick, and strikes those whose paths were removed. Their owners must have one index. */
    void readEnds(Listing due) {
        if (due.size == 0) {
            return;
        }
        PathIndex index = due.owner(0).index;
        int head = index.head();
        int tail = index.tail();
        int window = horizon.window();
        survey(due, head, LACKS_TAIL);
        paths.latest(slots, due.size, latest);
        for (int i = 0; i < due.size; i++) {
            if (latest[i] == Point.NONE) {
                due.pairs[i] = Listing.STRUCK;
                lacks[i] = 0;
            }
        }
        sortByLack(due.size, ONE_TERM);
        // In a ring the head and the tail are next to each other.
        touchRings(due, window - Math.max(1, head), Math.max(0, tail - 1));
        reserve(currentCount);
        for (int n = 0; n < currentCount; n++) {
            riderPoints[n] = due.owner(owners[current[n]]).question.rider.latest();
            pathPoints[n] = latest[current[n]];
        }
        queued = currentCount;
        read();
        for (int n = 0; n < currentCount; n++) {
            due.owner(owners[current[n]]).pairs.extendHead(due.pairs[current[n]], terms, n, 1);
        }
        readBehind(due, window, head, tail);
    }

    /** Reads the head terms before this index of the window and the tails that the pairs which are behind lack. */
    private void readBehind(Listing listing, int headEnd, int head, int tail) {
        int together = Math.max(1, MOST_TERMS / (head + tail + 1));
        for (int from = 0; from < behindCount; from += together) {
            int to = Math.min(behindCount, from + together);
            reserve((to - from) * (head + tail));
            for (int n = from; n < to; n++) {
                int i = behind[n];
                int missing = lacks[i] / ONE_TERM;
                queue(listing.owner(owners[i]), slots[i], headEnd - missing, missing + (lacks[i] & LACKS_TAIL) * tail);
            }
            read();
            for (int n = from, at = 0; n < to; n++) {
                int i = behind[n];
                at = takeHead(listing, i, at);
                if ((lacks[i] & LACKS_TAIL) != 0) {
                    listing.owner(owners[i]).pairs.setTail(listing.pairs[i], head, terms, at, tail);
                    at += tail;
                }
            }
        }
    }

    /** Completes the first period of the heads of pairs left from the cycle before, which is now the key's newest block. */
    void readLastHeads(Listing carried, PathIndex index) {
        int end = index.tail() + horizon.keyTicks();
        survey(carried, horizon.period(), 0);
        sortByLack(carried.size, 0);
        touchRings(carried, end - horizon.period(), end - 1);
        readBehind(carried, end, horizon.period(), 0);
    }

    /** For one owner's pairs. It also names their vehicles. */
    void readKeys(Listing unread) {
        Forecast forecast = unread.owner(0);
        survey(unread, 0, 0);
        touchKeys(unread);
        reserve(unread.size * horizon.keyTicks());
        for (int i = 0; i < unread.size; i++) {
            queue(forecast, slots[i], forecast.index.tail(), horizon.keyTicks());
        }
        read();
        for (int i = 0; i < unread.size; i++) {
            long vehicle =
                    forecast.question.leavesOut(paths.vehicle(slots[i])) ? Ranking.LEFT_OUT : paths.vehicle(slots[i]);
            forecast.pairs.setKey(unread.pairs[i], vehicle, terms, i * horizon.keyTicks());
        }
    }

    /** Notes each listed pair's slot and owner, and what it lacks of a head this long and, if wanted, of its tail. */
    private void survey(Listing listing, int head, int tailWanted) {
        int room = listing.size + listing.ownerCount() + 1;
        if (room > slots.length) {
            slots = new int[2 * room];
            owners = new int[2 * room];
            lacks = new int[2 * room];
            latest = new long[2 * room];
            current = new int[2 * room];
            behind = new int[2 * room];
            rings = new int[2 * room];
        }
        for (int owner = 0; owner < listing.ownerCount(); owner++) {
            Pairs pairs = listing.owner(owner).pairs;
            for (int i = listing.start(owner); i < listing.end(owner); i++) {
                int pair = listing.pairs[i];
                slots[i] = pairs.slot(pair);
                owners[i] = owner;
                lacks[i] =
                        Math.max(0, head - pairs.headRead(pair)) * ONE_TERM + (pairs.tailRead(pair) ? 0 : tailWanted);
            }
        }
    }

    /** Without branches, as they would often be mispredicted. */
    private void sortByLack(int count, int lackOfCurrent) {
        int currents = 0;
        int behinds = 0;
        for (int i = 0; i < count; i++) {
            int differs = -(lacks[i] ^ lackOfCurrent) >>> 31;
            current[currents] = i;
            behind[behinds] = i;
            currents += 1 - differs;
            behinds += differs & -lacks[i] >>> 31;
        }
        currentCount = currents;
        behindCount = behinds;
    }

    private void touchRings(Listing listing, int first, int last) {
        if (behindCount > 0) {
            for (int n = 0; n < behindCount; n++) {
                rings[n] = slots[behind[n]];
            }
            prefetch.keep(paths.touch(rings, withRiders(listing, behindCount), first, last));
        }
    }

    private void touchKeys(Listing unread) {
        long words = 0;
        for (int i = 0; i < unread.size; i++) {
            rings[i] = slots[i];
            words += paths.vehicle(slots[i]);
        }
        int count = withRiders(unread, unread.size);
        prefetch.keep(words + paths.touchWhole(rings, count));
    }

    /** Adds the owners' riders to this many {@link #rings}, and returns the new number. */
    private int withRiders(Listing listing, int count) {
        for (int owner = 0; owner < listing.ownerCount(); owner++) {
            rings[count] = listing.owner(owner).question.rider.slot();
            count += rings[count] == Engine.ABSENT ? 0 : 1;
        }
        return count;
    }

    private int takeHead(Listing listing, int i, int at) {
        int missing = lacks[i] / ONE_TERM;
        listing.owner(owners[i]).pairs.extendHead(listing.pairs[i], terms, at, missing);
        return at + missing;
    }

    private void queue(Forecast forecast, int slot, int from, int count) {
        forecast.question.rider.copy(from, count, riderPoints, queued);
        paths.copy(slot, from, count, pathPoints, queued);
        queued += count;
    }

    private void reserve(int count) {
        if (queued + count > terms.length) {
            riderPoints = LongArrays.grow(riderPoints, queued + count);
            pathPoints = Arrays.copyOf(pathPoints, riderPoints.length);
            terms = new long[riderPoints.length];
        }
    }

    private void read() {
        distances.between(riderPoints, 0, pathPoints, 0, queued, terms);
        paths.lookups.add(queued);
        queued = 0;
    }
}
