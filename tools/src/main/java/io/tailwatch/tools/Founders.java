package io.tailwatch.tools;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.transport.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A cluster's first servers, as the one who orders its founding sees them. They may be yet to start. */
public final class Founders implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /**
     * What the founders say.
     *
     * @param history null if every founder answers, and none has one
     * @param now by the founders' latest clock, so that each has started by then
     */
    public record State(@Nullable String history, Instant now) {}

    private final String clusterId;
    private final List<TailwatchClient> servers;
    private final Set<Integer> awaited = new HashSet<>();

    public Founders(ClusterFolder folder, ClientOptions options) throws IOException {
        ClusterConfig config = folder.config();
        clusterId = config.clusterId();
        servers = config.members().stream()
                .map(member -> options.withServers(List.of(folder.url(member))).withGiveUpAfter(PATIENCE))
                .map(TailwatchClient::new)
                .toList();
    }

    /** Waits until one has a history, or all answer. */
    public State await() throws InterruptedException {
        for (; ; Thread.sleep(PAUSE)) {
            List<JsonNode> statuses = statuses();
            Optional<String> history = historyOf(statuses);
            if (history.isPresent() || statuses.size() == servers.size()) {
                long now = statuses.stream()
                        .mapToLong(status -> status.path("now_ms").asLong())
                        .max()
                        .orElseThrow();
                return new State(history.orElse(null), Instant.ofEpochMilli(now));
            }
        }
    }

    /** Waits for that time, orders each, and returns the history once its control group has a leader. */
    public String order(Instant at) throws InterruptedException {
        Duration ahead = Duration.between(await().now(), at);
        if (ahead.isPositive()) {
            Progress.note("Waiting until " + at);
            Thread.sleep(ahead);
        }
        // Again and again, since a founder that restarts forgets its order, and must say that it refuses.
        for (; ; Thread.sleep(PAUSE)) {
            List<JsonNode> statuses = statuses();
            Optional<String> history = historyOf(statuses);
            if (history.isEmpty()) {
                var _ = askEach("POST", "/v1/founding", Map.of("cluster", clusterId, "at_ms", at.toEpochMilli()));
            } else if (statuses.stream().anyMatch(status -> status.hasNonNull("control_leader"))) {
                return history.get();
            }
        }
    }

    private static Optional<String> historyOf(List<JsonNode> statuses) {
        return statuses.stream()
                .filter(status -> status.hasNonNull("history"))
                .map(status -> status.path("history").asText())
                .findFirst();
    }

    private List<JsonNode> statuses() throws InterruptedException {
        List<JsonNode> statuses = askEach("GET", "/v1/status", null);
        for (JsonNode status : statuses) {
            String other = status.path("cluster_id").asText();
            if (!other.equals(clusterId)) {
                throw new BadInputException(
                        "a server of cluster %s answers at an address of cluster %s".formatted(other, clusterId));
            }
        }
        return statuses;
    }

    /** The replies of those that are up. */
    private List<JsonNode> askEach(String method, String path, @Nullable Object body) throws InterruptedException {
        List<JsonNode> replies = new ArrayList<>();
        for (int id = 0; id < servers.size(); id++) {
            try {
                replies.add(servers.get(id).request(method, path, body));
            } catch (ClientException e) {
                if (e.status() / 100 == 4 && e.status() != 429) {
                    throw new BadInputException("server " + id + " refuses: " + e.getMessage(), e);
                }
                if (awaited.add(id)) {
                    Progress.note("Waiting for server " + id + ": " + e.getMessage());
                }
            }
        }
        return replies;
    }

    @Override
    public void close() {
        servers.forEach(TailwatchClient::close);
    }
}
