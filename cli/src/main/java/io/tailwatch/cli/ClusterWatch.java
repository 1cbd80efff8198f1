package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import java.net.URI;
import java.util.List;
import java.util.function.Predicate;

/** Waits for a change of the cluster. A server that is cut off still answers, with what it last knew. */
final class ClusterWatch {
    private ClusterWatch() {}

    /** Returns once a server that has a majority shows it. Fails if no server answers any more. */
    static void await(TailwatchClient client, List<URI> servers, Predicate<JsonNode> shows)
            throws InterruptedException {
        for (int turn = 0; ; turn++) {
            JsonNode status = statusOf(client, servers.get(turn % servers.size()));
            if (status.path("majority").asBoolean() && shows.test(status)) {
                return;
            }
            Thread.sleep(250);
        }
    }

    private static JsonNode statusOf(TailwatchClient client, URI server) throws InterruptedException {
        try {
            return client.status(server);
        } catch (ClientException silent) {
            return client.status();
        }
    }
}
