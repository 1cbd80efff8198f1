package io.tailwatch.server;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How to start one server.
 *
 * @param configFile the {@code ClusterConfig}; keys and tokens, if the cluster has them, lie beside it
 * @param threads for matching; 0 for one a core
 * @param listen the address to listen on, or null to have it chosen
 */
public record ServerOptions(
        Path configFile,
        int id,
        Path graph,
        Path data,
        int threads,
        @Nullable String listen) {}
