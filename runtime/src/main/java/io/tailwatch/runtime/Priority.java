package io.tailwatch.runtime;

/** The kinds of work on a server, most urgent first. Each has its own threads, so that none queues behind another. */
public enum Priority {
    /** Taking in positions. */
    SAVING,
    /** Serving the newest tick's paths and delivering its results: short work that others wait for. */
    LIVE,
    /** The region's work. There may be more than the cores can do, so it yields to the two above. */
    MATCHING,
    /** Work that no tick waits for, such as exports and checkpoints. It yields as matching does. */
    BACKGROUND,
    /** The warm-up, one long task that nothing may queue behind. It yields too. */
    WARM_UP
}
