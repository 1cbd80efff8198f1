package io.tailwatch.cli;

import io.tailwatch.tools.ClusterSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How many threads a server matches with. */
final class ThreadOption {
    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "Matching threads a server (default: its share of the cores).")
    private @Nullable Integer threads;

    int orElse(int fallback) {
        ClusterSettings.requireRange("--threads", threads, 1, 1024);
        return Objects.requireNonNullElse(threads, fallback);
    }
}
