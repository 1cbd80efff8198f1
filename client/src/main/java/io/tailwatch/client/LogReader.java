package io.tailwatch.client;

import io.tailwatch.model.Hosts;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

    final ClientOptions options;
    final Http http;

    /** Calls stay with one server until it fails. */
    private volatile URI current;

    /** The given addresses, and those of the cluster's own that are known to mean something here. */
    private final Set<URI> known = ConcurrentHashMap.newKeySet();

    public LogReader(ClientOptions options) {
        this(options, new Http(options));
    }

    private LogReader(ClientOptions options, Http http) {
        this.options = options;
        this.http = http;
        current = options.servers().get(0);
        known.addAll(options.servers());
    }

    /**
     * A reader of other servers that shares this one's token and trust, even if the CA file has gone or this one is
     * closed. Close it too.
     */
    public LogReader withServers(List<URI> servers) {
        return new LogReader(options.withServers(servers), http.withOwnConnections());
    }

    public void useToken(String token) {
        http.useToken(ClientOptions.checked(token));
    }

    /** Of whichever cluster answers first at the options' addresses. */
    public LogDescription describe() throws InterruptedException {
        return descriptionIn(get(options.servers(), "/v1/log", DESCRIPTION_PATIENCE, any -> true));
    }

    /** In one attempt. */
    public LogDescription describe(URI server) throws InterruptedException {
        return descriptionIn(http.send(server, Call.of("GET", "/v1/log"), DESCRIPTION_PATIENCE)
                .bodyOfRead());
    }

    /** Of that cluster, whatever others answer at the options' addresses. */
    public LogDescription describe(String cluster) throws InterruptedException {
        return describe(options.servers(), cluster);
    }

    /** The same cluster's newest description, also from servers that it has gained. */
    public LogDescription describe(LogDescription earlier) throws InterruptedException {
        return describe(givenAnd(earlier.servers()), earlier.cluster());
    }

    private LogDescription describe(List<URI> servers, String cluster) throws InterruptedException {
        return descriptionIn(get(
                servers,
                "/v1/log",
                DESCRIPTION_PATIENCE,
                body -> descriptionIn(body).cluster().equals(cluster)));
    }

    /** Takes one step of a switch. It needs the right {@code admin}. One server's refusal is final. */
    public Switch.Report order(Switch.Order order) throws InterruptedException {
        Call call = Call.json("POST", Switch.PATH, order);
        List<URI> servers = options.servers();
        Switch.Report report = Json.read(
                send(servers, call, ORDER_PATIENCE, any -> true, refusal -> refusal.status() == 400),
                Switch.Report.class);
        if (report.stage() == Switch.Stage.STUCK) {
            // The next server may have a way to the other cluster.
            current = servers.get((servers.indexOf(current) + 1) % servers.size());
        }
        return report;
    }

    /** Gives the tick from which the standby is to own all. It needs the right {@code admin}. */
    public long claim(LogDescription cluster, Switch.Claim claim) throws InterruptedException {
        Call call = Call.json("POST", Switch.CLAIM_PATH, claim);
        return Json.read(send(serversOf(cluster), call, CLAIM_PATIENCE, any -> true, any -> false), Switch.Limit.class)
                .tick();
    }

    /**
     * The body of another of that cluster's resources.
     *
     * @param isItsOwn tells its replies from those of another cluster, to which the same address may lead
     */
    public byte[] get(LogDescription cluster, String path, Duration timeout, Predicate<byte[]> isItsOwn)
            throws InterruptedException {
        return get(serversOf(cluster), path, timeout, isItsOwn);
    }

    /** Makes no connection yet. */
    public ShardStream open(LogDescription cluster, int shard, long fromTick, long untilTick) {
        return new ShardStream(this, cluster, shard, fromTick, untilTick);
    }

    private byte[] get(List<URI> servers, String path, Duration timeout, Predicate<byte[]> isWanted)
            throws InterruptedException {
        return send(servers, Call.of("GET", path), timeout, isWanted, any -> false);
    }

    private byte[] send(
            List<URI> servers, Call call, Duration timeout, Predicate<byte[]> isWanted, Predicate<Reply> isFinal)
            throws InterruptedException {
        Backoff backoff = new Backoff(options.giveUpAfter());
        int first = Math.max(0, servers.indexOf(current));
        for (int attempts = 1; ; attempts++) {
            URI server = servers.get((first + attempts - 1) % servers.size());
            Reply reply = http.send(server, call, timeout);
            if (reply.isSuccess()) {
                if (isWanted.test(reply.body())) {
                    current = server;
                    known.add(server);
                    return reply.body();
                }
                reply = ofAnotherCluster(server);
            } else if (isFinal.test(reply)) {
                throw reply.asException();
            }
            giveUpOrPause(reply, attempts, servers.size(), backoff);
        }
    }

    /** Every server is tried before each pause, since even a refusal may be another cluster's. */
    static void giveUpOrPause(Reply failure, int attempts, int servers, Backoff backoff) throws InterruptedException {
        if (attempts % servers == 0 && !(failure.isWorthRepeating() && backoff.pauseAfter(failure))) {
            throw failure.asException();
        }
    }

    static Reply ofAnotherCluster(URI server) {
        return Reply.problem(server, ClientException.NO_REPLY, "another cluster, or a later tenure, answers", false);
    }

    private static LogDescription descriptionIn(byte[] body) {
        LogDescription description;
        try {
            description = Json.read(body, LogDescription.class);
        } catch (UncheckedIOException e) {
            throw new ClientException(ClientException.NO_REPLY, "the reply to /v1/log is not Tailwatch's: " + e);
        }
        ShardReader.whyUnreadable(description).ifPresent(why -> {
            throw new ClientException(406, why);
        });
        return description;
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
        http.close();
    }
}
