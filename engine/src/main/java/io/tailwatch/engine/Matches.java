package io.tailwatch.engine;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Vehicles in order of (score, id), each with the ticks since its latest position.
 *
 * @param lagTicks empty unless they are a trail query's
 */
public record Matches(long[] vehicles, long[] scoresDm, int[] silentTicks, int[] lagTicks) {
    private static final int[] NO_LAGS = {};

    public static final Matches NONE = ofSize(0, false);

    public Matches(long[] vehicles, long[] scoresDm, int[] silentTicks) {
        this(vehicles, scoresDm, silentTicks, NO_LAGS);
    }

    /** For the caller to fill. */
    public static Matches ofSize(int size) {
        return ofSize(size, false);
    }

    static Matches ofSize(int size, boolean withLags) {
        return new Matches(new long[size], new long[size], new int[size], withLags ? new int[size] : NO_LAGS);
    }

    private boolean hasLags() {
        return lagTicks.length > 0;
    }

    /** Those that score at most the limit. */
    public Matches within(long limitDm) {
        return first(size(), limitDm);
    }

    /** At most so many of those. */
    public Matches first(int most, long limitDm) {
        int count = Math.min(most, size());
        while (count > 0 && scoresDm[count - 1] > limitDm) {
            count--;
        }
        return first(count);
    }

    private Matches first(int count) {
        return count == size()
                ? this
                : new Matches(
                        Arrays.copyOf(vehicles, count),
                        Arrays.copyOf(scoresDm, count),
                        Arrays.copyOf(silentTicks, count),
                        hasLags() ? Arrays.copyOf(lagTicks, count) : NO_LAGS);
    }

    /** The first k, if only each vehicle's best entry counts. */
    public Matches firstDistinct(int k) {
        LongSet seen = new LongOpenHashSet();
        int[] kept = IntStream.range(0, size())
                .filter(i -> seen.add(vehicles[i]))
                .limit(k)
                .toArray();
        return new Matches(
                Arrays.stream(kept).mapToLong(i -> vehicles[i]).toArray(),
                Arrays.stream(kept).mapToLong(i -> scoresDm[i]).toArray(),
                Arrays.stream(kept).map(i -> silentTicks[i]).toArray(),
                hasLags() ? Arrays.stream(kept).map(i -> lagTicks[i]).toArray() : NO_LAGS);
    }

    public int size() {
        return vehicles.length;
    }

    /** The k-th score, or the limit of the search if it found fewer. */
    public long bar(int k, long limitDm) {
        return size() == k ? scoresDm[k - 1] : limitDm;
    }

    /** The best k of both. Two regions hold a path that is about to move, and it counts once. */
    public Matches merge(Matches other, int k) {
        if (other.size() == 0) {
            return this;
        }
        Matches best = ofSize(Math.min(k, size() + other.size()), other.hasLags());
        int count = 0;
        for (int mine = 0, theirs = 0; count < best.size() && (mine < size() || theirs < other.size()); ) {
            boolean keep = theirs == other.size() || (mine < size() && precedes(mine, other, theirs));
            Matches source = keep ? this : other;
            int at = keep ? mine++ : theirs++;
            // Both regions give it the same score, so its two entries are adjacent.
            if (count == 0 || best.vehicles[count - 1] != source.vehicles[at]) {
                best.vehicles[count] = source.vehicles[at];
                best.scoresDm[count] = source.scoresDm[at];
                if (best.hasLags()) {
                    best.lagTicks[count] = source.lagTicks[at];
                }
                best.silentTicks[count++] = source.silentTicks[at];
            }
        }
        return best.first(count);
    }

    private boolean precedes(int mine, Matches other, int theirs) {
        int order = Long.compare(scoresDm[mine], other.scoresDm[theirs]);
        return order < 0 || (order == 0 && vehicles[mine] < other.vehicles[theirs]);
    }

    public void write(ByteWriter out) {
        out.unsigned(2L * size() + (hasLags() ? 1 : 0));
        for (int i = 0; i < size(); i++) {
            out.unsigned(vehicles[i]).unsigned(scoresDm[i]).unsigned(silentTicks[i]);
        }
        for (int lag : lagTicks) {
            out.unsigned(lag);
        }
    }

    public static Matches read(ByteReader in) {
        int head = in.unsignedInt();
        Matches read = ofSize(head / 2, head % 2 == 1);
        for (int i = 0; i < read.size(); i++) {
            read.vehicles[i] = in.unsigned();
            read.scoresDm[i] = in.unsigned();
            read.silentTicks[i] = in.unsignedInt();
        }
        for (int i = 0; i < read.lagTicks.length; i++) {
            read.lagTicks[i] = in.unsignedInt();
        }
        return read;
    }
}
