package io.tailwatch.cli;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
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

    private boolean updated;

    ClusterFolder folder() {
        var folder = new ClusterFolder(path);
        if (!updated) {
            updated = true;
            Roster.update(folder);
        }
        return folder;
    }

    ClientOptions clientOptions() throws IOException {
        return Credentials.clientOptions(folder(), Right.ADMIN).withGiveUpAfter(GIVE_UP_AFTER);
    }
}
