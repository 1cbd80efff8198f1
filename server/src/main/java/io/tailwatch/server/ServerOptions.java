package io.tailwatch.server;

import io.tailwatch.control.Restorer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to start one server.
 *
 * @param configFile the {@code ClusterConfig}; keys and tokens, if the cluster has them, lie beside it
 * @param threads for matching; 0 for one a core
 * @param listen the address to listen on, or null to have it chosen
 * @param restoreFile where a restored cluster's backup is, or null if it is beside the configuration
 */
public record ServerOptions(
        Path configFile,
        int id,
        Path graph,
        Path data,
        int threads,
        @Nullable String listen,
        @Nullable Path restoreFile) {
    public ServerOptions(Path configFile, int id, Path graph, Path data, int threads, @Nullable String listen) {
        this(configFile, id, graph, data, threads, listen, null);
    }

    Path fileToRestore() {
        return restoreFile == null ? configFile.resolveSibling(Restorer.FILE) : restoreFile;
    }
}
