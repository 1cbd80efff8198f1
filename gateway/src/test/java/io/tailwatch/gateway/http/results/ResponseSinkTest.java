package io.tailwatch.gateway.http.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailwatch.gateway.streams.Sink;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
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
