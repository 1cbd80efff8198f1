package io.tailwatch.gateway.http.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tailwatch.gateway.http.request.GatewayParts;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.model.Change;
import io.tailwatch.model.Query;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Loop;
import io.tailwatch.runtime.Platform;
import io.tailwatch.transport.DiskRoom;
import io.tailwatch.transport.Failures;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records who changed or read what through this gateway. A slow or full disk stops listings and reads of paths. Other requests go on, and their lines wait. */
public final class AuditLog {
    private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
    private static final int FORMAT = 1;
    private static final String CONCERNS = "audit";
    private static final String IS_POLL = "audit-poll";
    private static final Duration FLUSH = Duration.ofSeconds(1);
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(3);

    /** For each token. A line counts once, and again for each query that it lists. */
    private static final long MAX_WAITING = 100_000;

    /** Phones are too many for a share each. One's lines beyond so many in an hour share theirs with others like it. */
    static final int QUIET_PHONE_LINES = 100;

    /** Phones are counted by a hash of their query, in a fixed megabyte. */
    private static final int PHONE_COUNTERS = 1 << 18;

    /** Names count as one more query for each so many characters. */
    private static final int CHARS_OF_A_QUERY = 64;

    /** An end has no rider. */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Concern(
            long query,
            @Nullable String queryName,
            @Nullable Long rider,
            @Nullable String riderName,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String feed) {
        static Concern of(Query query) {
            return new Concern(
                    query.id(),
                    query.names().query(),
                    query.rider(),
                    query.names().rider(),
                    query.feed());
        }

        static Concern of(Change change) {
            Query query = change.query();
            return query == null ? new Concern(change.id(), change.name(), null, null, change.feed()) : of(query);
        }

        int weight() {
            int chars = (queryName == null ? 0 : queryName.length()) + (riderName == null ? 0 : riderName.length());
            return 1 + chars / CHARS_OF_A_QUERY;
        }
    }

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    record Line(
            int format,
            String time,
            @Nullable String token,
            @Nullable String tokenForQuery,
            String address,
            String request,
            Map<String, String> parameters,
            @Nullable Integer status,
            List<Concern> queries,
            @Nullable Conflicts conflicts) {
        Line with(Conflicts more) {
            return new Line(
                    format,
                    time,
                    token,
                    tokenForQuery,
                    address,
                    request,
                    parameters,
                    status,
                    queries,
                    conflicts == null ? more : conflicts.plus(more));
        }
    }

    /** Each has room of its own, on disk and in the queue, so that a flood of one kind pushes out no other. */
    private record Series(AuditFiles files, Map<String, AtomicLong> waitingByWriter) {
        Series(AuditFiles files) {
            this(files, new ConcurrentHashMap<>());
        }
    }

    private final Path folder;
    private final LongSupplier nowMillis;
    private final BooleanSupplier knowsTime;
    private final Series done;
    private final Series byPhones;
    private final Series refused;
    private final Series polls;
    private final HeldLines held = new HeldLines();
    private final AuditGaps gaps = new AuditGaps();
    private final AuditRoom room;
    private final Loop loop;
    private final Counter lost;
    private final Map<String, Line> conflictsByWriter = new ConcurrentHashMap<>();
    private volatile AtomicIntegerArray phoneLines = new AtomicIntegerArray(PHONE_COUNTERS);
    private volatile boolean isHung;
    private boolean failing;

    public AuditLog(GatewayParts parts) {
        this(
                parts.auditFolder(),
                parts.platform(),
                parts.registry(),
                parts.liveness()::nowMillis,
                parts.liveness()::knowsTime,
                () -> DiskRoom.of(parts.liveness(), parts.self().id()));
    }

    /** Outside a cluster, by the machine's own clock. No line is deleted while that may be wrong. */
    public AuditLog(Path folder, Platform platform, MeterRegistry registry, BooleanSupplier knowsTime) {
        this(folder, platform, registry, platform.wall()::millis, knowsTime, () -> DiskRoom.ENOUGH);
    }

