package io.tailwatch.region.tick;

import java.util.Set;

/** Where a region is with its tick, and every way to go on from there. */
public enum Phase {
    /** Between two ticks, or with nothing to do. */
    IDLE,
    /** Waits for the tick from every shard that is not absent. */
    READING,
    LOADING,
    /** Searches for its own queries and answers probes. */
    SEARCHING,
    /** Has stored its results, and answers probes until all regions have. If that takes long, it does the pause's work meanwhile. */
    FINISHED,
    /** Goes on searching under a map that a recovery has replaced, while it reads the paths that it gains. */
    INHERITING,
    /** Lets the results go out before a handover, whose reads would share their threads. */
    DELIVERING,
    /** Waits for some of the paths that are about to change owner. */
    HANDING_OVER,
    /** Makes the next tick cheaper, until that tick is waiting. */
    PLANNING;

    /** Whether the region has left its tick's search behind. */
    boolean isPause() {
        return this == DELIVERING || this == HANDING_OVER || this == PLANNING;
    }

    /** A new map or a failure leads back to {@link #IDLE} from anywhere. */
    Phase to(Phase next) {
        Set<Phase> legal = switch (this) {
            case IDLE -> Set.of(READING);
            case READING -> Set.of(LOADING);
            case LOADING -> Set.of(SEARCHING, FINISHED, DELIVERING, PLANNING);
            case SEARCHING -> Set.of(FINISHED, INHERITING);
            case FINISHED -> Set.of(INHERITING, DELIVERING, HANDING_OVER, PLANNING);
            case INHERITING -> Set.of(READING);
            case DELIVERING -> Set.of(HANDING_OVER, PLANNING);
            case HANDING_OVER -> Set.of(PLANNING);
            case PLANNING -> Set.of();
        };
        if (next != IDLE && !legal.contains(next)) {
            throw new IllegalStateException("a region cannot go from " + this + " to " + next);
        }
        return next;
    }
}
