package io.tailwatch.client.log;

import io.tailwatch.client.log.Exchange.Request;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import io.tailwatch.model.wire.Switch;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads another cluster, for a standby or an archive. It knows what to ask and which replies to believe. Its caller says
 * which addresses may be called, proves who it is, and repeats a call that every server has failed. Thread-safe.
 */
public final class ClusterReader {
    /** Calls one server with the caller's credentials. */
    public interface Access {
        Exchange call(URI server, Request request) throws IOException;
    }

    /** This release cannot read the cluster's log. */
    public static final class Unreadable extends IOException {
        Unreadable(int format) {
            super("the cluster gives its log in format %d, and this release reads format %d"
                    .formatted(format, ShardTickCodec.FORMAT));
        }
    }

    private final Access access;
    private final Race race;
    private volatile @Nullable URI preferred;

    public ClusterReader(Access access, Race race) {
        this.access = access;
        this.race = race;
    }

    /** The server that answered last. Calls stay with it until it fails. */
    public Optional<URI> preferred() {
        return Optional.ofNullable(preferred);
    }

    public void prefer(URI server) {
        preferred = server;
    }

    /** Of the first cluster to answer whose id is wanted. */
    public LogDescription describe(List<URI> servers, Predicate<String> isWanted, Duration patience)
            throws ServersFailed, InterruptedException {
        return ask(servers, server -> {
            LogDescription found =
                    access.call(server, Request.get("/v1/log", patience)).json(LogDescription.class);
            if (!isWanted.test(found.cluster())) {
                throw Exchange.ofAnotherCluster(server);
            }
            if (found.format() != ShardTickCodec.FORMAT) {
                throw new Unreadable(found.format());
            }
            return found;
        });
    }

    /** A reply whose headers name that founding of the cluster, as it arrives. The caller closes it. */
    public InputStream open(List<URI> servers, LogDescription cluster, Request request)
            throws IOException, InterruptedException {
        Race.Attempt<Exchange> attempt = server -> {
            Exchange reply = access.call(server, request);
            return reply.believedIf(isOfHistory(cluster, reply));
        };
        return ask(servers, attempt, Exchange::abandon).body();
    }

    /** A whole reply, which names its cluster in its body. */
    public byte[] get(List<URI> servers, Request request, Predicate<byte[]> isItsOwn)
            throws ServersFailed, InterruptedException {
        return ask(servers, server -> {
            byte[] body = access.call(server, request).bytes();
            if (!isItsOwn.test(body)) {
                throw Exchange.ofAnotherCluster(server);
            }
            return body;
        });
    }

    /** Gives the tick from which the standby is to own all. */
    public long claim(List<URI> servers, Switch.Claim claim, Duration patience)
            throws ServersFailed, InterruptedException {
        Request request = Request.post(Switch.CLAIM_PATH, claim, patience);
        return ask(servers, server -> access.call(server, request).json(Switch.Limit.class))
                .tick();
    }

    /** The first answer of an attempt that leaves nothing open. */
    public <T> T ask(List<URI> servers, Race.Attempt<T> attempt) throws ServersFailed, InterruptedException {
        return ask(servers, attempt, late -> {});
    }

    private <T> T ask(List<URI> servers, Race.Attempt<T> attempt, Consumer<T> discard)
            throws ServersFailed, InterruptedException {
        List<URI> order = new ArrayList<>(servers);
        URI first = preferred;
        if (first != null && order.remove(first)) {
            order.add(0, first);
        }
        Race.Winner<T> winner = race.among(order, attempt, discard);
        preferred = winner.server();
        return winner.answer();
    }

    static boolean isOfHistory(LogDescription cluster, Exchange reply) {
        return reply.header(ApiNames.CLUSTER_HEADER).equals(cluster.cluster())
                && reply.header(ApiNames.HISTORY_HEADER).equals(cluster.history());
    }
}
