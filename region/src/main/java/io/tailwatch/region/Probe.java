package io.tailwatch.region;

import io.tailwatch.model.Measure;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.handoff.WindowCodec;
import java.util.Arrays;

/**
 * Asks another region for its k best matches that score at most the limit. It needs nothing from earlier ticks.
 *
 * @param tier see {@link FairShares}
 * @param extraNanos what the query last took in all regions, beyond an ordinary one
 * @param riderPoints its path, or for a trail query its trail
 */
record Probe(
        long query,
        int tier,
        long extraNanos,
        Measure measure,
        int k,
        long[] leftOut,
        long limitDm,
        long[] riderPoints) {
    private static final Measure[] MEASURES = Measure.values();

    @SuppressWarnings("EnumOrdinal")
    byte[] encode() {
        ByteWriter out = new ByteWriter(32 + 4 * riderPoints.length)
                .unsigned(query)
                .unsigned(tier)
                .unsigned(extraNanos)
                .unsigned(measure.ordinal())
                .unsigned(k)
                .unsigned(limitDm);
        out.unsigned(leftOut.length);
        Arrays.stream(leftOut).forEach(out::unsigned);
        WindowCodec.write(riderPoints, 0, riderPoints.length, 0, out.unsigned(riderPoints.length));
        return Arrays.copyOf(out.array(), out.size() + WindowCodec.SLACK);
    }

    /** The start of an encoded probe, which is enough to rank it. */
    record Head(long query, int tier, long extraNanos) {
        static Head read(ByteReader in) {
            return new Head(in.unsigned(), in.unsignedInt(), in.unsigned());
        }
    }

    static Probe read(ByteReader in) {
        Head head = Head.read(in);
        Measure measure = MEASURES[in.unsignedInt()];
        int k = in.unsignedInt();
        long limitDm = in.unsigned();
        long[] leftOut = new long[in.unsignedInt()];
        Arrays.setAll(leftOut, _ -> in.unsigned());
        long[] riderPoints = new long[in.unsignedInt()];
        WindowCodec.read(in, riderPoints);
        return new Probe(head.query, head.tier, head.extraNanos, measure, k, leftOut, limitDm, riderPoints);
    }
}
