package io.tailwatch.tools.archive;

import java.nio.file.Path;
import java.util.List;

/** Words whose ticks, folders and options are left for a {@link Wording} to put. A list among the parts is of clauses. */
record Phrase(String format, List<Object> parts) {
    /** One tick, as a point in time. */
    record Moment(long tick) {}

    /** The same after a moment, which has said "tick" already. */
    record End(long tick) {}

    /** The folders of the graphs that were given. */
    record Graphs(List<Path> folders) {}

    enum Option {
        PARTIAL,
        HISTORY
    }

    static Phrase of(String format, Object... parts) {
        return new Phrase(format, List.of(parts));
    }
}
