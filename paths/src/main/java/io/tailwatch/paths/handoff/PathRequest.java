package io.tailwatch.paths.handoff;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import io.tailwatch.paths.Window;
import org.jspecify.annotations.Nullable;

/**
 * "I hold this share of your paths; give me that one."
 *
 * @param held nothing for a reader's first request
 * @param mostArrivals if the reply would bring more paths, it gives only its {@link PathCount}
 */
record PathRequest(int server, long mapNumber, @Nullable Share held, Share want, int mostArrivals) {
    byte[] encode() {
        ByteWriter out = new ByteWriter(64).signed(server).signed(mapNumber).unsigned(mostArrivals);
        want.write(out);
        if (held != null) {
            held.write(out);
        }
        return out.toArray();
    }

    static PathRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        int server = Math.toIntExact(in.signed());
        long mapNumber = in.signed();
        int mostArrivals = in.unsignedInt();
        Share want = Share.read(in);
        return new PathRequest(server, mapNumber, in.hasMore() ? Share.read(in) : null, want, mostArrivals);
    }

    /** Throws unless one load can lead from the held share to the wanted one. */
    void check(Window window) {
        want.all().forEach(ranges -> window.checkEpoch(want.tick(), ranges.epoch()));
        if (held != null && (steps() < 0 || steps() > PathRoster.MOST_STEPS)) {
            throw new IllegalArgumentException("a reader at tick " + held.tick() + " cannot load tick " + want.tick());
        }
    }

    /** The wanted tick, for a reader that holds nothing. */
    long heldTick() {
        return held == null ? want.tick() : held.tick();
    }

    /** Whether every path that arrives must have started in the wanted tick. */
    boolean bringsOnlyNewTrips() {
        return held != null && steps() == 1 && held.all().containsAll(want.all());
    }

    /** How many new points each path that stays needs. */
    long steps() {
        return want.tick() - heldTick();
    }
}
