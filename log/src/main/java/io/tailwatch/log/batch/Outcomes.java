package io.tailwatch.log.batch;

import io.tailwatch.log.Overload;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.store.PositionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What became of a batch's positions.
 *
 * @param codes an {@link Outcome}'s or a {@link Overload}'s for each position, or a single one for them all
 */
public record Outcomes(byte[] codes) {
    /** Certainly not saved by this attempt; another leader may take it. */
    public static final Outcomes NOT_PROPOSED = all(Outcome.UNAVAILABLE.code());

    /** It may be in the log, or get there yet. */
    public static final Outcomes HIDDEN = all(Outcome.UNKNOWN.code());

    public static Outcomes all(byte code) {
        return new Outcomes(new byte[] {code});
    }

    /** Copies the first {@code count} codes. */
    public static Outcomes decided(byte[] codes, int count) {
        boolean allAlike = Arrays.equals(codes, 0, count - 1, codes, 1, count);
        return new Outcomes(Arrays.copyOf(codes, allAlike ? 1 : count));
    }

    public static List<Outcomes> readAll(byte[] bytes) {
        var verdicts = new ArrayList<Outcomes>();
        for (var in = new ByteReader(bytes); in.hasMore(); ) {
            verdicts.add(new Outcomes(in.block()));
        }
        return verdicts;
    }

    public static byte[] writeAll(List<Outcomes> verdicts) {
        var out = new ByteWriter(2 * verdicts.size());
        verdicts.forEach(verdict -> out.block(verdict.codes));
        return out.toArray();
    }

    public byte outcome(int position) {
        return codes[codes.length == 1 ? 0 : position];
    }

    /** Writes the codes of a selection of positions to where those came from. */
    public Outcomes spread(int[] indexes, byte[] into) {
        for (int i = 0; i < indexes.length; i++) {
            into[indexes[i]] = outcome(i);
        }
        return decided(into, into.length);
    }

    /** A new array with a code for each position. */
    public byte[] forEachOf(int count) {
        byte[] each = Arrays.copyOf(codes, count);
        if (codes.length == 1) {
            Arrays.fill(each, codes[0]);
        }
        return each;
    }

    Outcomes slice(int from, int count) {
        return codes.length == 1 ? this : decided(Arrays.copyOfRange(codes, from, from + count), count);
    }

    public boolean isAllAccepted() {
        return !any(code -> code != Outcome.ACCEPTED.code());
    }

    public boolean isBusy() {
        return any(code -> code == Overload.BUSY.code());
    }

    public boolean isWorthRetrying() {
        return isBusy() || any(code -> code == Outcome.UNAVAILABLE.code() || code == Outcome.UNKNOWN.code());
    }

    /**
     * What is known after one more attempt. Accepted, conflict and late are final whatever becomes of other attempts,
     * which either came before in the log or change nothing after. Only "not by this attempt" leaves a doubt standing.
     */
    public Outcomes then(Outcomes later) {
        byte[] known = new byte[Math.max(codes.length, later.codes.length)];
        for (int i = 0; i < known.length; i++) {
            boolean stands =
                    isFinal(outcome(i)) || (outcome(i) == Outcome.UNKNOWN.code() && !isFinal(later.outcome(i)));
            known[i] = stands ? outcome(i) : later.outcome(i);
        }
        return decided(known, known.length);
    }

    private static boolean isFinal(byte code) {
        return code == Outcome.ACCEPTED.code() || PositionTable.isRefusal(code);
    }

    public boolean any(IntPredicate test) {
        for (byte code : codes) {
            if (test.test(code)) {
                return true;
            }
        }
        return false;
    }
}
