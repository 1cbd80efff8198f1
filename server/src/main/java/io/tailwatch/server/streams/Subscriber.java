package io.tailwatch.server.streams;

import io.tailwatch.model.FeedEvent;
import io.tailwatch.model.Schedule;
import io.tailwatch.server.streams.Round.Claim;
import io.tailwatch.server.streams.StreamMeters.Ending;
import io.vertx.core.Context;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One open stream. It writes its claims strictly in tick order, and is used only on its connection's event loop. */
final class Subscriber {
    /** How long a subscriber may take nothing before its stream is closed. */
    static final long MAX_STALL_MILLIS = 30_000;

    /** Bounds the results that a stream has asked for and not yet written. */
    private static final int RESULTS_AHEAD = 32_000;

    private static final int MIN_TICKS_AHEAD = 3;
    private static final int MAX_TICKS_AHEAD = 64;
    private static final long NOT_KNOWN = -1;
    private static final long FINISH_DELAY_MILLIS = 250;

    /** Ticks age while a client connects. */
    private static final int SLACK_TICKS = 5;

    private final Streams streams;
    private final Context context;
    private final Subscription subscription;
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final Consumer<Subscriber> onEnd;
    private final ArrayDeque<Claim> claims = new ArrayDeque<>();

    private final long closedAtStart;

    private long nextTick;
    private int ticksAhead;
    private long lastWriteMillis;
    private @Nullable CompletableFuture<?> awaited;
    private boolean finishing;
    private boolean ended;

    Subscriber(
            Streams streams,
            Context context,
            Subscription subscription,
            HttpServerRequest request,
            Consumer<Subscriber> onEnd) {
        this.streams = streams;
        this.context = context;
        this.subscription = subscription;
        this.request = request;
        this.response = request.response();
        this.onEnd = onEnd;
        closedAtStart = streams.newestClosedTick();
        ticksAhead = ticksAhead(subscription
                .subject()
                .queries(streams.book(), streams.newestClosedTick())
                .size());
    }

    /** @param firstTick empty if the manual clock has no tick yet; the stream then starts with its first */
    void start(OptionalLong firstTick) {
        nextTick = firstTick.orElse(NOT_KNOWN);
        lastWriteMillis = streams.liveness().nowMillis();
        response.closeHandler(_ -> end(Ending.LEFT))
                .drainHandler(_ -> advance())
                .setChunked(true)
                .putHeader("Content-Type", subscription.format().mediaType())
                .putHeader("Cache-Control", "no-store")
                .putHeader("X-Accel-Buffering", "no")
                .writeHead();
        advance();
    }

    /** Does what no event prompts: keep-alives, noticing a stall, and noticing that the query was deleted. */
    void sweep(long nowMillis) {
        long silence = nowMillis - lastWriteMillis;
        if (response.writeQueueFull()) {
            if (silence > MAX_STALL_MILLIS) {
                end(Ending.TOO_SLOW);
            }
            return;
        }
        if (silence + Streams.SWEEP_MILLIS / 2 >= subscription.keepAliveMillis()) {
            write(subscription.format().keepAlive(), nowMillis);
        }
        // A live stream on the wall clock is woken by every tick anyway.
        if (streams.schedule().manual() || claims.isEmpty() || nextTick < streams.newestClosedTick()) {
            advance();
        }
    }

    void end(Ending ending) {
        if (ended) {
            return;
        }
        ended = true;
        claims.forEach(streams.pump()::release);
        claims.clear();
        streams.meters().ended(ending);
        onEnd.accept(this);
        if (response.closed()) {
            return;
        }
        if (ending != Ending.FINISHED && response.writeQueueFull()) {
            // An orderly close would wait for the unread bytes, for ever.
            var _ = ((ConnectionBase) request.connection())
                    .channelHandlerContext()
                    .close();
        } else {
            response.end();
        }
    }

