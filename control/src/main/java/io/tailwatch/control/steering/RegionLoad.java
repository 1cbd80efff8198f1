package io.tailwatch.control.steering;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import java.util.Optional;

/**
 * How busy a server's region has been in its last few ticks. It travels with heartbeats, so every server knows why there are so many teams.
 *
 * @param percent of a tick that its matching takes, with all of its threads
 * @param hasWork whether it has paths, and the cluster has queries
 */
public record RegionLoad(int percent, boolean hasWork) {
    public static final String SUBJECT = "busy";

    /** From any thread. */
    public void announce(Liveness liveness) {
        liveness.gossip(
                SUBJECT,
                new ByteWriter(4).unsigned(percent).unsigned(hasWork ? 1 : 0).toArray());
    }

    public static Optional<RegionLoad> of(Liveness liveness, int server) {
        return liveness.announced(server, SUBJECT)
                .map(ByteReader::new)
                .map(in -> new RegionLoad(in.unsignedInt(), in.unsigned() == 1));
    }
}
