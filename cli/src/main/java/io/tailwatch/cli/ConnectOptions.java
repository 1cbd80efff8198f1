package io.tailwatch.cli;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.Progress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How to reach a cluster that is already running. */
final class ConnectOptions {
    @Option(names = "--url", paramLabel = "URL", split = ",", description = "Servers of a running cluster.")
    private List<URI> urls = new ArrayList<>();

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Take the URLs, CA and token from a folder made by init or cluster.")
    private List<Path> folders = new ArrayList<>();

    @Option(names = "--ca", paramLabel = "FILE", description = "The cluster's ca.pem, for https URLs.")
    private @Nullable Path caCert;

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            defaultValue = "${env:TAILWATCH_TOKEN}",
            description = "A bearer token (default: $TAILWATCH_TOKEN).")
    private @Nullable String token;

    Optional<ClusterFolder> folder() {
        return folders.stream().findFirst().map(ClusterFolder::new);
    }

    boolean namesACluster() {
        return !urls.isEmpty() || !folders.isEmpty();
    }

    /** Without any option, the first server of a local cluster on the default port. */
    ClientOptions clientOptions() throws IOException {
        if (folders.size() > 1) {
            throw new BadInputException("give --cluster only once");
        }
        return eachCluster().getFirst();
    }

    /** One for each folder, or else just one. */
    List<ClientOptions> eachCluster() throws IOException {
        if (folders.isEmpty()) {
            URI local = URI.create("http://127.0.0.1:" + ClusterSettings.DEFAULT_PORT);
            return List.of(
                    ClientOptions.of(urls.isEmpty() ? List.of(local) : urls).withCredentials(caCert, token));
        }
        List<ClientOptions> each = new ArrayList<>();
        for (Path folder : folders) {
            each.add(optionsOf(new ClusterFolder(folder)));
        }
        return each;
    }

    private ClientOptions optionsOf(ClusterFolder cluster) throws IOException {
        ClientOptions stored = urls.isEmpty() ? Roster.clientOptions(cluster) : Credentials.clientOptions(cluster);
        return ClientOptions.of(urls.isEmpty() ? stored.servers() : urls)
                .withCredentials(caCert == null ? stored.caCert() : caCert, token == null ? stored.token() : token);
    }

    /** Until it is interrupted, gives the client the folder's token whenever that is rotated. */
    void followToken(TailwatchClient client) {
        if (folders.isEmpty() || token != null || !Files.exists(new ClusterFolder(folders.getFirst()).tokensFile())) {
            return;
        }
        Path file = new ClusterFolder(folders.getFirst()).tokensFile();
        try {
            String inUse = Tokens.read(file).broadestSecret();
            while (true) {
                String newest = Tokens.read(file).broadestSecret();
                // Servers read the file every second, and must have the token first.
                Thread.sleep(Duration.ofSeconds(2));
                if (!newest.equals(inUse)) {
                    client.useToken(newest);
                    inUse = newest;
                }
            }
        } catch (InterruptedException _) {
            // The run is over.
        } catch (BadInputException | ClientException e) {
            Progress.note("The token no longer follows " + file + ": " + e.getMessage());
        }
    }
}
