package io.tailwatch.runtime;

/** The order of precedence of all work on a server, most urgent first. Loops rank with {@link #SAVING}. */
public enum Priority {
    /** Taking in positions and putting them on disk. */
    SAVING,
    /** Serving the newest tick's paths and delivering its results: short work that others wait for. */
    LIVE,
    /** The region's work. There may be more than the cores can do, so nothing else shares its threads. */
    MATCHING,
    /** Results of earlier ticks, for streams that resume. */
    CATCHING_UP,
    /** Work that only makes later work cheaper. It may starve, so it must hold nothing that other work waits for. */
    PLANNING
}
