package io.tailwatch.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The wall clock of a new cluster. */
final class TickOptions {
    @Option(names = "--tick-ms", paramLabel = "MS", description = "A tick's length, at least 100 (default: 1000).")
    @Nullable
    Long tickMillis;

    @Option(
            names = "--close-delay-ms",
            paramLabel = "MS",
            description = "How long after its end a tick closes (default: 500).")
    @Nullable
    Long closeDelayMillis;

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            description = "How long after its close a tick's results are due, from one tick to two (default: one).")
    @Nullable
    Long deadlineDelayMillis;

    boolean anyNamed() {
        return tickMillis != null || closeDelayMillis != null || deadlineDelayMillis != null;
    }
}
