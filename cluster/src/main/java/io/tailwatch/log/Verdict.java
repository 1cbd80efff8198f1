package io.tailwatch.log;

import io.tailwatch.model.Outcome;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What became of one attempt to save a batch.
 *
 * @param outcomes if decided, a code for each position, or a single one for them all
 */
record Verdict(Kind kind, byte[] outcomes) {
    static final Verdict NOT_PROPOSED = new Verdict(Kind.NOT_PROPOSED, new byte[0]);
    static final Verdict BUSY = new Verdict(Kind.BUSY, new byte[0]);
    static final Verdict FULL = new Verdict(Kind.FULL, new byte[0]);
    static final Verdict TOO_MANY_VEHICLES = new Verdict(Kind.TOO_MANY_VEHICLES, new byte[0]);
    static final Verdict TOO_MANY_REPEATS = new Verdict(Kind.TOO_MANY_REPEATS, new byte[0]);
    static final Verdict HIDDEN = new Verdict(Kind.HIDDEN, new byte[0]);

    private static final Kind[] KINDS = Kind.values();

    /** Ordinals are part of the wire format. */
    enum Kind {
        DECIDED,
        /** Certainly not saved; another leader may take it. */
        NOT_PROPOSED,
        /** Certainly not saved: too much is waiting for the shard. */
        BUSY,
        /** Certainly not saved: a replica is short of disk or memory. */
        FULL,
        /** It may be in the log, or get there yet. */
        HIDDEN,
        /** Certainly not saved: see {@link FloodGate}. */
        TOO_MANY_VEHICLES,
        /** Not saved by this attempt: see {@link FloodGate}. */
        TOO_MANY_REPEATS
    }

    static Verdict decided(byte[] outcomes) {
        return decided(outcomes, outcomes.length);
    }

    /** Copies the first {@code count} outcomes. */
    static Verdict decided(byte[] outcomes, int count) {
        boolean allAlike = Arrays.equals(outcomes, 0, count - 1, outcomes, 1, count);
        return new Verdict(Kind.DECIDED, Arrays.copyOf(outcomes, allAlike ? 1 : count));
    }

    static List<Verdict> readAll(byte[] bytes) {
        var verdicts = new ArrayList<Verdict>();
        for (var in = new ByteReader(bytes); in.hasMore(); ) {
            verdicts.add(new Verdict(KINDS[in.unsignedInt()], in.block()));
        }
        return verdicts;
    }

    @SuppressWarnings("EnumOrdinal")
    static byte[] writeAll(List<Verdict> verdicts) {
        var out = new ByteWriter(3 * verdicts.size());
        verdicts.forEach(verdict -> out.unsigned(verdict.kind.ordinal()).block(verdict.outcomes));
        return out.toArray();
    }

    /** What is certain if another copy of the attempt is under way: "not by this attempt" then says nothing. */
    Verdict ofOneCopy() {
        for (byte code : outcomes) {
            if (code == Outcome.UNAVAILABLE.code() || code == Outcome.EXPIRED.code()) {
                return HIDDEN;
            }
        }
        return kind == Kind.DECIDED ? this : HIDDEN;
    }

    byte outcome(int position) {
        return outcomes[outcomes.length == 1 ? 0 : position];
    }
}
