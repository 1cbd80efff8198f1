package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import java.io.IOException;
import java.net.HttpURLConnection;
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

    /** A restore may have given the folder's hosts and keys to a new cluster, whose servers have other ids. */
    JsonNode requireOwnStatus(TailwatchClient client) throws IOException, InterruptedException {
        JsonNode status;
        try {
            status = client.status();
        } catch (ClientException e) {
            throw e.status() == HttpURLConnection.HTTP_CONFLICT
                    ? new BadInputException(path + " is not this cluster's folder: " + e.getMessage(), e)
                    : e;
        }
        // Servers up to release 0.6.0 take a request for any cluster.
        String answering = status.path("cluster_id").asText();
        String own = folder().config().clusterId();
        if (!answering.equals(own)) {
            throw new BadInputException("cluster %s answers at the addresses in %s, which is the folder of cluster %s"
                    .formatted(answering, path, own));
        }
        return status;
    }

    ClientOptions clientOptions() throws IOException {
        return Credentials.clientOptions(folder(), Right.ADMIN)
                .withCluster(folder().config().clusterId())
                .withGiveUpAfter(GIVE_UP_AFTER);
    }
}
