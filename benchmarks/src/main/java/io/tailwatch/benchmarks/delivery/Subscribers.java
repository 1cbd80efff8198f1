package io.tailwatch.benchmarks.delivery;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Status;
import io.tailwatch.model.wire.FeedCodec;
import io.tailwatch.model.wire.ResultJson;
import io.tailwatch.transport.Member;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.PemTrustOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;

/** Readers that only find where each event ends, so that they take little of the machine. The first also checks its results. */
final class Subscribers {
    private static final int CHECKED_EVERY = 5;
    private static final int LINES_AN_EVENT = 3;

    private final Vertx vertx =
            Vertx.vertx(new VertxOptions().setPreferNativeTransport(true).setEventLoopPoolSize(8));
    private final HttpClientOptions options;
    private final FakeFleet fleet;
    private final StepTimes steps;
    private final LongAdder events = new LongAdder();

    /** The chunks of some events. */
    private final Queue<List<Buffer>> kept = new ConcurrentLinkedQueue<>();

    /** A client stays open only while something refers to it. */
    private final List<HttpClient> clients = new ArrayList<>();

    private boolean keptAreJson;
    private volatile boolean isWarm;

    Subscribers(Path authority, FakeFleet fleet, StepTimes steps) {
        this.fleet = fleet;
        this.steps = steps;
        options = new HttpClientOptions()
                .setSsl(true)
                .setSslEngineOptions(Keys.engine())
                .setSslHandshakeTimeout(60)
                .setMaxChunkSize(1 << 20)
                .setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }

    void open(Member server, String subject, long fromTick, boolean json) {
        boolean keeps = clients.isEmpty();
        keptAreJson = json;
        HttpClient client = clients.size() < 8
                ? vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(100_000))
                : clients.get(clients.size() % 8);
        clients.add(client);
        Reader reader = new Reader(json, keeps);
        ((VertxInternal) vertx).createEventLoopContext().runOnContext(_ -> {
            Thread.currentThread().setName("subscribers");
            client.request(
                            HttpMethod.GET,
                            server.httpPort(),
                            server.host(),
                            "/v1/" + subject + "/results?keepalive_ms=300000&from=" + fromTick)
                    .compose(request -> request.putHeader("Accept", json ? "*/*" : FeedCodec.MEDIA_TYPE)
                            .send())
                    .onSuccess(response -> response.handler(reader::read)
                            .endHandler(
                                    _ -> System.err.println("A stream ended, with status " + response.statusCode())))
                    .onFailure(failure -> System.err.println("A stream did not open: " + failure));
        });
    }

    /** Cold code with an empty cache may give up on names, so only later events are checked. */
    void beginChecks() {
        isWarm = true;
    }

    /** Says whether every event came, and every one that was kept is right. */
    boolean report(int ticks) {
        long right = kept.stream()
                .map(this::decode)
                .filter(event -> event.results().stream()
                        .allMatch(result -> result.status() != Status.INCOMPLETE && fleet.isRight(result)))
                .count();
        long due = (long) ticks * clients.size();
        System.out.printf(
                "%d of %d events came; %d of the %d checked are right%n", events.sum(), due, right, kept.size());
        return events.sum() == due && right == kept.size();
    }

    private FeedEvent decode(List<Buffer> chunks) {
        Buffer event = Buffer.buffer(chunks.stream().mapToInt(Buffer::length).sum());
        chunks.forEach(event::appendBuffer);
        if (!keptAreJson) {
            return FeedCodec.decode(event.getBytes(FeedCodec.LENGTH_BYTES, event.length()));
        }
        String text = event.toString();
        return ResultJson.readEvent(text.substring(text.indexOf('{')).getBytes(StandardCharsets.UTF_8));
    }

    private final class Reader {
        private final boolean json;
        private final boolean keeps;
        private List<Buffer> event = new ArrayList<>();
        private int read;

        /** Of a frame: the bytes of its length so far, and those that it has left. Of JSON: its line breaks so far. */
        private int marks;

        private long bytesLeft;

        Reader(boolean json, boolean keeps) {
            this.json = json;
            this.keeps = keeps;
        }

        void read(Buffer chunk) {
            for (int from = 0; from < chunk.length(); ) {
                int to = json ? endOfLine(chunk, from) : endOfField(chunk, from);
                if (keeps) {
                    event.add(chunk.slice(from, to));
                }
                if (json ? marks == LINES_AN_EVENT : marks == FeedCodec.LENGTH_BYTES && bytesLeft == 0) {
                    endEvent();
                }
                from = to;
            }
        }

        private int endOfLine(Buffer chunk, int from) {
            int at = ((BufferInternal) chunk).getByteBuf().indexOf(from, chunk.length(), (byte) '\n');
            marks += at < 0 ? 0 : 1;
            return at < 0 ? chunk.length() : at + 1;
        }

        private int endOfField(Buffer chunk, int from) {
            if (marks < FeedCodec.LENGTH_BYTES) {
                bytesLeft |= (long) chunk.getUnsignedByte(from) << (Byte.SIZE * marks++);
                return from + 1;
            }
            int taken = (int) Math.min(bytesLeft, chunk.length() - from);
            bytesLeft -= taken;
            return from + taken;
        }

        private void endEvent() {
            steps.passed(StepTimes.Step.RECEIVED);
            events.increment();
            if (keeps && isWarm && read++ % CHECKED_EVERY == 0) {
                kept.add(event);
            }
            event = new ArrayList<>();
            marks = 0;
        }
    }
}