    private void advance() {
        if (nextTick == NOT_KNOWN) {
            OptionalLong first = streams.book().firstTick();
            if (first.isEmpty()) {
                return;
            }
            nextTick = Math.max(first.getAsLong(), subscription.subject().firstTick());
        }
        while (!ended) {
            long lastTick = subscription.subject().lastTick(streams.book());
            if (nextTick > lastTick) {
                finishAfter(lastTick);
                return;
            }
            claimAhead(lastTick);
            if (response.writeQueueFull() || !writeNext()) {
                return;
            }
        }
    }

    /** Ending costs more than an event does, so it waits while other streams may need this tick's by its deadline. */
    private void finishAfter(long lastTick) {
        Schedule schedule = streams.schedule();
        if (schedule.manual() || streams.liveness().nowMillis() > schedule.deadlineMillis(lastTick)) {
            end(Ending.FINISHED);
        } else if (!finishing) {
            finishing = true;
            context.owner().setTimer(FINISH_DELAY_MILLIS, _ -> end(Ending.FINISHED));
        }
    }

    private void claimAhead(long lastTick) {
        // Two ticks past the newest closed: the claim is then in good time even if the event before it is at its
        // cutoff.
        long horizon = Math.min(lastTick, Math.max(nextTick, streams.newestClosedTick() + 2));
        while (claims.size() < ticksAhead && nextTick + claims.size() <= horizon) {
            long tick = nextTick + claims.size();
            claims.add(streams.pump().claim(tick, subscription.subject(), effortFor(tick)));
        }
    }

    private Effort effortFor(long tick) {
        if (tick > closedAtStart) {
            return Effort.COLLECT;
        }
        return tick >= closedAtStart - Schedule.RESUMABLE_TICKS - SLACK_TICKS ? Effort.RECOMPUTE : Effort.NONE;
    }

    /** False if the next event is not ready, or the stream has ended. */
    private boolean writeNext() {
        Publication publication = valueOrAwait(claims.getFirst().publication);
        if (publication == null) {
            return false;
        }
        FeedEvent event = publication.event();
        if (event.results().isEmpty() && subscription.subject() instanceof Subject.Single) {
            end(Ending.FINISHED);
            return false;
        }
        boolean late = event.isLateAt(streams.liveness().nowMillis());
        Buffer bytes = valueOrAwait(publication.encoded(subscription.format(), late));
        if (bytes == null) {
            return false;
        }
        // The clock is read after the encoding, and trusted only with a majority.
        long now = streams.liveness().nowMillis();
        if (!streams.liveness().hasMajority()) {
            end(Ending.NO_MAJORITY);
            return false;
        }
        if (event.isLateAt(now) && !late) {
            return true;
        }
        // The state moves on first, since a write may call the drain handler.
        claims.removeFirst();
        nextTick++;
        ticksAhead = ticksAhead(event.results().size());
        write(bytes, now);
        streams.meters().delivered(event, late, now);
        return true;
    }

    private static int ticksAhead(int resultsPerTick) {
        return Math.clamp(RESULTS_AHEAD / Math.max(1, resultsPerTick), MIN_TICKS_AHEAD, MAX_TICKS_AHEAD);
    }

    private void write(Buffer bytes, long nowMillis) {
        lastWriteMillis = nowMillis;
        response.write(bytes);
    }

    /** The future's value if it has one. If not, the stream advances again once it has, or ends if it fails. */
    @SuppressWarnings("ReferenceEquality")
    private <T> @Nullable T valueOrAwait(CompletableFuture<T> future) {
        if (!future.isDone()) {
            if (awaited != future) {
                awaited = future;
                var _ = future.whenComplete((_, _) -> context.runOnContext(_ -> advance()));
            }
            return null;
        }
        awaited = null;
        if (future.isCompletedExceptionally()) {
            end(Ending.FAILED);
            return null;
        }
        return future.join();
    }
}
