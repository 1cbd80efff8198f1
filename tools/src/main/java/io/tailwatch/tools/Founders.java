package io.tailwatch.tools;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.BadInputException;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A cluster's servers, as the one who orders its founding sees them. They may be yet to start. */
public final class Founders implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Far longer than a first start, which builds the road index. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(30);

    /**
     * What the founders say.
     *
     * @param history null if every founder answers, and none has one
     * @param now by the founders' latest clock, so that each has started by then
     */
    public record State(@Nullable String history, Instant now) {}

    private final String clusterId;
    private final ClusterFolder folder;
    private final ClientOptions options;
    private final Map<Member, TailwatchClient> clients = new HashMap<>();
    private final Set<Integer> awaited = new HashSet<>();
    private long waitingSinceNanos = System.nanoTime();

    public Founders(ClusterFolder folder, ClientOptions options) throws IOException {
        this.folder = folder;
        clusterId = folder.config().clusterId();
        this.options = options.withGiveUpAfter(PATIENCE).withCluster(clusterId);
    }

    /** Waits until one has a history, or all answer. */
    public State await() throws IOException, InterruptedException {
        for (; ; pause()) {
            List<JsonNode> statuses = statuses();
            Optional<String> history = historyOf(statuses);
            if (history.isPresent() || statuses.size() == folder.members().size()) {
                long now = statuses.stream()
                        .mapToLong(status -> status.path("now_ms").asLong())
                        .max()
                        .orElseThrow();
                return new State(history.orElse(null), Instant.ofEpochMilli(now));
            }
        }
    }

    /** Waits for that time, orders each, and returns the history once its control group has a leader. */
    public String order(Instant at) throws IOException, InterruptedException {
        Duration ahead = Duration.between(await().now(), at);
        if (ahead.isPositive()) {
            ProgressBar.note("Waiting until " + at);
            Thread.sleep(ahead);
            waitingSinceNanos = System.nanoTime();
        }
        // Again and again, since a founder that restarts forgets its order, and must say that it refuses.
        for (; ; pause()) {
            List<JsonNode> statuses = statuses();
            Optional<String> history = historyOf(statuses);
            if (history.isEmpty()) {
                var _ = askEach("POST", "/v1/founding", Map.of("cluster", clusterId, "at_ms", at.toEpochMilli()));
            } else if (statuses.stream().anyMatch(status -> status.hasNonNull("control_leader"))) {
                return history.get();
            }
        }
    }

    private void pause() throws IOException, InterruptedException {
        if (System.nanoTime() - waitingSinceNanos > LONGEST_WAIT.toNanos()) {
            throw new IOException("the servers that %s lists showed no founding within %d minutes"
                    .formatted(folder.path(), LONGEST_WAIT.toMinutes()));
        }
        Thread.sleep(PAUSE);
    }

    private static Optional<String> historyOf(List<JsonNode> statuses) {
        return statuses.stream()
                .filter(status -> status.hasNonNull("history"))
                .map(status -> status.path("history").asText())
                .findFirst();
    }

    private List<JsonNode> statuses() throws IOException, InterruptedException {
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

    /** The replies of the folder's present servers. A refusal matters only while none of them has a history. */
    private List<JsonNode> askEach(String method, String path, @Nullable Object body)
            throws IOException, InterruptedException {
        List<JsonNode> replies = new ArrayList<>();
        List<BadInputException> refusals = new ArrayList<>();
        for (Member server : folder.members()) {
            int id = server.id();
            TailwatchClient client = clients.computeIfAbsent(
                    server, _ -> new TailwatchClient(options.withServers(List.of(folder.url(server)))));
            try {
                replies.add(client.request(method, path, body));
            } catch (ClientException e) {
                if (e.status() / 100 == 4 && e.status() != 429) {
                    refusals.add(new BadInputException("server " + id + " refuses: " + e.getMessage(), e));
                } else if (awaited.add(id)) {
                    ProgressBar.note("Waiting for server " + id + ": " + e.getMessage());
                }
            }
        }
        if (!refusals.isEmpty() && historyOf(replies).isEmpty()) {
            throw refusals.getFirst();
        }
        return replies;
    }

    @Override
    public void close() {
        clients.values().forEach(TailwatchClient::close);
    }
}
