package io.tailwatch.faults.stress;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailwatch.client.ClientOptions;
import io.tailwatch.client.TailwatchClient;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.Query;
import io.tailwatch.model.Schedule;
import io.tailwatch.model.StandingQuery;
import io.tailwatch.simulator.Traffic;
import io.tailwatch.transport.tls.CertificateAuthority;
import io.tailwatch.transport.tls.Keys;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.NetClient;
import io.vertx.core.net.NetClientOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.parsetools.RecordParser;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;

/**
 * Starts queries on bench's vehicles, lets them run unread, and then resumes a JSON stream for each, all at once.
 *
 * @param notBeforeMillis Unix time, so that several processes make one crowd
 */
public record Resumes(int count, int ticksBack, long notBeforeMillis) {
    /** A server admits a crowd slowly. */
    private static final int HANDSHAKE_SECONDS = 120;

    public void run(Caller caller, TailwatchClient client, Schedule schedule, Duration duration)
            throws InterruptedException {
        long firstId = new SplittableRandom().nextLong(Long.MAX_VALUE - count);
        long soonestMillis = System.currentTimeMillis() + ticksBack * schedule.tickMillis();
        long untilTick = schedule.tickAt(Math.max(soonestMillis, notBeforeMillis) + duration.toMillis());
        List<StandingQuery> queries = new ArrayList<>();
        for (int from = 0; from < count; from += Query.MAX_PER_REQUEST) {
            queries.addAll(client.addQueries(LongStream.range(from, Math.min(count, from + Query.MAX_PER_REQUEST))
                    .mapToObj(i -> new Query(
                            firstId + i, Traffic.sparse(i), 10, "stress-resume", List.of(), Query.AT_ONCE, untilTick))
                    .toList()));
        }
        long fromTick = Math.max(queries.getLast().firstTick() + 1, schedule.tickAt(notBeforeMillis) - ticksBack);
        long openMillis = Math.max(notBeforeMillis, (fromTick + ticksBack) * schedule.tickMillis());
        Vertx vertx = Vertx.vertx(new VertxOptions()
                .setPreferNativeTransport(true)
                .setEventLoopPoolSize(Runtime.getRuntime().availableProcessors()));
        try {
            NetClient sockets = vertx.createNetClient(socketOptions(caller.options()));
            CountDownLatch open = new CountDownLatch(queries.size());
            Thread.sleep(Math.max(0, openMillis - System.currentTimeMillis()));
            long startNanos = System.nanoTime();
            for (StandingQuery query : queries) {
                Reader reader = new Reader(caller, schedule, fromTick, startNanos);
                ((VertxInternal) vertx)
                        .createEventLoopContext()
                        .runOnContext(_ -> reader.read(sockets, query)
                                .onFailure(e -> caller.count("streams broken: " + e.getMessage(), 1))
                                .onComplete(_ -> {
                                    caller.count("results never read", query.lastTick() + 1 - reader.tick);
                                    open.countDown();
                                }));
            }
            open.await();
        } finally {
            vertx.close().await();
        }
    }

    /** With the JDK's TLS, thousands of handshakes would take a minute. */
    private static NetClientOptions socketOptions(ClientOptions cluster) {
        var options = new NetClientOptions()
                .setSsl(cluster.servers().getFirst().getScheme().equals("https"))
                .setSslHandshakeTimeout(HANDSHAKE_SECONDS)
                .setHostnameVerificationAlgorithm("HTTPS")
                .setSslEngineOptions(Keys.engine());
        Path authority = cluster.caCert();
        return authority == null
                ? options
                : options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
    }

    /** What that server's certificate must be for. */
    static String certifiedName(Hosts.Address server) {
        return Hosts.isStandard(server.host()) ? Hosts.withoutLastDot(server.host()) : CertificateAuthority.SHARED_NAME;
    }

    /** One stream, on one event loop. */
    private static final class Reader {
        private final Caller caller;
        private final Schedule schedule;
        private final long startNanos;
        private long tick;
        private long oldestPromised = Long.MAX_VALUE;
        private boolean live;

        Reader(Caller caller, Schedule schedule, long fromTick, long startNanos) {
            this.caller = caller;
            this.schedule = schedule;
            this.startNanos = startNanos;
            tick = fromTick;
        }

        Future<Void> read(NetClient sockets, StandingQuery query) {
            List<URI> servers = caller.options().servers();
            Hosts.Address server = Hosts.of(
                            servers.get(Math.floorMod(query.query().id(), servers.size())))
                    .orElseThrow();
            String name = certifiedName(server);
            return (name.equals(server.host())
                            ? sockets.connect(server.port(), name)
                            : sockets.connect(server.port(), server.host(), name))
                    .compose(socket -> Future.future(ended -> {
                        socket.handler(RecordParser.newDelimited("\n", line -> read(line.toString(ISO_8859_1))))
                                .exceptionHandler(ended::tryFail)
                                .closeHandler(_ -> ended.tryComplete());
                        socket.write(caller.requestText(
                                "GET",
                                "/v1/queries/" + query.query().id() + "/results?last_event_id=" + (tick - 1),
                                ""));
                    }));
        }

        private void read(String line) {
            if (line.startsWith("HTTP/")) {
                caller.time("opened: " + line.strip(), startNanos);
                oldestPromised = schedule.tickAt(System.currentTimeMillis()) - Schedule.RESUMABLE_TICKS;
            } else if (line.startsWith("id: ") && Long.parseLong(line.substring("id: ".length())) != tick++) {
                caller.count("events out of order", 1);
            } else if (line.startsWith("data: ") && tick > oldestPromised) {
                String head = line.substring(0, line.indexOf("\"matches\""));
                String status = head.contains("incomplete") ? "incomplete" : head.contains("late") ? "late" : "on time";
                caller.count((live ? "results after that, " : "results until then, ") + status, 1);
                if (!live && status.equals("on time")) {
                    caller.time("caught up", startNanos);
                    live = true;
                }
            }
        }
    }
}
