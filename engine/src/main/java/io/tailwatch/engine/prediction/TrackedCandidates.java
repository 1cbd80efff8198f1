package io.tailwatch.engine.prediction;

import io.tailwatch.engine.Matches;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.engine.store.Prefetch;
import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The paths whose exact scores a watch keeps. A tracked candidate has all its terms in a ring, so a tick reads one distance for it,
 * and takes off the term that leaves. After {@link #rank} the k best come first, in order.
 */
final class TrackedCandidates {
    /** Above any score, and safe to add to. */
    static final long NEVER = Long.MAX_VALUE / 4;

    /** Stands in a ring for a term of this much or more. When it leaves, the candidate is read again. */
    private static final int LARGE = Character.MAX_VALUE;

    private static final int SCORE = 0;
    private static final int VEHICLE = 1;

    /** The slot, and in the high half where the candidate's part of a tile starts. An unused entry holds a free part. */
    private static final int SLOT = 2;

    private static final int FIELDS = 3;

    /** A tile has so many ticks of every ring, so that neither one tick of all candidates nor one's ring takes many cache lines. */
    private static final int TILE = 8;

    private final int window;
    private int k;
    private long[] entries = LongArrays.EMPTY_ARRAY;
    private char[] rings = CharArrays.EMPTY_ARRAY;
    private int room;
    private int size;

    /** The tick that the scores are for. */
    long tick;

    TrackedCandidates(int window, int k) {
        this.window = window;
        this.k = k;
    }

    void setK(int newK) {
        k = newK;
        rank(0);
    }

    int size() {
        return size;
    }

    long bytes() {
        return (long) room * (Long.BYTES * FIELDS + Character.BYTES * TILE * tiles());
    }

    private int tiles() {
        return (window + TILE - 1) / TILE;
    }

    void clear() {
        size = 0;
    }

    /** Also gives up the room. */
    void empty() {
        size = 0;
        room = 0;
        entries = LongArrays.EMPTY_ARRAY;
        rings = CharArrays.EMPTY_ARRAY;
    }

    int slot(int candidate) {
        return (int) entries[candidate * FIELDS + SLOT];
    }

    long score(int candidate) {
        return entries[candidate * FIELDS + SCORE];
    }

    /** The k-th score, or {@link #NEVER}. */
    long bar() {
        return size < k ? NEVER : score(k - 1);
    }

    /** Whether the vehicle would be among the k best with this score. */
    boolean admits(long score, long vehicle) {
        return score < bar() || (score == bar() && vehicle < entries[(k - 1) * FIELDS + VEHICLE]);
    }

    /** Makes room for this many more tracked candidates. */
    void reserve(int count) {
        if (size + count > room) {
            resize(roomFor(size + count));
        }
    }

    /** The caller must have made room, and must {@link #setWindow set its terms}. */
    int add(int slot, long vehicle) {
        entries[size * FIELDS + VEHICLE] = vehicle;
        entries[size * FIELDS + SLOT] = (long) part(size) << 32 | slot;
        return size++;
    }

    /** The last tracked candidate takes its number. */
    void remove(int candidate) {
        swap(candidate, --size);
    }

    /** Gives up room that it is far from needing. */
    void trim() {
        if (room > 2 * roomFor(size)) {
            resize(roomFor(size));
        }
    }

    /** A rider with neighbours has about 2k tracked candidates, and most probes one or two. */
    private int roomFor(int count) {
        return count + Math.max(count / 4, Math.min(count, k)) + 2;
    }

    /** Takes all of a tracked candidate's terms. Tick t's is at t modulo the window. */
    void setWindow(int candidate, long[] terms, int at) {
        long score = 0;
        for (int first = 0, cell = part(candidate); first < window; first += TILE, cell += room * TILE) {
            for (int i = 0, count = Math.min(TILE, window - first); i < count; i++) {
                long term = terms[at + first + i];
                rings[cell + i] = (char) Math.min(term, LARGE);
                score += term;
            }
        }
        entries[candidate * FIELDS + SCORE] = score;
    }

    /** Takes one tick's term of every tracked candidate. False if one's score is lost, and now negative. */
    boolean step(int place, long[] terms, int at) {
        int row = place / TILE * room * TILE + place % TILE;
        long signs = 0;
        for (int candidate = 0; candidate < size; candidate++) {
            int cell = row + part(candidate);
            long left = rings[cell];
            long term = terms[at + candidate];
            rings[cell] = (char) Math.min(term, LARGE);
            long score = left == LARGE ? -NEVER : score(candidate) + term - left;
            entries[candidate * FIELDS + SCORE] = score;
            signs |= score;
        }
        return signs >= 0;
    }

    /** Ranks the tracked candidates from this one on among those before it, which are ranked. */
    void rank(int from) {
        for (int candidate = Math.max(1, from); candidate < size; candidate++) {
            for (int at = candidate, ahead = Math.min(candidate, k) - 1;
                    ahead >= 0 && precedes(at, ahead);
                    at = ahead--) {
                swap(at, ahead);
            }
        }
    }

    private boolean precedes(int candidate, int other) {
        return score(candidate) < score(other)
                || (score(candidate) == score(other)
                        && entries[candidate * FIELDS + VEHICLE] < entries[other * FIELDS + VEHICLE]);
    }

    private void swap(int candidate, int other) {
        for (int field = 0; field < FIELDS; field++) {
            long own = entries[candidate * FIELDS + field];
            entries[candidate * FIELDS + field] = entries[other * FIELDS + field];
            entries[other * FIELDS + field] = own;
        }
    }

    /** The k best of those that score at most the limit. */
    Matches best(long limit, PathStore paths) {
        int count = Math.min(k, size);
        while (count > 0 && score(count - 1) > limit) {
            count--;
        }
        Matches best = Matches.ofSize(count);
        copyBest(best, paths);
        return best;
    }

    /** As many as fill the arrays. */
    void copyBest(Matches into, PathStore paths) {
        long[] vehicles = into.vehicles();
        long[] scores = into.scoresDm();
        int[] silentTicks = into.silentTicks();
        for (int candidate = 0; candidate < vehicles.length; candidate++) {
            vehicles[candidate] = entries[candidate * FIELDS + VEHICLE];
            scores[candidate] = score(candidate);
            silentTicks[candidate] = paths.silentTicks(slot(candidate));
        }
    }

    private int part(int candidate) {
        return (int) (entries[candidate * FIELDS + SLOT] >>> 32);
    }

    private void resize(int newRoom) {
        char[] resized = new char[tiles() * newRoom * TILE];
        for (int tile = 0; tile < tiles(); tile++) {
            for (int candidate = 0; candidate < size; candidate++) {
                System.arraycopy(
                        rings,
                        tile * room * TILE + part(candidate),
                        resized,
                        (tile * newRoom + candidate) * TILE,
                        TILE);
            }
        }
        entries = Arrays.copyOf(entries, newRoom * FIELDS);
        for (int candidate = 0; candidate < newRoom; candidate++) {
            entries[candidate * FIELDS + SLOT] = ((long) candidate * TILE) << 32 | slot(candidate);
        }
        rings = resized;
        room = newRoom;
    }

    /** See {@link Prefetch}. Safe while another thread searches. */
    long touchArrays() {
        return (long) entries.length + rings.length;
    }

    /** The next step. */
    long touch() {
        return Prefetch.touch(entries, size * FIELDS);
    }

    /** The same for the tile that {@link #step} will use. */
    long touchTile(int place) {
        long words = 0;
        int first = place / TILE * room * TILE;
        for (int at = first + room * TILE - 1; at >= first; at -= Prefetch.SHORTS_PER_LINE) {
            words += rings[at];
        }
        return words + (room == 0 ? 0 : rings[first]);
    }
}
