package io.tailwatch.client;

import io.tailwatch.model.BadInputException;
import io.tailwatch.model.Hosts;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster.
 *
 * @param servers any of the cluster's servers; requests are spread over them
 * @param caCert a PEM file with the certificates to trust, or null for the JDK's trusted ones
 * @param patience how long a server may say nothing before its requests also go to another
 * @param giveUpAfter how long a call may take while no server can settle it, or zero for one attempt
 * @param json whether positions and results travel as JSON instead of the compact binary forms
 * @param clock by which a result is late; this machine's, unless you know the cluster's better
 * @param cluster the id of the only cluster that may take the requests, or null for any, as a switch needs
 */
public record ClientOptions(
        List<URI> servers,
        @Nullable Path caCert,
        @Nullable String token,
        Duration patience,
        Duration giveUpAfter,
        boolean json,
        InstantSource clock,
        @Nullable String cluster) {
    public ClientOptions {
        servers = List.copyOf(servers);
        token = token == null ? null : checked(token);
        if (servers.isEmpty()) {
            throw new BadInputException("give the URL of at least one server");
        }
        for (URI url : servers) {
            if (Hosts.of(url).isEmpty() || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
                throw new BadInputException("'" + url + "' is not a server's URL, such as http://127.0.0.1:7400"
                        + Hosts.bracketsHint(url.toString()));
            }
            if (!url.getRawPath().matches("/*(v1/?)?")) {
                throw new BadInputException("'" + url + "' has a path, but the API must be at the root of its host");
            }
        }
    }

    public ClientOptions(
            List<URI> servers,
            @Nullable Path caCert,
            @Nullable String token,
            Duration patience,
            Duration giveUpAfter,
            boolean json,
            InstantSource clock) {
        this(servers, caCert, token, patience, giveUpAfter, json, clock, null);
    }

    /** One that was read from a file ends in a line break. */
    static String checked(String token) {
        String text = token.strip();
        if (!text.chars().allMatch(letter -> letter >= ' ' && letter <= '~')) {
            throw new BadInputException("a token is one line of ASCII");
        }
        return text;
    }

    public static ClientOptions of(List<URI> servers) {
        return new ClientOptions(
                servers, null, null, Duration.ofMillis(200), Duration.ofMinutes(2), false, InstantSource.system());
    }

    public ClientOptions withServers(List<URI> newServers) {
        return new ClientOptions(newServers, caCert, token, patience, giveUpAfter, json, clock, cluster);
    }

    public ClientOptions withCredentials(@Nullable Path newCaCert, @Nullable String newToken) {
        return new ClientOptions(servers, newCaCert, newToken, patience, giveUpAfter, json, clock, cluster);
    }

    public ClientOptions withPatience(Duration newPatience) {
        return new ClientOptions(servers, caCert, token, newPatience, giveUpAfter, json, clock, cluster);
    }

    public ClientOptions withGiveUpAfter(Duration newGiveUpAfter) {
        return new ClientOptions(servers, caCert, token, patience, newGiveUpAfter, json, clock, cluster);
    }

    public ClientOptions withJson(boolean newJson) {
        return new ClientOptions(servers, caCert, token, patience, giveUpAfter, newJson, clock, cluster);
    }

    public ClientOptions withClock(InstantSource newClock) {
        return new ClientOptions(servers, caCert, token, patience, giveUpAfter, json, newClock, cluster);
    }

    public ClientOptions withCluster(@Nullable String id) {
        return new ClientOptions(servers, caCert, token, patience, giveUpAfter, json, clock, id);
    }

    /** A plain HTTP client that trusts the cluster's CA, for callers that want no retries. */
    public HttpClient newHttpClient() {
        return new Targets().newHttpClient(this);
    }

    @Override
    public String toString() {
        return "ClientOptions" + servers; // Keeps the token out of logs.
    }
}
