package io.tailwatch.control.steering;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.Member;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How many paths a server's heap has room for, and whether its region has had to refuse what a map gives it.
 *
 * @param refusedMap the map under which {@code refusedTick} did not fit; 0 if the last tick did
 */
public record RegionRoom(long paths, long refusedMap, long refusedTick) {
    private static final String SUBJECT = "paths";

    /** From any thread. A refusal costs results until it is heard, so it goes out at once. */
    public void announce(Liveness liveness) {
        byte[] said = new ByteWriter(24)
                .unsigned(paths)
                .unsigned(refusedMap)
                .signed(refusedTick)
                .toArray();
        if (isFull()) {
            liveness.announce(SUBJECT, said);
        } else {
            liveness.gossip(SUBJECT, said);
        }
    }

    boolean isFull() {
        return refusedMap > 0;
    }

    static Optional<RegionRoom> of(Liveness liveness, int server) {
        return liveness.announced(server, SUBJECT)
                .map(ByteReader::new)
                .map(in -> new RegionRoom(in.unsigned(), in.unsigned(), in.signed()));
    }

    /** A line for each server whose region is full. */
    public static Stream<String> problems(Liveness liveness) {
        return liveness.members().stream()
                .map(Member::id)
                .filter(server -> liveness.isUp(server)
                        && of(liveness, server).filter(RegionRoom::isFull).isPresent())
                .map(
                        server -> "server " + server
                                + " has no memory for its region's paths, so results are missing: if this lasts, bring servers back, add some, or raise their heaps");
    }
}
