package io.tailwatch.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** A loopback HTTP server that does what a test tells it to. */
final class FakeServer implements AutoCloseable {
    interface Script {
        /** Handles the request with this number, counted from 0. */
        void play(int number, HttpExchange exchange) throws IOException, InterruptedException;
    }

    private final HttpServer server;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicInteger requests = new AtomicInteger();

    FakeServer(Script script) throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(threads);
        server.createContext("/v1", exchange -> {
            try (exchange) {
                script.play(requests.getAndIncrement(), exchange);
            } catch (InterruptedException stopped) {
                // The test is over.
            }
        });
        server.start();
    }

    /** Makes it say at once that it is alive, as a server does that is only waiting for an election. */
    FakeServer alive() {
        return answering("/healthz", 200);
    }

    FakeServer ready(boolean isReady) {
        return answering("/readyz", isReady ? 200 : 503);
    }

    private FakeServer answering(String path, int status) {
        server.createContext(path, exchange -> {
            try (exchange) {
                reply(exchange, status, "{}");
            }
        });
        return this;
    }

    static FakeServer paused() throws IOException {
        return new FakeServer((number, exchange) -> Thread.sleep(Long.MAX_VALUE));
    }

    static void reply(HttpExchange exchange, int status, String json) throws IOException {
        byte[] body = json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
        exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
        exchange.getResponseBody().write(body);
    }

    static ClientOptions options(FakeServer... servers) {
        return ClientOptions.of(Arrays.stream(servers)
                .map(fake -> URI.create(
                        "http://127.0.0.1:" + fake.server.getAddress().getPort()))
                .toList());
    }

    int requests() {
        return requests.get();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }
}
