package io.tailwatch.cli;

import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.tools.ClusterSettings;
import io.tailwatch.tools.ProgressBar;
import io.tailwatch.tools.archive.Archiver;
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

    @Option(names = "--token", paramLabel = "TOKEN", description = "A bearer token (default: $TAILWATCH_TOKEN).")
    private @Nullable String token;

    Optional<ClusterFolder> folder() {
        return folders.stream().findFirst().map(ClusterFolder::new);
    }

    boolean namesUrls() {
        return !urls.isEmpty();
    }

    boolean namesACluster() {
        return !urls.isEmpty() || !folders.isEmpty();
    }

    /** Without any option, the first server of a local cluster on the default port. */
    ClientOptions clientOptions(Right... needed) throws IOException {
        if (folders.size() > 1) {
            throw new BadInputException("give --cluster only once");
        }
        ClientOptions options = eachCluster(needed).getFirst().read();
        if (folder().isEmpty()) {
            return options;
        }
        ClientOptions present = urls.isEmpty() ? Roster.aimAt(folder().get(), options) : options;
        return givenToken() == null ? Credentials.withAcceptedSecret(folder().get(), present) : present;
    }

    /** One for each folder, or else just one. They ask no server. */
    private List<Archiver.Source> eachCluster(Right... needed) {
        if (folders.isEmpty()) {
            URI local = URI.create("http://127.0.0.1:" + ClusterSettings.DEFAULT_PORT);
            return List.of(() ->
                    ClientOptions.of(urls.isEmpty() ? List.of(local) : urls).withCredentials(caCert, givenToken()));
        }
        return folders.stream()
                .<Archiver.Source>map(folder -> () -> optionsOf(new ClusterFolder(folder), needed))
                .toList();
    }

    /** Also with each folder's secret from before a rotation, since its servers may not have the new one yet. */
    List<Archiver.Source> eachClusterAndSecret(Right... needed) {
        List<Archiver.Source> sources = new ArrayList<>(eachCluster(needed));
        for (Path folder : givenToken() == null ? folders : List.<Path>of()) {
            sources.add(() -> {
                var cluster = new ClusterFolder(folder);
                ClientOptions newest = optionsOf(cluster, needed);
                return newest.withCredentials(newest.caCert(), Credentials.secretBefore(cluster, newest.token()));
            });
        }
        return sources;
    }

    private @Nullable String givenToken() {
        return token == null || token.isBlank() ? Environment.variable("TAILWATCH_TOKEN") : token;
    }

    private ClientOptions optionsOf(ClusterFolder cluster, Right... needed) throws IOException {
        String secret = givenToken() == null ? Credentials.secretWith(cluster, needed) : givenToken();
        ClientOptions stored = Credentials.withToken(cluster, secret);
        return stored.withServers(urls.isEmpty() ? stored.servers() : urls)
                .withCredentials(caCert == null ? stored.caCert() : caCert, secret);
    }

    /** Until it is interrupted, gives the client the folder's token whenever that is rotated. */
    void followToken(TailwatchClient client, Right... needed) {
        if (folders.isEmpty()
                || givenToken() != null
                || !Files.exists(new ClusterFolder(folders.getFirst()).tokensFile())) {
            return;
        }
        var cluster = new ClusterFolder(folders.getFirst());
        try {
            String inUse = Credentials.secretWith(cluster, needed);
            while (true) {
                String newest = Credentials.secretWith(cluster, needed);
                // Servers read the file every second, and must have the token first.
                Thread.sleep(Duration.ofSeconds(2));
                if (newest != null && !newest.equals(inUse)) {
                    client.useToken(newest);
                    inUse = newest;
                }
            }
        } catch (InterruptedException _) {
            // The run is over.
        } catch (BadInputException | ClientException e) {
            ProgressBar.note("The token no longer follows " + cluster.tokensFile() + ": " + e.getMessage());
        }
    }
}
