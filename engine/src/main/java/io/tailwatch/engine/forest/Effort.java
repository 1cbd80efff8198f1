package io.tailwatch.engine.forest;

import io.tailwatch.engine.store.Allowance;
import io.tailwatch.engine.store.PathStore;
import io.tailwatch.roads.distance.Field;

/** Counts one thread's work in the forest. The engine reads no clock, so that a simulated run can be repeated. */
final class Effort {
    // Nanoseconds, from profiles of the city. Only their ratios to the other costs steer the partitioning.
    static final int SEARCH = 5000;
    static final int RIDER = 2500;
    static final int NODE = 120;
    static final int MEASURED_TICK = 17;
    static final int BOUNDED_TICK = 11;
    static final int LOWER_BOUND = 70;
    static final int SKETCH = 18;
    static final int TERM = 90;
    static final int CENTRE = 250;
    static final int LABEL = 700;

    /** A shorter search is never broken off. */
    private static final long LONG_NANOS = 10_000_000;

    final Allowance allowance;
    private final Field field;
    private final PathStore paths;
    private long nanos;
    private long lookups;
    private long labelsBefore;

    Effort(Field field, PathStore paths, Allowance allowance) {
        this.allowance = allowance;
        this.field = field;
        this.paths = paths;
    }

    void spend(long someNanos) {
        nanos += someNanos;
    }

    /** For so many exact distances. */
    void lookUp(long count, int nanosEach) {
        lookups += count;
        nanos += count * nanosEach;
    }

    void stopIfLongAndTold() {
        if (spent() > LONG_NANOS) {
            allowance.stopIfTold();
        }
    }

    private long spent() {
        return nanos + (field.labelsRead() - labelsBefore) * LABEL;
    }

    /** Returns the nanoseconds since the last call. */
    long take() {
        long taken = spent();
        if (lookups > 0) {
            paths.lookups.add(lookups);
        }
        labelsBefore = field.labelsRead();
        nanos = 0;
        lookups = 0;
        return taken;
    }
}
