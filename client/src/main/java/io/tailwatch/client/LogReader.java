package io.tailwatch.client;

import io.tailwatch.client.log.ClusterReader;
import io.tailwatch.client.log.Exchange;
import io.tailwatch.client.log.Exchange.Request;
import io.tailwatch.client.log.Race;
import io.tailwatch.client.log.ServersFailed;
import io.tailwatch.model.Hosts;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Reads a cluster's log by shard, as an archive does. Its token needs the right {@code export}. A call tries
 * one server after another, and fails with a {@link ClientException} once the options' time has passed. Thread-safe.
 */
public final class LogReader implements AutoCloseable {
    private static final Duration DESCRIPTION_PATIENCE = Duration.ofSeconds(3);
    private static final Duration CLAIM_PATIENCE = Duration.ofSeconds(1);

    /** The server may itself wait for another cluster. */
    private static final Duration ORDER_PATIENCE = Duration.ofSeconds(10);

    /** Asks each server once at most. */
    interface Round<T> {
        T run() throws ServersFailed, InterruptedException;
    }

    final TokenAccess access;

    private final ClientOptions options;
    private final ClusterReader reader;

    /** So that an interrupt ends a call on any kind of thread. */
    private final ExecutorService threads = NewerJava.requestThreads();

    /** The given addresses, and those of the cluster's own that are known to mean something here. */
    private final Set<URI> known = ConcurrentHashMap.newKeySet();

    public LogReader(ClientOptions options) {
        this(options, new TokenAccess(options));
    }

    private LogReader(ClientOptions options, TokenAccess access) {
        this.options = options;
        this.access = access;
        reader = new ClusterReader(access, Race.inTurn(threads));
        known.addAll(options.servers());
    }

    /**
     * A reader of other servers that shares this one's token and trust, even if the CA file has gone or this one is
     * closed. Close it too.
     */
    public LogReader withServers(List<URI> servers) {
        return new LogReader(options.withServers(servers), access);
    }

    public void useToken(String token) {
        access.useToken(ClientOptions.checked(token));
    }

    /** Of whichever cluster answers first at the options' addresses. */
    public LogDescription describe() throws InterruptedException {
        return describe(options.servers(), any -> true);
    }

    /** In one attempt. */
    public LogDescription describe(URI server) throws InterruptedException {
        return persist(
                new Backoff(Duration.ZERO), () -> reader.describe(List.of(server), any -> true, DESCRIPTION_PATIENCE));
    }

    /** Of that cluster, whatever others answer at the options' addresses. */
    public LogDescription describe(String cluster) throws InterruptedException {
        return describe(options.servers(), cluster::equals);
    }

    /** The same cluster's newest description, also from servers that it has gained. */
    public LogDescription describe(LogDescription earlier) throws InterruptedException {
        return describe(givenAnd(earlier.servers()), earlier.cluster()::equals);
    }

    private LogDescription describe(List<URI> servers, Predicate<String> isWanted) throws InterruptedException {
        return call(() -> reader.describe(servers, isWanted, DESCRIPTION_PATIENCE));
    }

    /** Takes one step of a switch. It needs the right {@code admin}. One server's refusal is final. */
    public Switch.Report order(Switch.Order order) throws InterruptedException {
        List<URI> servers = options.servers();
        Reply reply = call(() -> reader.ask(servers, server -> orderAt(server, order)));
        Switch.Report report = Json.read(reply.bodyOfChange(), Switch.Report.class);
        if (report.stage() == Switch.Stage.STUCK) {
            // The next server may have a way to the other cluster.
            reader.prefer(servers.get((servers.indexOf(reply.server()) + 1) % servers.size()));
        }
        return report;
    }

    private Reply orderAt(URI server, Switch.Order order) throws IOException {
        try {
            return Reply.of(
                    server,
                    200,
                    access.call(server, Request.post(Switch.PATH, order, ORDER_PATIENCE))
                            .bytes());
        } catch (Exchange.Refused refused) {
            if (refused.status() != 400) {
                throw refused;
            }
            return replyOf(server, refused);
        }
    }

