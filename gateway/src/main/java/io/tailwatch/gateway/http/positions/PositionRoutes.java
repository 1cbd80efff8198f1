package io.tailwatch.gateway.http.positions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import io.tailwatch.control.QueryBook;
import io.tailwatch.gateway.http.access.Access;
import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.access.Conflicts;
import io.tailwatch.gateway.http.request.Bodies;
import io.tailwatch.gateway.http.request.Body;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Headers;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Ownership;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.RequestMemory;
import io.tailwatch.gateway.http.tokens.Tokens;
import io.tailwatch.log.Overload;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.Outcome;
import io.tailwatch.model.Schedule;
import io.tailwatch.roads.RoadGraph;
import io.tailwatch.roads.Snapper;
import io.tailwatch.runtime.Priority;
import io.tailwatch.transport.Failures;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Saves positions. */
public final class PositionRoutes {
    private static final int SMALL_REPLY_POSITIONS = 4096;

    /** An invalid position's detail, and its place in the reply. It may have been two bytes of the body. */
    private static final int INVALID_BYTES = 300;

    private static final Set<Tokens.Right> READ_PLACES = Set.of(Tokens.Right.VEHICLES, Tokens.Right.EXPORT);

    private final GatewayParts parts;
    private final Bodies bodies;
    private final Ownership ownership;
    private final AuditLog audit;
    private final Floods floods;
    private final Counter withheld;
    private final CompletableFuture<Snapper> snapper;
    private final Counter[] byOutcome = new Counter[Outcome.values().length];
    private final FixMeters fixMeters;
    private final Timer acknowledgement;
    private final ArrivalDelays delays = new ArrivalDelays();
    private final Map<String, Long> senderByName = new ConcurrentHashMap<>();

