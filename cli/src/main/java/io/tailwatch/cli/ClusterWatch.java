package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.tools.ProgressBar;
import java.net.URI;
import java.util.List;
import java.util.function.Predicate;

/** Waits for a change of the cluster. A server that is cut off still answers, with what it last knew. */
final class ClusterWatch {
    private ClusterWatch() {}

    /** Returns once a server that has a majority shows it, and says meanwhile what holds it up. Fails if no server answers any more. */
    static void await(TailwatchClient client, List<URI> servers, Predicate<JsonNode> shows)
            throws InterruptedException {
        var reasons = new WaitReasons(System::nanoTime, ProgressBar::note);
        for (int turn = 0; ; turn++) {
            JsonNode status = statusOf(client, servers.get(turn % servers.size()));
            if (status.path("majority").asBoolean() && shows.test(status)) {
                return;
            }
            reasons.tell(status);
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