    private AuditLog(
            Path folder,
            Platform platform,
            MeterRegistry registry,
            LongSupplier nowMillis,
            BooleanSupplier knowsTime,
            Supplier<DiskRoom> diskRoom) {
        this.folder = folder;
        this.nowMillis = nowMillis;
        this.knowsTime = knowsTime;
        room = new AuditRoom(folder, diskRoom);
        done = new Series(new AuditFiles(folder, ".jsonl", 32 << 20, room::isAmple));
        byPhones = new Series(new AuditFiles(folder, ".phones.jsonl", 4 << 20));
        refused = new Series(new AuditFiles(folder, ".refused.jsonl", 1 << 20));
        polls = new Series(new AuditFiles(folder, ".polls.jsonl", 1 << 20));
        lost = Counter.builder("tailwatch.audit.failures")
                .description("Times that the audit log could not be written, each of which may have lost lines")
                .register(registry);
        // It waits for the disk, so it shares its loop with nothing.
        loop = platform.newDiskLoop("audit");
        loop.every(Duration.ofHours(1), () -> phoneLines = new AtomicIntegerArray(PHONE_COUNTERS));
        loop.every(FLUSH, () -> flush(AuditFiles::flush));
    }

    /** Names the riders that a request is about, for its line. */
    public static void concerns(RoutingContext request, List<Query> queries) {
        request.put(CONCERNS, queries.stream().map(Concern::of).toList());
    }

    public static void concernsChanges(RoutingContext request, List<Change> changes) {
        request.put(CONCERNS, changes.stream().map(Concern::of).toList());
    }

    /** For a request that reads no rider, and comes often enough to fill its token's room. */
    public static void markAsPoll(RoutingContext request) {
        request.put(IS_POLL, true);
    }

    /** Records the outcome, even if the client has left by then. */
    public Replies.Endpoint of(Replies.Endpoint endpoint) {
        return request -> endpoint.answer(request)
                .whenComplete((_, failure) -> note(
                        request,
                        failure == null
                                ? 200
                                : Refusal.of(Failures.cause(failure)).status()));
    }

    /** The same, but gives no answer unless its line is written. A phone reads only what the line of its token allowed. */
    public Replies.Endpoint ofRead(Replies.Endpoint endpoint) {
        return request -> Access.grantOf(request) != null
                ? of(endpoint).answer(request)
                : endpoint.answer(request)
                        .whenComplete((_, failure) -> {
                            if (failure != null) {
                                note(
                                        request,
                                        Refusal.of(Failures.cause(failure)).status());
                            }
                        })
                        .thenCompose(answer -> writeAtOnce(lineOf(request, 200, request.get(CONCERNS, List.of())))
                                .thenApply(isWritten -> {
                                    if (!isWritten) {
                                        throw new Refusal(
                                                503,
                                                "this server cannot write this read into its audit log; try another server");
                                    }
                                    return answer;
                                }));
    }

    /** Once one has waited in vain, the others do not wait until the disk answers again, since each holds its answer. */
    private CompletableFuture<Boolean> writeAtOnce(Line line) {
        var written = new CompletableFuture<Boolean>();
        String writer = writerOf(line);
        if (isHung
                || !enqueue(
                        done,
                        writer,
                        line,
                        () -> written.complete(attempt(done, appending(writer, Json.write(line)))))) {
            written.complete(false);
        }
        return written.orTimeout(LONGEST_WAIT.toMillis(), TimeUnit.MILLISECONDS).exceptionally(_ -> {
            lost.increment();
            isHung = true;
            loop.execute(() -> isHung = false);
            return false;
        });
    }

    /** For a stream, which may never end: records its refusal or its start. */
    public Handler<RoutingContext> ofStream(Handler<RoutingContext> handler) {
        return ofStream(handler, _ -> false);
    }

    /** The same, unless an earlier request's line stands for this one too. That is asked as the reply begins. */
    public Handler<RoutingContext> ofStream(Handler<RoutingContext> handler, Predicate<RoutingContext> hasLine) {
        return request -> {
            var _ = AuditedRequest.methodAndPath(request);
            request.addHeadersEndHandler(_ -> {
                // An EventSource gets 200 for a refusal too.
                int status = request.failure() == null
                        ? request.response().getStatusCode()
                        : Refusal.of(Failures.cause(request.failure())).status();
                if (!hasLine.test(request)) {
                    note(request, status == 200 ? null : status);
                }
            });
            handler.handle(request);
        };
    }

    void note(RoutingContext request, @Nullable Integer status) {
        boolean didNothing = status != null && status >= 400 && status != 500 && status != 504;
        Line line = lineOf(request, status, didNothing ? List.of() : request.get(CONCERNS, List.of()));
        Series ofSuccess = request.get(IS_POLL, false) ? polls : line.tokenForQuery() == null ? done : byPhones;
        Series series = didNothing ? refused : ofSuccess;
        String writer = writerOf(line);
        if (!enqueue(series, writer, line, () -> writeOrHold(series, writer, line))) {
            gaps.add(writer, line);
        }
    }

