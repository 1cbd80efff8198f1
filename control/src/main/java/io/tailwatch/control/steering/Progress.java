package io.tailwatch.control.steering;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.RegionMap;
import io.tailwatch.transport.Liveness;
import java.util.Arrays;

/**
 * How far a server's region has got. It travels with heartbeats, so a new control leader knows it at once.
 *
 * @param tick the tick that it is at, having finished or skipped all before it
 * @param map the map that it is doing that tick under
 * @param overloaded whether it had to leave work undone in its last search
 * @param rehearsedMap the map under which this server, about to join, has shown that it keeps up
 */
public record Progress(long tick, long map, boolean overloaded, long rehearsedMap) {

    public static final String SUBJECT = "tick";

    public byte[] encode() {
        return new ByteWriter(24)
                .signed(tick)
                .unsigned(map)
                .unsigned(overloaded ? 1 : 0)
                .unsigned(rehearsedMap)
                .toArray();
    }

    public long finishedThrough() {
        return tick - 1;
    }

    public static long countOverloaded(Liveness liveness, RegionMap map) {
        return Arrays.stream(map.servers())
                .filter(server -> of(liveness, server).overloaded())
                .count();
    }

    public static Progress of(Liveness liveness, int server) {
        return liveness.announced(server, SUBJECT)
                .map(ByteReader::new)
                .map(in -> new Progress(in.signed(), in.unsigned(), in.unsigned() == 1, in.unsigned()))
                .orElse(new Progress(0, 0, false, 0));
    }
}
