package io.tailwatch.faults.stress;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.Targets;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** A load balancer's health check: a server is out of use from one failed {@code /readyz} until the next good one. */
final class ReadyServers implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final List<URI> servers;
    private final Targets targets = new Targets();
    private final HttpClient http;
    private final Set<URI> unready = ConcurrentHashMap.newKeySet();
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    ReadyServers(ClientOptions options) {
        servers = options.servers();
        http = targets.newHttpClient(options);
        var _ = timer.scheduleAtFixedRate(
                () -> servers.forEach(this::check), 0, PAUSE.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** The server for the connection with this number: its own while that is ready. */
    URI of(int connection) throws ConnectException {
        URI own = servers.get(connection % servers.size());
        if (!unready.contains(own)) {
            return own;
        }
        List<URI> ready =
                servers.stream().filter(server -> !unready.contains(server)).toList();
        if (ready.isEmpty()) {
            throw new ConnectException("no server is ready");
        }
        return ready.get(connection / servers.size() % ready.size());
    }

    private void check(URI server) {
        HttpRequest request;
        try {
            request = HttpRequest.newBuilder(targets.of(server.resolve("/readyz")))
                    .timeout(TIMEOUT)
                    .build();
        } catch (ConnectException unresolved) {
            unready.add(server);
            return;
        }
        var _ = http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .handle((reply, failure) ->
                        (failure == null && reply.statusCode() == 200) ? unready.remove(server) : unready.add(server));
    }

    @Override
    public void close() {
        timer.shutdownNow();
        http.shutdownNow();
    }
}
