package io.tailwatch.server.tick;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;
import java.util.Comparator;

/**
 * One state of a region's paths. A probe is answered only in the asker's own stage, so no merge can mix two states.
 *
 * @param edition which state of the tick it is, as drafts may differ: see {@code Region.edition}
 */
record Stage(long tick, long map, long edition) implements Comparable<Stage> {
    static final Stage FIRST = new Stage(Long.MIN_VALUE, 0, 0);
    static final Stage LAST = new Stage(Long.MAX_VALUE, 0, 0);

    private static final Comparator<Stage> ORDER =
            Comparator.comparingLong(Stage::tick).thenComparingLong(Stage::map).thenComparingLong(Stage::edition);

    /** The earliest that can follow this one. */
    Stage next() {
        return new Stage(tick, map, edition + 1);
    }

    @Override
    public int compareTo(Stage other) {
        return ORDER.compare(this, other);
    }

    ByteWriter write(ByteWriter out) {
        return out.signed(tick).unsigned(map).unsigned(edition);
    }

    static Stage read(ByteReader in) {
        return new Stage(in.signed(), in.unsigned(), in.unsigned());
    }
}
