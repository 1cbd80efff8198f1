package io.tailwatch.client;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.PositionBatch;
import java.util.Arrays;
import java.util.List;

/**
 * What became of each position of a batch. {@code UNKNOWN} and {@code UNAVAILABLE} appear only if the client gave up,
 * or if during a move only one of the two clusters saved the position.
 *
 * @param codes an {@link Outcome#code()} for each position, in the batch's order
 * @param byCluster during a move, the old and the new cluster's own receipts; otherwise empty
 */
public record Receipt(long tick, byte[] codes, List<Receipt> byCluster) {
    public Receipt(long tick, byte[] codes) {
        this(tick, codes, List.of());
    }

    static Receipt unknown(PositionBatch batch) {
        byte[] codes = new byte[batch.size()];
        Arrays.fill(codes, Outcome.UNKNOWN.code());
        return new Receipt(batch.tick(), codes);
    }

    static Receipt ofBoth(Receipt old, Receipt next) {
        byte[] codes = old.codes.clone();
        for (int i = 0; i < codes.length; i++) {
            if (codes[i] != next.codes[i]) {
                codes[i] = ofBoth(old.outcome(i), next.outcome(i)).code();
            }
        }
        return new Receipt(old.tick, codes, List.of(old, next));
    }

    /** The outcomes differ. A cluster whose map lacks the road has no say, and one that alone saved it leaves it unknown. */
    private static Outcome ofBoth(Outcome one, Outcome other) {
        if (one == Outcome.INVALID || other == Outcome.INVALID) {
            return one == Outcome.INVALID ? other : one;
        }
        if (maybeSaved(one) || maybeSaved(other)) {
            return Outcome.UNKNOWN;
        }
        return one.compareTo(other) < 0 ? one : other;
    }

    private static boolean maybeSaved(Outcome outcome) {
        return outcome == Outcome.ACCEPTED || outcome == Outcome.UNKNOWN;
    }

    public Outcome outcome(int index) {
        return Outcome.ofCode(codes[index]);
    }

    public int count(Outcome outcome) {
        byte wanted = outcome.code();
        int count = 0;
        for (byte code : codes) {
            count += code == wanted ? 1 : 0;
        }
        return count;
    }
}
