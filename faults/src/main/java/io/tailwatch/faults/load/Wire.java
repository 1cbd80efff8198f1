package io.tailwatch.faults.load;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.Targets;
import io.tailwatch.faults.history.Event.Exchange;
import io.tailwatch.model.wire.Json;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Single HTTP requests to numbered servers. */
public final class Wire implements AutoCloseable {
    private static final long SHUN_MS = 2000;

    private final Targets targets = new Targets();
    private final HttpClient client;
    private final @Nullable String token;
    private final List<URI> urls = new CopyOnWriteArrayList<>();
    private final List<Integer> members = new CopyOnWriteArrayList<>();
    private final Map<Integer, Long> failedAtMs = new ConcurrentHashMap<>();

    /** Servers are numbered in the order of their URLs. */
    public Wire(ClientOptions options) {
        client = targets.newHttpClient(options);
        token = options.token();
        options.servers().forEach(this::add);
    }

    public List<Integer> servers() {
        return List.copyOf(members);
    }

    /** Gives a new server the next number. */
    public void add(URI url) {
        try {
            urls.add(targets.of(url));
        } catch (ConnectException e) {
            throw new UncheckedIOException(e);
        }
        members.add(urls.size() - 1);
    }

    public void remove(int server) {
        members.removeIf(member -> member == server);
    }

    /** Any server, and if possible one that has not just failed a request. */
    public int anyServer() {
        long now = System.currentTimeMillis();
        List<Integer> all = servers();
        List<Integer> good = all.stream()
                .filter(server -> now - failedAtMs.getOrDefault(server, 0L) > SHUN_MS)
                .toList();
        List<Integer> choice = good.isEmpty() ? all : good;
        return choice.get(ThreadLocalRandom.current().nextInt(choice.size()));
    }

    void shun(int server) {
        failedAtMs.put(server, System.currentTimeMillis());
    }

    public Exchange call(int server, String method, String path, Duration timeout) throws InterruptedException {
        return send(server, request(server, path).method(method, HttpRequest.BodyPublishers.noBody()), timeout);
    }

    public Exchange call(int server, String method, String path, Object json, Duration timeout)
            throws InterruptedException {
        return call(server, method, path, "application/json", Json.write(json), timeout);
    }

    Exchange call(int server, String method, String path, String type, byte[] body, Duration timeout)
            throws InterruptedException {
        HttpRequest.Builder request = request(server, path).header("Content-Type", type);
        return send(server, request.method(method, HttpRequest.BodyPublishers.ofByteArray(body)), timeout);
    }

    private Exchange send(int server, HttpRequest.Builder request, Duration timeout) throws InterruptedException {
        long sentMs = System.currentTimeMillis();
        CompletableFuture<HttpResponse<String>> pending = start(request, HttpResponse.BodyHandlers.ofString());
        int status;
        String reply;
        try {
            HttpResponse<String> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            status = response.statusCode();
            reply = response.body();
        } catch (ExecutionException | TimeoutException e) {
            boolean unsent =
                    e.getCause() instanceof ConnectException || e.getCause() instanceof HttpConnectTimeoutException;
            status = unsent ? Exchange.NOT_CONNECTED : Exchange.NO_REPLY;
            reply = Objects.requireNonNullElse(e.getCause(), e).toString();
        } finally {
            pending.cancel(true);
        }
        if (status <= Exchange.NO_REPLY || status >= 500) {
            shun(server);
        }
        return new Exchange(server, sentMs, System.currentTimeMillis(), status, reply);
    }

    <T> CompletableFuture<HttpResponse<T>> start(HttpRequest.Builder request, HttpResponse.BodyHandler<T> handler) {
        return client.sendAsync(request.build(), handler);
    }

    HttpRequest.Builder request(int server, String path) {
        HttpRequest.Builder request = HttpRequest.newBuilder(urls.get(server).resolve(path));
        return token == null ? request : request.header("Authorization", "Bearer " + token);
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
