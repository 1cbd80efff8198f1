package io.tailwatch.consensus.ratis;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;

/**
 * The leaders that have lately been deposed for a stall which was over before a successor could have served. Each server gossips its last, so the
 * whole cluster learns from one, however many shards it has. Thread-safe.
 */
record FalseAlarms(Liveness liveness) {
    static final long KEPT_MILLIS = 60_000;

    private static final String SUBJECT = "false alarm";

    void note(int leader) {
        liveness.gossip(
                SUBJECT,
                new ByteWriter(16).signed(liveness.nowMillis()).unsigned(leader).toArray());
    }

    /** One such leader may have a bad host. With several, a successor is as likely to stall. */
    long leaders() {
        long since = liveness.nowMillis() - KEPT_MILLIS;
        return liveness.members().stream()
                .flatMap(member -> liveness.announced(member.id(), SUBJECT).stream())
                .map(ByteReader::new)
                .filter(in -> in.signed() > since)
                .mapToInt(ByteReader::unsignedInt)
                .distinct()
                .count();
    }
}
