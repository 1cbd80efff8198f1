package io.tailwatch.simulator.oracle;

/** What each slot of a vehicle's path adds to its score, by one measure and for one rider. Slot 0 is the oldest. */
interface Terms {
    long at(int slot, long point);

    /** No more than the term, and perhaps quicker. */
    default long atLeast(int slot, long point) {
        return at(slot, point);
    }

    /** The highest score that is listed. */
    default long limitDm() {
        return Long.MAX_VALUE;
    }
}
