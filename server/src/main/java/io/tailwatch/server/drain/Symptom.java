package io.tailwatch.server.drain;

import io.tailwatch.transport.Drain;

/** What a server can be slow at. Each is measured as a wait in milliseconds, so that one rule judges them all. */
enum Symptom {
    /** The round trip of a heartbeat, less the distance. */
    LINK(Drain.Cause.SLOW_LINK),
    /** See {@link CoreWait}. */
    CORES(Drain.Cause.SLOW_CORES),
    /** The age of the oldest write that is not yet on disk. */
    DISK(Drain.Cause.SLOW_DISK),
    /** The stalls that lost packets cause. Round trips are short between them. */
    LOSS(Drain.Cause.SLOW_LINK);

    final Drain.Cause cause;

    Symptom(Drain.Cause cause) {
        this.cause = cause;
    }
}
