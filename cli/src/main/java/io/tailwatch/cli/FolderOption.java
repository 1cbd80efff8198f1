package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.tools.ClusterFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The folder of a running cluster. */
final class FolderOption {
    private static final Duration GIVE_UP_AFTER = Duration.ofSeconds(15);

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            required = true,
            description = "The folder made by init or cluster.")
    private Path path;

    ClusterFolder folder() {
        return new ClusterFolder(path);
    }

    ClientOptions clientOptions() throws IOException {
        return Credentials.clientOptions(folder()).withGiveUpAfter(GIVE_UP_AFTER);
    }
}
