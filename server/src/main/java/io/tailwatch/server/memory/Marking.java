package io.tailwatch.server.memory;

import io.tailwatch.runtime.Niceness;

/** G1 marks the old generation in bursts of half a second, which no tick waits for. No flag sets those threads' priority apart from a pause's. */
public final class Marking {
    /** Beside matching it gets a fifth of a core, which still ends a marking in seconds. */
    private static final int NICE = 10;

    private Marking() {}

    public static void yieldToMatching() {
        Niceness.lower("G1 Conc#", NICE);
    }
}