    public PositionRoutes(GatewayParts parts, Bodies bodies, AuditLog audit) {
        this.audit = audit;
        withheld = Counter.builder("tailwatch.withheld.outcomes")
                .description("Positions left without their outcome, since their vehicle has had too many conflicts")
                .register(parts.registry());
        this.parts = parts;
        this.bodies = bodies;
        floods = new Floods(parts.platform()::nanos);
        ownership = new Ownership(parts);
        // It takes half a second for a city, which a start need not wait for.
        snapper = CompletableFuture.supplyAsync(
                () -> new Snapper(parts.roads().graph()), parts.platform().workers(Priority.BACKGROUND));
        for (Outcome outcome : Outcome.values()) {
            byOutcome[outcome.code()] = Counter.builder(FixCounts.POSITIONS)
                    .description("Positions that this gateway answered for")
                    .tag("outcome", outcome.reason())
                    .register(parts.registry());
        }
        fixMeters = new FixMeters(parts.registry());
        parts.registry().getPrometheusRegistry().register(delays);
        acknowledgement = Timer.builder("tailwatch.ack")
                .description("From a batch's arrival until its outcomes are known")
                .serviceLevelObjectives(LongStream.of(2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(parts.registry());
    }

    /** Until then a position with coordinates would wait, perhaps past its tick's close. */
    public boolean canSnap() {
        return snapper.isDone();
    }

    public CompletableFuture<byte[]> post(RoutingContext request) {
        long startNanos = System.nanoTime();
        BatchFormat format = BatchFormat.of(request.request().getHeader(Headers.CONTENT_TYPE));
        // A refusal takes 1 byte and not 35, which helps an overloaded server. Off, as it changes the reply's form;
        // any sender of large batches should ask for it. See journal/the-cost-of-a-position.md.
        boolean brief = Numbers.flag("brief", request.request().getParam("brief"));
        return floods.admit(request)
                .thenCompose(pass -> pass == null
                        ? bodies.refuseUnread(request, Floods.refusal())
                        : post(request, pass, format, brief, startNanos));
    }

    private CompletableFuture<byte[]> post(
            RoutingContext request, Floods.Pass pass, BatchFormat format, boolean brief, long startNanos) {
        CompletableFuture<byte[]> reply = bodies.readInPieces(request, format.maxBytes, (bytes, share) -> {
            Refusal.requireMajority(parts.liveness());
            // After a power cut senders repeat all that they hold, and reading it would take the cores from the
            // replay.
            if (parts.log().isStarting() && !parts.ready().getAsBoolean()) {
                throw new PositionLog.OverloadedException(
                        "the servers are still starting, and no shard has a leader yet");
            }
            pass.unpackedTo(bytes.available());
            boolean big = bytes.available() > format.smallBytes;
            return CompletableFuture.completedFuture(bytes)
                    .thenComposeAsync(
                            body -> read(body, format, pass)
                                    .thenCompose(
                                            positions -> answer(request, positions, brief, share, startNanos, pass)),
                            bodies.executor(big, Priority.SAVING));
        });
        return reply.whenComplete((_, _) -> pass.end()).exceptionally(failure -> {
            throw format.explain(Refusal.of(failure));
        });
    }

    private CompletableFuture<CheckedPositions> read(Body body, BatchFormat format, Floods.Pass pass) {
        RoadGraph graph = parts.roads().graph();
        LongConsumer onTick = tick -> {
            if (!mayBeOpen(tick)) {
                pass.joinBacklog();
            }
        };
        return switch (format) {
            case BINARY -> CompletableFuture.completedFuture(CheckedPositions.ofBinary(body, graph, onTick));
            case NAMED -> CompletableFuture.completedFuture(CheckedPositions.ofNamedBinary(body, graph, onTick));
            case JSON ->
                PositionsJson.read(body, graph, parts.config().schedule(), onTick)
                        .place(snapper, this::runningTick);
        };
    }

    private CompletableFuture<Long> runningTick() {
        if (!parts.config().schedule().manual()) {
            return CompletableFuture.completedFuture(currentTick());
        }
        return Refusal.unavailableIfFails(parts.book().sync(), "learn which ticks have closed")
                .thenApplyAsync(
                        _ -> parts.book()
                                .currentTick()
                                .orElseThrow(
                                        () -> new Refusal(400, "tick is missing, and the manual clock has none yet")),
                        parts.platform().workers(Priority.SAVING));
    }

    private boolean mayBeOpen(long tick) {
        Schedule schedule = parts.config().schedule();
        long now = parts.liveness().nowMillis();
        return schedule.manual()
                || (tick >= schedule.lastClosedAt(now) && tick <= schedule.tickAt(now) + Schedule.MAX_TICKS_AHEAD);
    }

    private CompletableFuture<byte[]> answer(
            RoutingContext request,
            CheckedPositions positions,
            boolean brief,
            RequestMemory.Share share,
            long startNanos,
            Floods.Pass pass) {
        if (positions.details().size() > 0
                && !share.add((long) INVALID_BYTES * positions.details().size())) {
            throw RequestMemory.full();
        }
        tellOfClose(request, positions.tick());
        return ownership
                .save(
                        positions.tick(),
                        positions.points(),
                        () -> save(senderOf(request) | (pass.isSuspect() ? PositionLog.APART : 0), positions))
                .thenApply(positions.times()::asSent)
                .whenComplete((_, failure) -> {
                    if (failure != null && Failures.cause(failure) instanceof PositionLog.OverloadedException refused) {
                        pass.settle(0, isSendersFault(refused.limit(), positions.tick()) ? 1 : 0);
                    }
                })
                .thenCompose(outcomes -> {
                    acknowledgement.record(Duration.ofNanos(System.nanoTime() - startNanos));
                    return CompletableFuture.supplyAsync(
                            () -> receipt(request, positions, outcomes, brief, pass),
                            pass.yields()
                                    ? parts.platform().workers(Priority.BACKGROUND)
                                    : bodies.executor(
                                            outcomes.length > SMALL_REPLY_POSITIONS && !areAllAccepted(outcomes),
                                            Priority.SAVING));
                });
    }

    private static boolean areAllAccepted(byte[] outcomes) {
        return outcomes[0] == Outcome.ACCEPTED.code()
                && Arrays.equals(outcomes, 0, outcomes.length - 1, outcomes, 1, outcomes.length);
    }

    /** So that a sender which gathers positions knows when to hurry, without a clock. */
    private void tellOfClose(RoutingContext request, long tick) {
        Schedule schedule = parts.config().schedule();
        long now = parts.liveness().nowMillis();
        if (!schedule.manual() && tick <= schedule.tickAt(now) + Schedule.MAX_TICKS_AHEAD) {
            request.response().putHeader(Headers.CLOSES_IN, Long.toString(schedule.closeMillis(tick) - now));
        }
    }

    /** By the token's name, so that a new secret renews no ration. */
    private long senderOf(RoutingContext request) {
        Access.Caller caller = Access.callerOf(request);
        if (caller == null || !Collections.disjoint(caller.token().rights(), READ_PLACES)) {
            return PositionLog.TRUSTED;
        }
        return senderByName.computeIfAbsent(
                String.valueOf(caller.token().name()),
                name -> (ByteBuffer.wrap(Tokens.sha256(name.getBytes(UTF_8))).getLong() | 1) & ~PositionLog.APART);
    }

    private CompletableFuture<byte[]> save(long sender, CheckedPositions positions) {
        long tick = positions.tick();
        Schedule schedule = parts.config().schedule();
        if (positions.details().size() == positions.size()) {
            byte[] outcomes = new byte[positions.size()];
            Arrays.fill(outcomes, Outcome.INVALID.code());
            return CompletableFuture.completedFuture(outcomes);
        }
        // Only the log calls a position early, once it has made sure of the time.
        if (!schedule.manual() && tick <= currentTick() + Schedule.MAX_TICKS_AHEAD) {
            delays.record(parts.liveness().nowMillis() - (tick + 1) * schedule.tickMillis(), positions.size());
        }
        if (schedule.manual()) {
            // A recording cannot be from the future, so such a tick weighs less.
            int votes =
                    positions.size() * (tick > schedule.tickAt(parts.liveness().nowMillis()) ? 1 : 2);
            return readManualClock(parts.book(), tick, votes).thenCompose(_ -> append(sender, positions));
        }
        return append(sender, positions);
    }

    private CompletableFuture<byte[]> append(long sender, CheckedPositions positions) {
        return parts.log()
                .save(
                        sender,
                        positions.tick(),
                        positions.vehicles(),
                        positions.points(),
                        positions.names(),
                        positions.times().stamps());
    }

    /** Through the control log, since a restart or a cut may have hidden a close from this server and from the shard. */
    public static CompletableFuture<Void> readManualClock(QueryBook book, long tick, int votes) {
        return book.fixedThrough() < 0
                ? Refusal.unavailableIfFails(book.nameTick(tick, votes), "learn which ticks have closed")
                : Refusal.unavailableIfFails(book.sync(), "learn which ticks have closed");
    }

    private long currentTick() {
        Schedule schedule = parts.config().schedule();
        return schedule.manual()
                ? parts.book().currentTick().orElse(0)
                : schedule.tickAt(parts.liveness().nowMillis());
    }

    /** Counts the outcomes for the metrics, the sender's ration and the audit log, and writes the reply. */
    private byte[] receipt(
            RoutingContext request, CheckedPositions positions, byte[] outcomes, boolean brief, Floods.Pass pass) {
        int[] counts = new int[byOutcome.length];
        int wasted = 0;
        for (int from = 0, to; from < outcomes.length; from = to) {
            // Codes come in long runs, usually one, and this finds a run's end with the processor's vectors.
            int length = Arrays.mismatch(outcomes, from, outcomes.length - 1, outcomes, from + 1, outcomes.length);
            to = length < 0 ? outcomes.length : from + length + 1;
            counts[Overload.outcomeOf(outcomes[from]).code()] += to - from;
            wasted += isSendersFault(Overload.ofCode(outcomes[from]), positions.tick()) ? to - from : 0;
        }
        double all = Math.max(1, outcomes.length);
        pass.settle(counts[Outcome.ACCEPTED.code()] / all, (wasted + counts[Outcome.INVALID.code()]) / all);
        for (int code = 0; code < counts.length; code++) {
            if (counts[code] > 0) {
                byOutcome[code].increment(counts[code]);
            }
        }
        fixMeters.count(positions.times(), outcomes);
        if (counts[Outcome.CONFLICT.code()] + counts[Outcome.UNAVAILABLE.code()] > 0) {
            note(request, Conflicts.of(positions.vehicles(), outcomes));
        }
        return ReceiptJson.write(positions, outcomes, counts[Outcome.ACCEPTED.code()], brief, this::currentTick);
    }

    /** Not what a fault does to any sender, such as a backlog of repeats for closed ticks. */
    private boolean isSendersFault(@Nullable Overload limit, long tick) {
        return limit == Overload.NO_MEMORY
                || limit == Overload.TOO_SUDDEN
                || limit == Overload.TOO_MANY_CONFLICTS
                || (limit == Overload.TOO_MANY_REPEATS && tick >= currentTick() - 1);
    }

    private void note(RoutingContext request, Conflicts conflicts) {
        if (!conflicts.isEmpty()) {
            withheld.increment((double) conflicts.withheld());
            audit.note(request, conflicts);
        }
    }
}
