package io.tailwatch.gateway.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.Sink;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ResponseSinkTest {
    private static final String EVENT = "e".repeat(3 * Sink.SLICE_BYTES);

    /** It has a keep-alive waiting when its first slice is written, as a write does that has overtaken one. */
    private record Overtaking(Sink sink) implements Sink.Write {
        @Override
        public Sink.Urgency urgency() {
            return Sink.Urgency.ONE_ON_TIME;
        }

        @Override
        public byte[] begin() {
            sink.keepAlive("inside".getBytes(UTF_8));
            return EVENT.getBytes(UTF_8);
        }

        @Override
        public void progressed(long nanos) {}

        @Override
        public long millisUntilLastSlice() {
            return 0;
        }

        @Override
        public ByteBuffer lastSlice() {
            return UTF_8.encode(EVENT.substring(2 * Sink.SLICE_BYTES));
        }

        @Override
        public void finished() {
            sink.keepAlive("after".getBytes(UTF_8));
            sink.end();
        }
    }

    /** Notes its beginning and its last slice. */
    private record Noted(String name, List<String> steps, CountDownLatch ended) implements Sink.Write {
        @Override
        public Sink.Urgency urgency() {
            return Sink.Urgency.MANY_ON_TIME;
        }

        @Override
        public byte[] begin() {
            steps.add("begin " + name);
            return new byte[Sink.SLICE_BYTES + 1];
        }

        @Override
        public void progressed(long nanos) {}

        @Override
        public long millisUntilLastSlice() {
            return 0;
        }

        @Override
        public ByteBuffer lastSlice() {
            steps.add("end " + name);
            ended.countDown();
            return ByteBuffer.allocate(Sink.SLICE_BYTES);
        }

        @Override
        public void finished() {}
    }

    @Test
    void anEventThatIsOnTimeEndsBeforeAnotherBeginsWhileItsSocketTakesBytes() throws IOException, InterruptedException {
        Vertx vertx = Vertx.vertx();
        List<String> steps = new CopyOnWriteArrayList<>();
        var ended = new CountDownLatch(2);
        List<HttpServerRequest> requests = new ArrayList<>();
        try (var first = new Socket();
                var second = new Socket()) {
            HttpServer server = vertx.createHttpServer()
                    .requestHandler(request -> {
                        request.response().setChunked(true);
                        requests.add(request);
                        if (requests.size() == 2) {
                            var turns = new StreamTurns(vertx.getOrCreateContext());
                            new ResponseSink(turns, requests.get(0)).write(new Noted("a", steps, ended));
                            new ResponseSink(turns, requests.get(1)).write(new Noted("b", steps, ended));
                        }
                    })
                    .listen(0, "127.0.0.1")
                    .await();
            for (Socket socket : List.of(first, second)) {
                socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.actualPort()));
                socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(UTF_8));
            }
            ended.await();

            assertThat(steps).containsExactly("begin a", "end a", "begin b", "end b");
        } finally {
            vertx.close().await();
        }
    }

    @Test
    void aKeepAliveNeverLandsInsideAnEvent() throws IOException {
        Vertx vertx = Vertx.vertx();
        try {
            HttpServer server = vertx.createHttpServer()
                    .requestHandler(request -> {
                        request.response().setChunked(true).setWriteQueueMaxSize(2 * EVENT.length());
                        Sink sink = new ResponseSink(new StreamTurns(vertx.getOrCreateContext()), request);
                        sink.write(new Overtaking(sink));
                    })
                    .listen(0, "127.0.0.1")
                    .await();

            try (InputStream body = URI.create("http://127.0.0.1:" + server.actualPort())
                    .toURL()
                    .openStream()) {
                assertThat(new String(body.readAllBytes(), UTF_8).replace(EVENT, "event "))
                        .isEqualTo("event after");
            }
        } finally {
            vertx.close().await();
        }
    }
}