    private void writeOrHold(Series series, String writer, Line line) {
        byte[] bytes = Json.write(line);
        if (!attempt(series, appending(writer, bytes)) && !(series.equals(done) && held.add(writer, bytes))) {
            gaps.add(writer, line);
        }
    }

    /** Honest senders have conflicts too, so a token's make one line a second. */
    public void note(RoutingContext request, Conflicts conflicts) {
        Line line = lineOf(request, 200, List.of()).with(conflicts);
        conflictsByWriter.merge(writerOf(line), line, (first, _) -> first.with(conflicts));
    }

    private void flush(Step step) {
        room.forget();
        BiPredicate<String, byte[]> disk = (writer, line) -> failureOf(done, appending(writer, line)) == null;
        held.offerTo(disk);
        gaps.offerTo(disk);
        for (String writer : List.copyOf(conflictsByWriter.keySet())) {
            Line line = Objects.requireNonNull(conflictsByWriter.remove(writer));
            writeOrHold(done, writer, line);
        }
        onAll(step);
    }

    private Line lineOf(RoutingContext request, @Nullable Integer status, List<Concern> queries) {
        Access.Caller caller = Access.callerOf(request);
        QueryTokens.Grant grant = Access.grantOf(request);
        return new Line(
                FORMAT,
                now().toString(),
                caller == null ? null : caller.token().name(),
                grant == null ? null : grant.query(),
                String.valueOf(request.request().remoteAddress()),
                AuditedRequest.methodAndPath(request),
                AuditedRequest.parameters(request),
                status,
                queries,
                null);
    }

    /** Whose share of the log the line comes out of. */
    private String writerOf(Line line) {
        String token = Objects.requireNonNullElse(line.token(), "anonymous");
        String query = line.tokenForQuery();
        if (query == null) {
            return token;
        }
        int lines = phoneLines.getAndUpdate(
                Math.floorMod(query.hashCode(), PHONE_COUNTERS), count -> Math.min(count + 1, QUIET_PHONE_LINES));
        return token + (lines < QUIET_PHONE_LINES ? "+phone" : "+busy-phone");
    }

    private boolean enqueue(Series series, String writer, Line line, Runnable write) {
        AtomicLong waiting = series.waitingByWriter().computeIfAbsent(writer, _ -> new AtomicLong());
        int weight = 1 + line.queries().stream().mapToInt(Concern::weight).sum();
        if (waiting.addAndGet(weight) > MAX_WAITING) {
            waiting.addAndGet(-weight);
            lost.increment();
            return false;
        }
        loop.execute(() -> {
            waiting.addAndGet(-weight);
            write.run();
        });
        return true;
    }

    /** Completes once the lines so far are in their file. */
    public CompletableFuture<Void> close() {
        return CompletableFuture.runAsync(() -> flush((files, _) -> files.close()), loop);
    }

    private interface Step {
        void run(AuditFiles files, Instant now) throws IOException;
    }

    private Step appending(String writer, byte[] bytes) {
        return (files, now) -> {
            room.take(bytes.length + 1);
            files.append(writer, now, bytes);
        };
    }

    private Instant now() {
        return Instant.ofEpochMilli(nowMillis.getAsLong());
    }

    private boolean isTimeConfirmed() {
        return knowsTime.getAsBoolean();
    }

    private void onAll(Step step) {
        List.of(done, byPhones, refused, polls).forEach(series -> attempt(series, step));
    }

    private boolean attempt(Series series, Step step) {
        IOException failure = failureOf(series, step);
        if (failure != null) {
            lost.increment();
            if (!failing) {
                LOG.warn(
                        "Cannot write the audit log in {}: {}. Further failures are only counted.",
                        folder,
                        failure.toString());
            }
            failing = true;
        }
        return failure == null;
    }

    private @Nullable IOException failureOf(Series series, Step step) {
        try {
            boolean wasConfirmed = isTimeConfirmed();
            Instant now = now();
            series.files().trustTime(wasConfirmed && isTimeConfirmed());
            step.run(series.files(), now);
            return null;
        } catch (IOException e) {
            return e;
        }
    }
}
