package io.tailwatch.control.steering;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.transport.Gossip;

/**
 * Which results a server's region has lately found in time. It travels with heartbeats while there are several teams.
 *
 * @param shareTick the newest tick for which it found those of its team's share
 * @param allTick the newest for which it found all
 * @param allTicksInARow up to that one
 */
public record Searched(long shareTick, long allTick, int allTicksInARow) {
    public static final String SUBJECT = "searched";
    public static final Searched NOTHING = new Searched(Long.MIN_VALUE, Long.MIN_VALUE, 0);

    /** A server that has just started may find all of one tick, and none of the next. */
    static final int STEADY_TICKS = 3;

    public Searched withShareOf(long tick) {
        return new Searched(tick, allTick, allTicksInARow);
    }

    public Searched withAllOf(long tick) {
        return tick == allTick
                ? this
                : new Searched(tick, tick, tick == allTick + 1 ? Math.min(allTicksInARow + 1, STEADY_TICKS) : 1);
    }

    public byte[] encode() {
        return new ByteWriter(24)
                .signed(shareTick)
                .signed(allTick)
                .unsigned(allTicksInARow)
                .toArray();
    }

    public static Searched of(Gossip gossip, int server) {
        return gossip.announced(server, SUBJECT)
                .map(ByteReader::new)
                .map(in -> new Searched(in.signed(), in.signed(), in.unsignedInt()))
                .orElse(NOTHING);
    }
}
