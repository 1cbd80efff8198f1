package io.tailwatch.benchmarks.delivery;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Result;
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
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.PemTrustOptions;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;

/** Readers that only find where each event ends, so that they take little of the machine. The first also checks its results. */
final class Subscribers {
    private static final int CHECKED_EVERY = 5;
    private static final int LINES_AN_EVENT = 3;
    private static final int EXAMPLES = 5;
    private static final long PAUSE_MILLIS = 100;

    /** How long the last events are awaited. */
    private static final int LAST_PAUSES = 100;

    private final Vertx vertx =
            Vertx.vertx(new VertxOptions().setPreferNativeTransport(true).setEventLoopPoolSize(8));
    private final HttpClientOptions options;
    private final FakeFleet fleet;
    private final StepTimes steps;
    private final LongAdder events = new LongAdder();
    private final LongAdder reopened = new LongAdder();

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
        Reader reader = new Reader(client, server, subject, fromTick, json, keeps);
        ((VertxInternal) vertx).createEventLoopContext().runOnContext(_ -> {
            Thread.currentThread().setName("subscribers");
            reader.connect();
        });
    }

    /** Cold code with an empty cache may give up on names, so only later events are checked. */
    void beginChecks() {
        isWarm = true;
    }

    /** Says whether every event came, and every result that was kept is whole and right. */
    boolean report(int ticks) throws InterruptedException {
        long due = (long) ticks * clients.size();
        for (int i = 0; i < LAST_PAUSES && events.sum() < due; i++) {
            Thread.sleep(PAUSE_MILLIS);
        }
        List<Result> results =
                kept.stream().flatMap(event -> decode(event).results().stream()).toList();
        Map<Boolean, List<Result>> byIncomplete =
                results.stream().collect(Collectors.partitioningBy(result -> result.status() == Status.INCOMPLETE));
        List<Result> incomplete = byIncomplete.getOrDefault(true, List.of());
        List<Result> wrong = byIncomplete.getOrDefault(false, List.of()).stream()
                .filter(result -> !fleet.isRight(result))
                .toList();
        System.out.printf(
                "%d of %d events came, and streams were opened again %d times%n", events.sum(), due, reopened.sum());
        System.out.printf(
                "Of the %d results checked, %d are incomplete and %d wrong%n",
                results.size(), incomplete.size(), wrong.size());
        incomplete.stream().limit(EXAMPLES).forEach(result -> System.out.println("Incomplete: " + result));
        wrong.stream()
                .limit(EXAMPLES)
                .forEach(result -> System.out.printf(
                        "Wrong: %s, named %s, in place of %s%n",
                        result,
                        Arrays.toString(result.names().vehicles()),
                        fleet.resultOf(result.query(), result.tick())));
        return events.sum() == due && incomplete.isEmpty() && wrong.isEmpty();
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
        private final HttpClient client;
        private final Member server;
        private final String subject;
        private final boolean json;
        private final boolean keeps;
        private List<Buffer> event = new ArrayList<>();
        private long nextTick;
        private int read;

        /** Of a frame: the bytes of its length so far, and those that it has left. Of JSON: its line breaks so far. */
        private int marks;

        private long bytesLeft;

        Reader(HttpClient client, Member server, String subject, long fromTick, boolean json, boolean keeps) {
            this.client = client;
            this.server = server;
            this.subject = subject;
            nextTick = fromTick;
            this.json = json;
            this.keeps = keeps;
        }

        /** A server that loses its majority ends its streams, and cold ones that share a process may. */
        void connect() {
            event = new ArrayList<>();
            marks = 0;
            bytesLeft = 0;
            client.request(
                            HttpMethod.GET,
                            server.httpPort(),
                            server.host(),
                            "/v1/" + subject + "/results?keepalive_ms=300000&from=" + nextTick)
                    .compose(request -> request.putHeader("Accept", json ? "*/*" : FeedCodec.MEDIA_TYPE)
                            .send())
                    .expecting(HttpResponseExpectation.SC_OK)
                    .compose(response -> response.handler(this::read).end())
                    .onComplete((_, failure) -> {
                        System.err.printf(
                                "The stream of %s ended before tick %d%s%n",
                                subject, nextTick, failure == null ? "" : ": " + failure);
                        reopened.increment();
                        vertx.setTimer(PAUSE_MILLIS, _ -> connect());
                    });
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
            nextTick++;
            if (keeps && isWarm && read++ % CHECKED_EVERY == 0) {
                kept.add(event);
            }
            event = new ArrayList<>();
            marks = 0;
        }
    }
}
