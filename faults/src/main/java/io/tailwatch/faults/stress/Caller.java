package io.tailwatch.faults.stress;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.Targets;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Makes single attempts at the servers in turn, and tallies the answers. Thread-safe. */
public final class Caller implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private final ClientOptions options;
    private final Targets targets = new Targets();
    private final HttpClient http;

    private final AtomicInteger turn = new AtomicInteger();
    private final Map<String, Histogram> microsByAnswer = new ConcurrentSkipListMap<>();
    private final Map<String, LongAdder> counts = new ConcurrentSkipListMap<>();

    public Caller(ClientOptions options) {
        this.options = options;
        http = targets.newHttpClient(options);
    }

    /** The reply's body if its status is 200. */
    Optional<String> call(String method, String path, String type, byte[] body) throws InterruptedException {
        long startNanos = System.nanoTime();
        try {
            HttpRequest request = request(path)
                    .header("Content-Type", type)
                    .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                    .build();
            HttpResponse<String> reply = http.send(request, HttpResponse.BodyHandlers.ofString());
            boolean success = reply.statusCode() == 200;
            time(method + " " + reply.statusCode() + (success ? "" : " " + reply.body()), startNanos);
            return success ? Optional.of(reply.body()) : Optional.empty();
        } catch (IOException e) {
            time(method + " failed: " + e.getClass().getSimpleName(), startNanos);
            return Optional.empty();
        }
    }

    /** Sends a request on a connection of its own. */
    Socket connect(String method, String path, String body) throws IOException {
        URI server = nextServer();
        Socket socket = server.getScheme().equals("https")
                ? http.sslContext().getSocketFactory().createSocket(server.getHost(), server.getPort())
                : new Socket(server.getHost(), server.getPort());
        socket.setTcpNoDelay(true);
        socket.getOutputStream().write(requestText(method, path, body).getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    /** In HTTP/1.0, so that the body comes as it is and ends with the socket. */
    String requestText(String method, String path, String asciiBody) {
        String token = options.token() == null ? "" : "Authorization: Bearer " + options.token() + "\r\n";
        return method + " " + path + " HTTP/1.0\r\nHost: localhost\r\n" + token + "Content-Length: "
                + asciiBody.length() + "\r\n\r\n" + asciiBody;
    }

    ClientOptions options() {
        return options;
    }

    void count(String what, long more) {
        counts.computeIfAbsent(what, _ -> new LongAdder()).add(more);
    }

    public List<String> report() {
        List<String> lines = new ArrayList<>();
        microsByAnswer.forEach((answer, micros) -> lines.add(String.format(
                Locale.ROOT,
                "%,12d  %s  (p50 %.0f ms, p99 %.0f ms, slowest %.0f ms)",
                micros.getTotalCount(),
                answer,
                micros.getValueAtPercentile(50) / 1000.0,
                micros.getValueAtPercentile(99) / 1000.0,
                micros.getMaxValue() / 1000.0)));
        counts.forEach((what, count) -> lines.add(String.format(Locale.ROOT, "%,12d  %s", count.sum(), what)));
        return lines;
    }

    void time(String answer, long startNanos) {
        microsByAnswer
                .computeIfAbsent(answer.replaceAll("[0-9]{5,}", "N"), _ -> new ConcurrentHistogram(2))
                .recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
    }

    private URI nextServer() throws ConnectException {
        List<URI> choice = options.servers();
        return targets.of(choice.get(Math.floorMod(turn.getAndIncrement(), choice.size())));
    }

    private HttpRequest.Builder request(String path) throws ConnectException {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(nextServer().resolve(path)).timeout(TIMEOUT);
        return options.token() == null ? request : request.header("Authorization", "Bearer " + options.token());
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}