    /** Gives the tick from which the standby is to own all. It needs the right {@code admin}. */
    public long claim(LogDescription cluster, Switch.Claim claim) throws InterruptedException {
        return call(() -> reader.claim(serversOf(cluster), claim, CLAIM_PATIENCE));
    }

    /**
     * The body of another of that cluster's resources.
     *
     * @param isItsOwn tells its replies from those of another cluster, to which the same address may lead
     */
    public byte[] get(LogDescription cluster, String path, Duration timeout, Predicate<byte[]> isItsOwn)
            throws InterruptedException {
        return call(() -> reader.get(serversOf(cluster), Request.get(path, timeout), isItsOwn));
    }

    /** Makes no connection yet. */
    public ShardStream open(LogDescription cluster, int shard, long fromTick, long untilTick) {
        return new ShardStream(this, cluster, shard, fromTick, untilTick);
    }

    long nowMillis() {
        return options.clock().millis();
    }

    Backoff newBackoff() {
        return new Backoff(options.giveUpAfter());
    }

    private <T> T call(Round<T> round) throws InterruptedException {
        T answer = persist(newBackoff(), round);
        reader.preferred().ifPresent(known::add);
        return answer;
    }

    /** It goes on while any server could answer differently, since even a refusal may be another cluster's. */
    static <T> T persist(Backoff backoff, Round<T> round) throws InterruptedException {
        while (true) {
            try {
                return round.run();
            } catch (ServersFailed failed) {
                List<Reply> replies = failed.failures().stream()
                        .map(failure -> replyOf(failure.server(), failure.cause()))
                        .toList();
                if (replies.stream().noneMatch(Reply::isWorthRepeating) || !backoff.pauseAfter(replies.get(0))) {
                    throw replies.get(0).asException();
                }
            } catch (RejectedExecutionException closed) {
                throw new ClientException(ClientException.NO_REPLY, "the reader has been closed");
            }
        }
    }

    private static Reply replyOf(URI server, IOException failure) {
        if (failure instanceof Exchange.Refused refused) {
            return Reply.of(server, refused.status(), refused.body());
        }
        if (failure instanceof ClusterReader.Unreadable) {
            return Reply.problem(server, 406, String.valueOf(failure.getMessage()), false);
        }
        return Reply.failed(
                server,
                failure instanceof Exchange.Silence && failure.getCause() instanceof IOException cause
                        ? cause
                        : failure);
    }

    /**
     * The given addresses, and then the cluster's own. Those may mean nothing here, as behind a load balancer, so they
     * count once one of them was given, has answered, or was listed beside such a one.
     */
    public List<URI> serversOf(LogDescription cluster) {
        if (cluster.servers().stream().anyMatch(known::contains)) {
            known.addAll(cluster.servers());
        }
        return givenAnd(cluster.servers().stream().filter(known::contains).toList());
    }

    private List<URI> givenAnd(List<URI> learnt) {
        return Stream.concat(options.servers().stream(), verifiable(options, learnt).stream())
                .distinct()
                .toList();
    }

    /**
     * Those of some learnt addresses that may be called with these options. If a given one has TLS, so must they, and
     * then get the token only after their certificate is verified.
     */
    public static List<URI> verifiable(ClientOptions given, List<URI> learnt) {
        boolean needsTls =
                given.token() != null && given.servers().stream().anyMatch(url -> "https".equals(url.getScheme()));
        return learnt.stream()
                .filter(url -> Hosts.of(url).isPresent())
                .filter(url -> "https".equals(url.getScheme()) || (!needsTls && "http".equals(url.getScheme())))
                .toList();
    }

    /** Close its streams first. */
    @Override
    public void close() {
        threads.shutdownNow();
    }
}
