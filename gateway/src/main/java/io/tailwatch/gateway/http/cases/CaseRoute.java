package io.tailwatch.gateway.http.cases;

import io.tailwatch.gateway.http.access.AuditLog;
import io.tailwatch.gateway.http.access.AuditedRequest;
import io.tailwatch.gateway.http.access.PlainAccess;
import io.tailwatch.gateway.http.request.Id;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.gateway.http.request.Replies;
import io.tailwatch.gateway.http.tokens.Tokens.Right;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.CaseRequest;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives a past ride's case. One is worked out at a time, since each reads every vehicle's positions. */
public final class CaseRoute implements Handler<RoutingContext>, AutoCloseable {
    /** A case has results and paths. */
    public static final List<Right> RIGHTS = List.of(Right.WATCH, Right.VEHICLES);

    public static final int MOST_WAITING = 4;

    /** Bounds what clients that do not read can take of the disk. */
    public static final int MOST_UNSENT = 16;

    /** With its wait. A connection that is silent for ten minutes is closed. */
    private static final Duration LONGEST = Duration.ofMinutes(9);

    private static final String EXCLUDE = "exclude";
    private static final Set<String> SINGLE =
            Set.of("query", "rider", "k", "measure", "from", "until", "history", "partial");

    private final CaseSource source;
    private final PlainAccess access;
    private final AuditLog audit;
    private final Path folder;
    private final ThreadPoolExecutor worker = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MOST_WAITING),
            Thread.ofPlatform().daemon().name("archive-case").factory(),
            (_, _) -> {
                throw new Refusal(429, MOST_WAITING + " cases are waiting already; try again when one is done");
            });

    /** The event loop's. */
    private int unsent;

    public CaseRoute(CaseSource source, PlainAccess access, AuditLog audit, Path folder) {
        this.source = source;
        this.access = access;
        this.audit = audit;
        this.folder = folder;
    }

    @Override
    public void handle(RoutingContext request) {
        var file = new CaseFile(folder);
        var answer = audit.ofRead(_ -> get(request, file)).answer(request).whenComplete((_, failure) -> {
            if (failure != null) {
                file.close();
            }
        });
        Replies.whenDone(request, answer, _ -> {
            unsent++;
            file.sendTo(request.response()).onComplete(_ -> unsent--);
        });
    }

    /** Every refusal comes through the future, and so gets its audit line. */
    private CompletableFuture<Void> get(RoutingContext request, CaseFile file) {
        return CompletableFuture.completedFuture(request)
                .thenApply(CaseRoute::parse)
                .thenCompose(asked -> inTurn(request, asked, file))
                .thenAccept(rider -> {
                    note(request, "rider", rider);
                    // Its token may have been removed meanwhile.
                    access.require(request, RIGHTS);
                });
    }

    public int waiting() {
        return worker.getQueue().size();
    }

    private CompletableFuture<String> inTurn(RoutingContext request, CaseRequest asked, CaseFile file) {
        if (unsent >= MOST_UNSENT) {
            throw new Refusal(429, unsent + " cases are still being downloaded; try again when one is done");
        }
        var found = new CompletableFuture<String>();
        var work = new FutureTask<>(() -> write(asked, file, found), true);
        worker.execute(work);
        long timer = request.vertx()
                .setTimer(
                        LONGEST.toMillis(),
                        _ -> found.completeExceptionally(new Refusal(
                                504,
                                "the case was not ready in %d minutes; ask for a shorter time"
                                        .formatted(LONGEST.toMinutes()))));
        request.addEndHandler(_ -> {
            request.vertx().cancelTimer(timer);
            found.completeExceptionally(new Refusal(408, "the client left before its case was ready"));
            work.cancel(true);
            worker.remove(work);
        });
        return found;
    }

    private void write(CaseRequest asked, CaseFile file, CompletableFuture<String> found) {
        try {
            found.complete(source.write(asked, file.open()));
        } catch (IOException e) {
            found.completeExceptionally(new Refusal(503, "cannot work out the case: " + e.getMessage()));
        } catch (InterruptedException _) {
            found.completeExceptionally(new Refusal(503, "the archive is stopping"));
        } catch (RuntimeException e) {
            found.completeExceptionally(e);
        }
    }

    private static CaseRequest parse(RoutingContext request) {
        for (String name : request.queryParams().names()) {
            if (!name.equals(EXCLUDE)
                    && (!SINGLE.contains(name) || request.queryParam(name).size() > 1)) {
                throw new BadInputException("the parameter " + Numbers.quote(name) + " is unknown, or given twice");
            }
        }
        String query = request.queryParams().get("query");
        String rider = request.queryParams().get("rider");
        note(request, "query", query);
        note(request, "rider", rider);
        return new CaseRequest(
                        query,
                        rider,
                        whole(request, "k"),
                        request.queryParams().get("measure"),
                        request.queryParam(EXCLUDE),
                        required(request, "from"),
                        required(request, "until"),
                        whole(request, "history"),
                        Numbers.flag("partial", request.queryParams().get("partial")))
                .checked("");
    }

    /** By number and by name, so that a search of the audit log finds it either way. */
    private static void note(RoutingContext request, String parameter, @Nullable String text) {
        if (text != null) {
            Id id = Id.parse(parameter, text);
            AuditedRequest.actsOn(request, parameter, id.number());
            String name = id.name();
            if (name != null) {
                AuditedRequest.actsOn(request, parameter + "_name", name);
            }
        }
    }

    private static @Nullable Integer whole(RoutingContext request, String name) {
        String text = request.queryParams().get(name);
        return text == null ? null : Integer.valueOf((int) Numbers.whole(name, text, 1, Integer.MAX_VALUE));
    }

    private static String required(RoutingContext request, String name) {
        String text = request.queryParams().get(name);
        if (text == null) {
            throw new BadInputException(name + " is missing");
        }
        return text;
    }

    @Override
    public void close() {
        worker.shutdownNow();
    }
}
