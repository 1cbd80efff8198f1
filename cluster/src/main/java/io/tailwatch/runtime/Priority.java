package io.tailwatch.runtime;

/** The order of precedence of all work on a server, most urgent first. Loops rank with {@link #SAVING}. */
public enum Priority {
    /** Taking in positions and putting them on disk. */
    SAVING,
    /** Results of the newest tick. */
    LIVE,
    /** Results of earlier ticks, for streams that resume. */
    CATCHING_UP,
    /** Work that only makes later work cheaper. */
    PLANNING
}
