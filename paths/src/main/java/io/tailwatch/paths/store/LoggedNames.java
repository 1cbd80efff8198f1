package io.tailwatch.paths.store;

import io.tailwatch.model.VehicleNames;

/**
 * A batch's names as the log has them. The first name that a numbered batch gives a vehicle in a {@link TickSpans span} is
 * its <i>span name</i>, whatever becomes of that position. Like a {@link Numbering number} it is a function of the span's
 * log and never changes, so a leader may refer to any that it has applied.
 *
 * @param written by position, the names that are given in full
 * @param hasSpanName 1 for each position whose name is its vehicle's span name, else 0. It may be empty if none's is.
 */
public record LoggedNames(VehicleNames written, long[] hasSpanName) {
    public static final LoggedNames NONE = inFull(VehicleNames.NONE);

    public static LoggedNames inFull(VehicleNames names) {
        return new LoggedNames(names, new long[0]);
    }

    public boolean isEmpty() {
        return written.isEmpty() && hasSpanName.length == 0;
    }

    boolean refersToSpan(int index) {
        return index < hasSpanName.length && hasSpanName[index] != 0;
    }
}
