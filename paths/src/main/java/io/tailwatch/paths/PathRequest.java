package io.tailwatch.paths;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * "I hold this share of your paths; give me that one."
 *
 * @param held nothing for a reader's first request
 */
record PathRequest(
        long readerId, int server, long mapNumber, @Nullable Share held, Share want) {

    private static final int VERSION = 3;
    private static final int HOLDS_NOTHING = 0;
    private static final int HOLDS_SAME_RANGES = 1;
    private static final int HOLDS_OTHER_RANGES = 2;

    byte[] encode() {
        ByteWriter out = new ByteWriter(64).unsigned(VERSION);
        out.signed(readerId).signed(server).signed(mapNumber);
        out.signed(want.tick()).signed(want.epoch() - want.tick());
        writeBounds(want.bounds(), out);
        if (held == null) {
            return out.unsigned(HOLDS_NOTHING).toArray();
        }
        boolean sameRanges = held.bounds().equals(want.bounds());
        out.unsigned(sameRanges ? HOLDS_SAME_RANGES : HOLDS_OTHER_RANGES);
        out.signed(held.tick() - want.tick()).signed(held.epoch() - want.tick());
        if (!sameRanges) {
            writeBounds(held.bounds(), out);
        }
        return out.toArray();
    }

    static PathRequest decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long version = in.unsigned();
        if (version != VERSION) {
            throw new IllegalArgumentException("a path request has version " + version + ", not " + VERSION);
        }
        long readerId = in.signed();
        int server = Math.toIntExact(in.signed());
        long mapNumber = in.signed();
        long tick = in.signed();
        Share want = new Share(tick, tick + in.signed(), readBounds(in));
        int holds = in.unsignedInt();
        Share held = holds == HOLDS_NOTHING
                ? null
                : new Share(
                        tick + in.signed(),
                        tick + in.signed(),
                        holds == HOLDS_SAME_RANGES ? want.bounds() : readBounds(in));
        return new PathRequest(readerId, server, mapNumber, held, want);
    }

    /** Throws unless one load can lead from the held share to the wanted one. */
    void check(Window window) {
        window.checkEpoch(want.tick(), want.epoch());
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
        return held != null && steps() == 1 && want.sameOwnership(held);
    }

    /** How many new points each path that stays needs. */
    long steps() {
        return want.tick() - heldTick();
    }

    private static void writeBounds(List<Cut> bounds, ByteWriter out) {
        out.unsigned(bounds.size());
        long previous = 0;
        for (Cut cut : bounds) {
            out.unsigned(cut.key() - previous).unsigned(cut.vehicle());
            previous = cut.key();
        }
    }

    private static List<Cut> readBounds(ByteReader in) {
        List<Cut> bounds = new ArrayList<>();
        long key = 0;
        for (int left = in.unsignedInt(); left > 0; left--) {
            key += in.unsigned();
            bounds.add(new Cut(key, in.unsigned()));
        }
        return bounds;
    }
}
