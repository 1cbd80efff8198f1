package io.tailwatch.control.steering;

import io.tailwatch.control.ClusterState;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Liveness;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * How far a server's region has got. It travels with heartbeats, so a new control leader knows it at once.
 *
 * @param tick the tick that it is at, having finished or skipped all before it
 * @param map the map that it is doing that tick under
 * @param overloaded whether it had to leave work undone in its last search
 */
public record Progress(long tick, long map, boolean overloaded) {

    public static final String SUBJECT = "tick";

    /** Maps are numbered from 1. */
    boolean hasBegun() {
        return map > 0;
    }

    public byte[] encode() {
        return new ByteWriter(24)
                .signed(tick)
                .unsigned(map)
                .unsigned(overloaded ? 1 : 0)
                .toArray();
    }

    /** Manual clock: the last tick that each region has finished since the last recovery or rewind, or -1. */
    static LongStream finishedByRegion(Liveness liveness, ClusterState state) {
        return state.planFor(state.firstUnfinished()).stream()
                .flatMapToInt(plan -> Arrays.stream(plan.map().servers()))
                .mapToObj(server -> of(liveness, server))
                .mapToLong(progress -> state.isSuperseded(progress.map) ? -1 : progress.tick - 1);
    }

    public static Progress of(Liveness liveness, int server) {
        return liveness.announced(server, SUBJECT)
                .map(ByteReader::new)
                .map(in -> new Progress(in.signed(), in.unsigned(), in.unsigned() == 1))
                .orElse(new Progress(0, 0, false));
    }
}
