package io.tailwatch.region.results;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;

/** The oldest tick of which a store has had results since it started. Each server tells the others, and so they know an outage. */
final class FirstHeldTick {
    private static final String SUBJECT = "first results";

    private final Liveness liveness;
    private long tick = Long.MAX_VALUE;

    FirstHeldTick(Liveness liveness) {
        this.liveness = liveness;
        tell();
    }

    void note(long held) {
        if (held < tick) {
            tick = held;
            tell();
        }
    }

    private void tell() {
        liveness.gossip(SUBJECT, new ByteWriter(0).unsigned(tick).toArray());
    }

    /** Of all the servers that are up, as far as they have told. One that tells nothing may hold any tick. */
    static long ofAll(Liveness liveness) {
        return liveness.members().stream()
                .filter(member -> liveness.isUp(member.id()))
                .mapToLong(member -> liveness.announced(member.id(), SUBJECT)
                        .map(told -> new ByteReader(told).unsigned())
                        .orElse(0L))
                .min()
                .orElse(0);
    }
}
