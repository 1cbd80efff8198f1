package io.tailwatch.transport.links;

import io.tailwatch.transport.ClusterConfig;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The first message each way on a connection. Both sides compare it with their own.
 *
 * @param settings the parts of the configuration that would give different answers if they differed
 * @param incarnation see {@link Incarnations}
 * @param founding see {@link Founding}; a server that had none greets again before it sends anything more
 * @param misses the server that is being dialled, if the caller has a majority and counts that server as one of its own
 */
record Hello(
        int protocol,
        String clusterId,
        String graph,
        String settings,
        int server,
        long incarnation,
        boolean bulk,
        @Nullable String founding,
        @Nullable Integer misses) {
    static final int PROTOCOL = 15;
    /** Short, because a network that heals while a greeting is lost is found only by the next attempt. */
    static final long TIMEOUT_MILLIS = 1000;

    static Hello of(ClusterConfig config, String graph, int server) {
        String settings = config.shards() + " shards of " + config.shardReplicas() + " replicas, window "
                + config.window() + ", " + config.schedule();
        return new Hello(PROTOCOL, config.clusterId(), graph, settings, server, Incarnations.draw(), false, null, null);
    }

    Hello onLink(boolean isBulk) {
        return new Hello(protocol, clusterId, graph, settings, server, incarnation, isBulk, founding, misses);
    }

    Hello from(@Nullable String foundingId) {
        return new Hello(protocol, clusterId, graph, settings, server, incarnation, bulk, foundingId, misses);
    }

    Hello missing(@Nullable Integer dialled) {
        return new Hello(protocol, clusterId, graph, settings, server, incarnation, bulk, founding, dialled);
    }

    /** Why this server must not work with the other. */
    Optional<String> objectionTo(Hello other) {
        return difference("protocol version", protocol, other.protocol)
                .or(() -> difference("cluster id", clusterId, other.clusterId))
                .or(() -> difference("road graph's fingerprint", graph, other.graph))
                .or(() -> difference("configuration", settings, other.settings));
    }

    private static Optional<String> difference(String what, Object ours, Object theirs) {
        return ours.equals(theirs)
                ? Optional.empty()
                : Optional.of("its " + what + " is " + theirs + " and this server's is " + ours);
    }
}
