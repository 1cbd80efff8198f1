package io.tailwatch.cli;

import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.Predecessor;
import io.tailwatch.tools.backup.Restore;
import io.tailwatch.transport.Origin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The backup that a new cluster begins with. */
final class RestoreOption {
    @Option(
            names = "--restore",
            paramLabel = "FILE",
            description = "A backup, whose queries the new cluster begins with. Its settings are the defaults.")
    private @Nullable Path file;

    boolean isNamed() {
        return file != null;
    }

    /** None if the folder's cluster has been restored and the file is gone, so that the same command still resumes it. */
    @Nullable
    Predecessor predecessorOf(ClusterFolder folder) throws IOException {
        Origin origin = folder.exists() ? folder.config().origin() : null;
        boolean restored = origin != null && origin.backupVersion() != null;
        return file == null || (restored && Files.notExists(file)) ? null : new Restore(file, System.out::println);
    }
}
