package io.tailwatch.server.runs;

import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.ByteWriter;

/**
 * Where a region is in a run.
 *
 * @param edition which state of the tick it holds, as drafts may differ: see {@code Region.edition}
 */
record Stage(long tick, long map, long edition, Phase phase) {
    static final Stage NONE = new Stage(Long.MIN_VALUE / 2, 0, 0, Phase.LEFT);

    enum Phase {
        /** It does not hold the tick yet. */
        LOADING,
        SEARCHING,
        /** It needs no more answers, but still gives them. */
        FINISHED,
        /** It may be changing its paths. */
        LEFT
    }

    Stage in(Phase next) {
        return new Stage(tick, map, edition, next);
    }

    boolean answers(Stage asker) {
        return tick == asker.tick
                && map == asker.map
                && edition == asker.edition
                && (phase == Phase.SEARCHING || phase == Phase.FINISHED);
    }

    /** Whether it has moved on for good from the asker's tick, map and edition. */
    boolean isPast(Stage asker) {
        if (tick != asker.tick) {
            return tick > asker.tick;
        }
        return map != asker.map ? map > asker.map : edition > asker.edition || phase == Phase.LEFT;
    }

    /** Whether it will send the other no more probes for that one's tick. Under another map it may start again. */
    boolean releases(Stage other) {
        return tick > other.tick || (tick == other.tick && map == other.map && phase.compareTo(Phase.FINISHED) >= 0);
    }

    @SuppressWarnings("EnumOrdinal")
    ByteWriter write(ByteWriter out) {
        return out.signed(tick).unsigned(map).unsigned(edition).unsigned(phase.ordinal());
    }

    @SuppressWarnings("EnumOrdinal")
    static Stage read(ByteReader in) {
        return new Stage(in.signed(), in.unsigned(), in.unsigned(), Phase.values()[in.unsignedInt()]);
    }
}
