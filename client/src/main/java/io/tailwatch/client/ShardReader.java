package io.tailwatch.client;

import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.ShardTickCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads one shard's ticks from a server of another cluster, for an archive or a standby. It says what to ask and which replies to
 * believe. Its caller chooses the server, and proves who it is. For one thread at a time.
 */
public final class ShardReader {
    /** Longer than a server takes to say that a shard is away. */
    private static final Duration LONGEST_DELAY = Duration.ofSeconds(4);

    private record Open(PushbackInputStream body, ShardTickCodec codec) {}

    private final LogDescription cluster;
    private final int shard;
    private final long untilTick;
    private boolean takesParts;
    private volatile long nextTick;
    private @Nullable Open open;

    public ShardReader(LogDescription cluster, int shard, long fromTick, long untilTick) {
        this.cluster = cluster;
        this.shard = shard;
        this.untilTick = untilTick;
        nextTick = fromTick;
    }

    /** Why this release cannot read that cluster's log, if it cannot. */
    public static Optional<String> whyUnreadable(LogDescription cluster) {
        return cluster.format() == ShardTickCodec.FORMAT
                ? Optional.empty()
                : Optional.of("the cluster gives its log in format %d, and this release reads format %d"
                        .formatted(cluster.format(), ShardTickCodec.FORMAT));
    }

    /** Whether a reply with these headers is of that founding of the cluster. The same address may lead to another. */
    public static boolean isOfHistory(LogDescription cluster, UnaryOperator<String> headers) {
        return headers.apply(ApiNames.CLUSTER_HEADER).equals(cluster.cluster())
                && headers.apply(ApiNames.HISTORY_HEADER).equals(cluster.history());
    }

    void takeParts() {
        takesParts = true;
    }

    /** The first tick that the next read gives, or stands for. */
    public long nextTick() {
        return nextTick;
    }

    boolean hasTicksLeft() {
        return nextTick <= untilTick;
    }

    /** Of the request for the ticks that are left. */
    public String path() {
        return "/v1/log/shards/" + shard + "?from=" + nextTick
                + (untilTick == Query.FOREVER ? "" : "&until=" + untilTick)
                + (takesParts ? "&partial=true" : "")
                + (cluster.names() ? "&names=true" : "");
    }

    /** Between two ticks of a server that works. */
    public Duration longestSilence() {
        return LONGEST_DELAY.plusMillis(cluster.tickMs());
    }

    /** Whether a reply with these headers is from the tenure that was described. */
    public boolean believes(UnaryOperator<String> headers) {
        return isOfHistory(cluster, headers)
                && headers.apply(ApiNames.TENURE_HEADER).equals(cluster.tenure().name());
    }

    /** Goes on with the body of a reply to {@link #path} that it {@link #believes}. */
    public void readFrom(InputStream reply) {
        PushbackInputStream body = new PushbackInputStream(reply);
        open = new Open(body, new ShardTickCodec(body));
    }

    /** Empty if the server has ended the stream, which it does only after its last tick. At any trouble it breaks the connection. */
    public Optional<ShardTick> read() throws IOException {
        Open stream = Objects.requireNonNull(open);
        int first = stream.body.read();
        if (first < 0) {
            return Optional.empty();
        }
        stream.body.unread(first);
        ShardTick tick = stream.codec.read(nextTick);
        nextTick = tick.tick() + 1;
        return Optional.of(tick);
    }
}
