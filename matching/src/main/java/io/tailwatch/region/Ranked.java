package io.tailwatch.region;

import io.tailwatch.matching.Engine;
import io.tailwatch.matching.Matches;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/** Matches in order of (score, id), each with what only its own region knows: the ticks since its latest position. */
record Ranked(long[] vehicles, long[] scoresDm, int[] silentTicks) {
    static final Ranked NONE = ofSize(0);

    static Ranked of(Matches matches, Engine engine) {
        int[] silentTicks = new int[matches.size()];
        for (int i = 0; i < silentTicks.length; i++) {
            silentTicks[i] = engine.silentTicks(engine.slotOf(matches.vehicles()[i]));
        }
        return new Ranked(matches.vehicles(), matches.scoresDm(), silentTicks);
    }

    private static Ranked ofSize(int size) {
        return new Ranked(new long[size], new long[size], new int[size]);
    }

    int size() {
        return vehicles.length;
    }

    /** The best k of both. Regions own disjoint paths, so none repeats. */
    Ranked merge(Ranked other, int k) {
        if (other.size() == 0) {
            return this;
        }
        Ranked best = ofSize(Math.min(k, size() + other.size()));
        int mine = 0;
        int theirs = 0;
        for (int i = 0; i < best.size(); i++) {
            boolean keep = theirs == other.size() || (mine < size() && precedes(mine, other, theirs));
            Ranked source = keep ? this : other;
            int at = keep ? mine++ : theirs++;
            best.vehicles[i] = source.vehicles[at];
            best.scoresDm[i] = source.scoresDm[at];
            best.silentTicks[i] = source.silentTicks[at];
        }
        return best;
    }

    private boolean precedes(int mine, Ranked other, int theirs) {
        int order = Long.compare(scoresDm[mine], other.scoresDm[theirs]);
        return order < 0 || (order == 0 && vehicles[mine] < other.vehicles[theirs]);
    }

    void write(ByteWriter out) {
        out.unsigned(size());
        for (int i = 0; i < size(); i++) {
            out.unsigned(vehicles[i]).unsigned(scoresDm[i]).unsigned(silentTicks[i]);
        }
    }

    static Ranked read(ByteReader in) {
        Ranked read = ofSize(in.unsignedInt());
        for (int i = 0; i < read.size(); i++) {
            read.vehicles[i] = in.unsigned();
            read.scoresDm[i] = in.unsigned();
            read.silentTicks[i] = in.unsignedInt();
        }
        return read;
    }
}
