package io.tailwatch.client.log;

import io.tailwatch.client.log.Exchange.Request;
import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import java.io.IOException;
import java.io.PushbackInputStream;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One shard's ticks from one tenure of another cluster, at one server after another. For one thread at a time. */
public final class ShardReader implements AutoCloseable {
    /** Longer than a server takes to say that a shard is away. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(4);

    private record Open(Exchange reply, PushbackInputStream body, ShardTickCodec codec) {}

    private final ClusterReader.Access access;
    private final Race race;
    private final LogDescription cluster;
    private final List<URI> servers;
    private final int shard;
    private final long untilTick;
    private boolean takesParts;
    private boolean takesTimes;
    private volatile long nextTick;
    private volatile @Nullable Open open;

    /**
     * Makes no connection yet.
     *
     * @param servers in the order in which to try them
     */
    public ShardReader(
            ClusterReader.Access access,
            Race race,
            LogDescription cluster,
            List<URI> servers,
            int shard,
            long fromTick,
            long untilTick) {
        this.access = access;
        this.race = race;
        this.cluster = cluster;
        this.servers = new ArrayList<>(servers);
        this.shard = shard;
        this.untilTick = untilTick;
        nextTick = fromTick;
    }

    /** Asks for what is left of the ticks of a lost generation. */
    public void takeParts() {
        takesParts = true;
    }

    /** Asks for the fixes' times, which release 0.7.0 does not have. */
    public ShardReader withTimes() {
        takesTimes = true;
        return this;
    }

    /** The first tick that the next read gives, or stands for. */
    public long nextTick() {
        return nextTick;
    }

    public boolean hasTicksLeft() {
        return nextTick <= untilTick;
    }

    /**
     * Asks for the ticks that are left, unless a stream of them is open, and gives its server.
     *
     * @param extraPatience beyond the longest silence between two ticks of a server that works
     */
    public URI connect(Duration extraPatience) throws ServersFailed, InterruptedException {
        Open stream = open;
        if (stream == null) {
            Request request = new Request(
                    path(),
                    takesTimes ? ShardTickCodec.TIMED_MEDIA_TYPE : "*/*",
                    null,
                    LONGEST_DELAY.plusMillis(cluster.tickMs()).plus(extraPatience));
            stream = race.among(servers, server -> openAt(server, request), late -> late.reply.abandon())
                    .answer();
            open = stream;
            // The next connection, if one is needed, tries this server last.
            Collections.rotate(servers, -1 - servers.indexOf(stream.reply.server()));
        }
        return stream.reply.server();
    }

    private String path() {
        return "/v1/log/shards/" + shard + "?from=" + nextTick
                + (untilTick == Query.FOREVER ? "" : "&until=" + untilTick)
                + (takesParts ? "&partial=true" : "")
                + (cluster.names() ? "&names=true" : "");
    }

    private Open openAt(URI server, Request request) throws IOException {
        Exchange reply = access.call(server, request);
        boolean isOfTenure = ClusterReader.isOfHistory(cluster, reply)
                && reply.header(ApiNames.TENURE_HEADER).equals(cluster.tenure().name());
        PushbackInputStream body =
                new PushbackInputStream(reply.believedIf(isOfTenure).body());
        try {
            requireNoUpgrade(server);
        } catch (IOException outdated) {
            reply.abandon();
            throw outdated;
        }
        return new Open(reply, body, new ShardTickCodec(body));
    }

    /**
     * A stream that was asked for less than its server can give would lack that for good. An upgrade ends every stream, so
     * what the server says once this one is open holds for as long as it lasts.
     */
    private void requireNoUpgrade(URI server) throws IOException {
        if (!cluster.names()
                && access.call(server, Request.get("/v1/log", LONGEST_DELAY))
                        .json(LogDescription.class)
                        .names()) {
            throw new IOException(server + " has been upgraded since it described its log");
        }
    }

    /**
     * From the stream that {@link #connect} opened. Empty if the server has ended it, which it does only after its last
     * tick. At any trouble the server breaks the connection.
     */
    public Optional<ShardTick> read() throws IOException {
        Open stream = Objects.requireNonNull(open);
        int first = stream.body.read();
        if (first < 0) {
            close();
            return Optional.empty();
        }
        stream.body.unread(first);
        ShardTick tick = stream.codec.read(nextTick);
        nextTick = tick.tick() + 1;
        return Optional.of(tick);
    }

    /** It may connect again afterwards. */
    @Override
    public void close() {
        Open stream = open;
        open = null;
        if (stream != null) {
            stream.reply.abandon();
        }
    }
}
