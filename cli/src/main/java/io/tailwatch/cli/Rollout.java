package io.tailwatch.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailwatch.client.ClientException;
import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.model.wire.Json;
import io.tailwatch.tools.ClusterFolder;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.KeyFiles;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Which servers have loaded the tokens and certificates that a cluster's folder has. Servers read their files every second. */
final class Rollout {
    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** Whether a server's status shows what is wanted of it. */
    interface Test {
        boolean passes(Member server, JsonNode status);
    }

    private final ClusterFolder folder;
    private final List<String> secrets;

    /** @param earlier tokens that servers may still have in place of the folder's */
    Rollout(ClusterFolder folder, List<Tokens.Token> earlier) {
        this.folder = folder;
        secrets = Stream.concat(Tokens.read(folder.tokensFile()).tokens().stream(), earlier.stream())
                .map(Tokens.Token::secret)
                .distinct()
                .toList();
    }

    static Test hasTokens(Tokens tokens) {
        // With no token left no server can be asked. A refusal proves nothing about its other tokens.
        return (_, status) -> status.path("tokens_digest").asText().equals(tokens.digest());
    }

    static boolean lists(JsonNode status, X509Certificate certificate) {
        String serial = KeyFiles.Summary.of("", certificate).serial();
        return status.path("certificates")
                .valueStream()
                .anyMatch(listed -> listed.path("serial").asText().equals(serial));
    }

    /** Gives servers a moment, and returns those that fail the test or cannot be asked, each with the cause if it is that. */
    List<String> lagging(Test test) throws IOException, InterruptedException {
        long giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
        List<Member> left = folder.members();
        while (true) {
            Map<Member, JsonNode> statuses = statuses(left);
            left = left.stream()
                    .filter(server -> !test.passes(server, Objects.requireNonNull(statuses.get(server))))
                    .toList();
            if (left.isEmpty() || System.nanoTime() - giveUpNanos > 0) {
                return left.stream()
                        .map(server -> describe(server, Objects.requireNonNull(statuses.get(server))))
                        .toList();
            }
            Thread.sleep(PAUSE);
        }
    }

    private static String describe(Member server, JsonNode status) {
        return "  server %d at %s%s"
                .formatted(
                        server.id(),
                        server.host(),
                        status.has("error")
                                ? ", which cannot be asked: "
                                        + status.path("error").asText()
                                : "");
    }

    /** Says whether every server has these files, and returns that. */
    boolean report(String files, Test test) throws IOException, InterruptedException {
        List<String> lagging = lagging(test);
        if (lagging.isEmpty()) {
            System.out.println("Every server has loaded " + files + ".");
        } else {
            System.out.printf("Copy %s from %s to:%n%s%n", files, folder.path(), String.join("\n", lagging));
        }
        return lagging.isEmpty();
    }

    private Map<Member, JsonNode> statuses(List<Member> servers) throws IOException {
        ClientOptions options =
                Credentials.withToken(folder, null).withCluster(folder.config().clusterId());
        Map<Member, JsonNode> statuses = new ConcurrentHashMap<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<?>> asked = new ArrayList<>();
            for (Member server : servers) {
                asked.add(threads.submit(() -> statuses.put(server, statusOf(server, options))));
            }
            for (Future<?> reply : asked) {
                reply.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            throw new IOException("cannot ask the servers: " + e, e);
        }
        return statuses;
    }

    private JsonNode statusOf(Member server, ClientOptions options) throws InterruptedException {
        ObjectNode failure = Json.MAPPER.createObjectNode().put("error", "the folder has no token; add one to check");
        for (String secret : secrets) {
            try (TailwatchClient client = new TailwatchClient(options.withCredentials(options.caCert(), secret))) {
                return client.status(folder.url(server));
            } catch (ClientException e) {
                failure.put("error", e.getMessage());
                if (e.status() != 401) {
                    break;
                }
            }
        }
        return failure;
    }
}
