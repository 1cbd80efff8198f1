package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.transport.Member;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Which of a folder's servers are members. The cluster has the last word, since the folder may be an older copy. */
final class Roster {
    private final ClusterFolder folder;
    private final String clusterId;
    private final List<Member> known;
    private final List<Member> recorded;

    private Roster(ClusterFolder folder) throws IOException {
        this.folder = folder;
        clusterId = folder.config().clusterId();
        known = folder.everyMember();
        recorded = folder.members();
    }

    /** Reaches the present members, with a token that has these rights. */
    static ClientOptions clientOptions(ClusterFolder folder, Right... needed) throws IOException {
        return aimAt(folder, Credentials.clientOptions(folder, needed));
    }

    /** Only at the folder's cluster, and at its present members even if the folder cannot be written. */
    static ClientOptions aimAt(ClusterFolder folder, ClientOptions options) throws IOException {
        var roster = new Roster(folder);
        return options.withServers(roster.follow().stream().map(folder::url).toList())
                .withCluster(roster.clusterId);
    }

    /** Brings the folder up to date, if the cluster answers. */
    static void update(ClusterFolder folder) {
        try {
            var _ = new Roster(folder).follow();
        } catch (IOException | BadInputException | ClientException _) {
            // The command says so itself, if it needs the file.
        }
    }

    static boolean hasRetired(JsonNode status, int id) {
        return status.path("retired").valueStream().anyMatch(retired -> retired.asInt() == id);
    }

    private List<Member> follow() throws IOException {
        if (known.size() == folder.config().members().size() && known.equals(recorded)) {
            return recorded;
        }
        try (var client = new TailwatchClient(Credentials.clientOptions(folder))) {
            List<JsonNode> statuses = ask(client, recorded);
            if (statuses.isEmpty()) {
                statuses = ask(
                        client,
                        known.stream()
                                .filter(server -> !recorded.contains(server))
                                .toList());
            }
            List<Member> members = membersBy(statuses);
            if (members.isEmpty()) {
                return recorded;
            }
            write(members);
            return members;
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            return recorded;
        }
    }

    /** The statuses of those that have a majority. One is enough if it agrees with the folder; otherwise it may be behind. */
    private List<JsonNode> ask(TailwatchClient client, List<Member> servers) throws InterruptedException {
        BlockingQueue<Optional<JsonNode>> replies = new LinkedBlockingQueue<>();
        servers.forEach(server -> Thread.startVirtualThread(() -> {
            Optional<JsonNode> reply = Optional.empty();
            try {
                reply = Optional.of(client.status(folder.url(server)));
            } catch (InterruptedException | RuntimeException _) {
                // It is down, or the client has been closed.
            } finally {
                replies.add(reply);
            }
        }));
        List<JsonNode> statuses = new ArrayList<>();
        for (int left = servers.size(); left > 0 && !membersBy(statuses).equals(recorded); left--) {
            replies.take()
                    .filter(status -> status.path("majority").asBoolean()
                            && status.path("cluster_id").asText().equals(clusterId))
                    .ifPresent(statuses::add);
        }
        return statuses;
    }

    private List<Member> membersBy(List<JsonNode> statuses) {
        return known.stream()
                .filter(server -> statuses.stream()
                        .flatMap(status -> status.path("servers").valueStream())
                        .anyMatch(listed -> listed.path("id").asInt() == server.id()))
                .filter(server -> statuses.stream().noneMatch(status -> hasRetired(status, server.id())))
                .toList();
    }

    private void write(List<Member> members) {
        try {
            // In this order, the folder never lists nobody.
            for (Member server : members) {
                folder.reinstate(server.id());
            }
            for (Member server : recorded) {
                if (!members.contains(server)) {
                    folder.retire(server.id());
                }
            }
        } catch (IOException e) {
            ProgressBar.note(folder.path() + " lists other servers than the cluster has, and cannot be changed: " + e);
        }
    }
}
