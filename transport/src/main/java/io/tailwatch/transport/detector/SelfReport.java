package io.tailwatch.transport.detector;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.BitSet;

/**
 * What a failure detector announces of itself.
 *
 * @param allowedSilence nanoseconds; more than usual while its own steps come late
 * @param stalls how many of them have, since it started
 * @param missed the peers that it suspects, or is about to
 * @param aside the servers that stand aside: itself, and those that answer it
 */
record SelfReport(boolean hasMajority, long allowedSilence, long stalls, BitSet missed, BitSet aside) {
    static final String SUBJECT = "health";
    static final SelfReport NONE = new SelfReport(false, DetectorTimes.SILENCE, 0, new BitSet(), new BitSet());

    static SelfReport read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new SelfReport(
                in.unsigned() == 1,
                in.unsigned(),
                in.unsigned(),
                BitSet.valueOf(in.block()),
                BitSet.valueOf(in.block()));
    }

    byte[] write() {
        return new ByteWriter(32)
                .unsigned(hasMajority ? 1 : 0)
                .unsigned(allowedSilence)
                .unsigned(stalls)
                .block(missed.toByteArray())
                .block(aside.toByteArray())
                .toArray();
    }
}
