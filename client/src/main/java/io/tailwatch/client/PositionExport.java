package io.tailwatch.client;

import io.tailwatch.model.PositionBatch;
import io.tailwatch.model.Query;
import io.tailwatch.model.ShardTick;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.model.wire.Json;
import io.tailwatch.model.wire.ShardTickCodec;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The saved positions of one tick after another. It goes on at another server when one fails. For one thread. */
public final class PositionExport implements AutoCloseable {
    /** Far longer than an election, and far shorter than a tick stays in the log. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);

    private static final Duration STATUS_PATIENCE = Duration.ofSeconds(2);

    private record Clock(String clock, long tickMs, long closeDelayMs, long fixedThrough) {}

    private final Router router;
    private final long untilTick;
    private long nextTick;
    private String source = "";
    private Endpoint endpoint;
    private @Nullable StreamConnection connection;

    /** Of the connection. */
    private @Nullable ShardTickCodec ticks;

    private boolean takesNames;

    PositionExport(Router router, long fromTick, long untilTick) {
        this.router = router;
        this.untilTick = untilTick;
        nextTick = fromTick;
        endpoint = router.best(nextTick);
    }

    /** Makes the batches have their vehicles' names. Call it first. Release 0.6.0 refuses such an export. */
    public PositionExport withNames() {
        takesNames = true;
        return this;
    }

    /** Waits until the next tick has closed. A tick that has left the log is a {@link ClientException} with 404. */
    public PositionBatch next() throws InterruptedException {
        Optional<PositionBatch> tick;
        do {
            tick = poll();
        } while (tick.isEmpty());
        return tick.get();
    }

    /** The same, but empty if the tick is still open after a few seconds. */
    public Optional<PositionBatch> poll() throws InterruptedException {
        Backoff backoff = router.newBackoff();
        List<Endpoint> lacking = new ArrayList<>();
        Reply notFound = null;
        while (true) {
            if (router.isClosed()) {
                close();
                throw Router.closed();
            }
            Reply reply;
            try {
                StreamConnection open = connect();
                reply = router.judgeTrust(endpoint, open.reply(endpoint.url));
                router.learnOfOwner(endpoint, nextTick, reply);
                if (open.status() == 200) {
                    ticks = ticks == null ? new ShardTickCodec(open.body()) : ticks;
                    PositionBatch whole = readTick();
                    source = open.text(ApiNames.CLUSTER_HEADER) + " " + open.text(ApiNames.HISTORY_HEADER);
                    return Optional.of(whole);
                }
            } catch (SocketTimeoutException silence) {
                if (isStillOpen()) {
                    close();
                    endpoint = router.best(nextTick);
                    return Optional.empty();
                }
                reply = Reply.failed(endpoint.url, silence);
            } catch (IOException e) {
                reply = router.judgeTrust(endpoint, Reply.failed(endpoint.url, e));
            }
            close();
            if (reply.blamesServer()) {
                router.suspect(endpoint);
            }
            notFound = notFound == null && reply.status() == 404 ? reply : notFound;
            if (notFound != null) {
                // The cluster before a switch has ticks that its successor never copied.
                lacking.add(endpoint);
                Optional<Endpoint> other = router.healthy(nextTick, lacking);
                endpoint = other.orElse(lacking.get(0));
                if (other.isEmpty()) {
                    throw notFound.asException();
                }
                continue;
            }
            endpoint = router.best(nextTick);
            if (!reply.isWorthRepeating() || !backoff.pauseAfter(reply)) {
                throw reply.asException();
            }
        }
    }

    /** An export is silent until its tick has closed, which is nobody's fault. */
    private boolean isStillOpen() throws InterruptedException {
        Reply reply = router.ask(Call.of("GET", "/v1/status"), new Backoff(STATUS_PATIENCE));
        if (!reply.isSuccess()) {
            return false;
        }
        Clock clock = Json.read(reply.body(), Clock.class);
        return clock.clock().equals("manual")
                ? nextTick > clock.fixedThrough()
                : nextTick >= (router.options.clock().millis() - clock.closeDelayMs()) / clock.tickMs() - 1;
    }

    /** The id and history of the cluster that gave the latest tick. It changes at a restore, or if the address leads to another. */
    public String source() {
        return source;
    }

    private StreamConnection connect() throws IOException {
        if (connection == null) {
            String until = untilTick == Query.FOREVER ? "" : "&until=" + untilTick;
            connection = router.http.openExport(
                    endpoint.url.resolve("/v1/positions?from=" + nextTick + until + (takesNames ? "&names=true" : "")),
                    LONGEST_SILENCE);
        }
        return connection;
    }

    /** A mark ends the tick, so one that was cut off is read again from its start. */
    private PositionBatch readTick() throws IOException {
        ShardTick tick = Objects.requireNonNull(ticks).read(nextTick);
        if (!tick.mark().isWhole()) {
            throw new IOException("it marked tick " + nextTick + " as " + tick.mark());
        }
        return PositionBatch.join(nextTick++, tick.batches());
    }

    @Override
    public void close() {
        if (connection != null) {
            connection.close();
            connection = null;
            ticks = null;
        }
    }
}
