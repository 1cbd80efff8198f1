package io.tailwatch.engine.partition;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/**
 * What has lately held a region's searches back, beside their own work.
 *
 * @param stretch how many times their CPU time they took, as they shared their cores
 * @param lateness the time that a tick allows for them, over what was left of it once the paths were loaded
 * @param cutShort whether they keep running out of time, and so need more than was measured
 */
public record Pace(double stretch, double lateness, boolean cutShort) {
    public static final Pace UNHINDERED = new Pace(1, 1, false);

    private static final double PERCENT = 100;

    double handicap() {
        return stretch * lateness;
    }

    void write(ByteWriter out) {
        out.unsigned(Math.max(1, Math.round(PERCENT * stretch)));
        out.unsigned(Math.round(PERCENT * lateness)).unsigned(cutShort ? 1 : 0);
    }

    static Pace read(ByteReader in) {
        return new Pace((double) in.unsigned() / PERCENT, (double) in.unsigned() / PERCENT, in.unsigned() == 1);
    }
}
