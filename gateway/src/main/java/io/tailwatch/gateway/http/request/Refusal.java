package io.tailwatch.gateway.http.request;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tailwatch.control.QueryBook;
import io.tailwatch.log.PositionLog;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that is answered with an error status and a message that names the cause. */
public final class Refusal extends RuntimeException {
    private static final Logger LOG = LoggerFactory.getLogger(Refusal.class);
    private static final AtomicLong BUGS = new AtomicLong();

    /** Where Jackson's messages name its own classes and switches, which are no help to a client. */
    private static final Pattern PARSER_SETTINGS = Pattern.compile(
            ": enable `.*| \\((not recognized as one since|consider enabling) .*|, from `[^`]*`|Source: [^;]*; ");

    private final int status;
    private final Map<String, Object> fields;
    private final Map<String, String> headers;

    public Refusal(int status, String message) {
        this(status, message, Map.of(), Map.of());
    }

    private Refusal(int status, String message, Map<String, Object> fields, Map<String, String> headers) {
        super(message, null, false, false);
        this.status = status;
        this.fields = fields;
        this.headers = headers;
    }

    /** It closes the connection if this cluster is of so little use that a pool had better connect anew. */
    public static Refusal notOwner(String cluster, String message, boolean closes) {
        Map<String, String> headers = new HashMap<>(Map.of(ApiNames.NOT_OWNER_HEADER, cluster));
        if (closes) {
            headers.put("Connection", "close");
        }
        return new Refusal(503, message, Map.of("not_owner", true), headers);
    }

    /** Behind a proxy that repeats, a client has no other way to learn that an earlier copy took effect. */
    private static Refusal of(QueryBook.ChangeException change) {
        boolean repeated = change.kind() == QueryBook.ChangeException.Kind.REPEATED;
        return new Refusal(
                status(change.kind()), describe(change), repeated ? Map.of("repeated", true) : Map.of(), Map.of());
    }

    Map<String, String> headers() {
        return headers;
    }

    public Map<String, Object> body() {
        Map<String, Object> body = new TreeMap<>(fields);
        body.put("error", String.valueOf(getMessage()));
        return body;
    }

    public int status() {
        return status;
    }

    /** Whether the same request may succeed later, or on another server. */
    public boolean isPassing() {
        return status == 429 || status >= 500;
    }

    public static Refusal badJson(IOException cause) {
        if (cause instanceof JsonProcessingException json && json.getLocation() != null) {
            return new Refusal(
                    400,
                    "the body is not valid JSON at line %d, column %d: %s"
                            .formatted(
                                    json.getLocation().getLineNr(),
                                    json.getLocation().getColumnNr(),
                                    plain(json.getOriginalMessage())));
        }
        return new Refusal(400, "the body is not valid JSON: " + plain(describe(cause)));
    }

    private static String plain(String parserMessage) {
        return PARSER_SETTINGS.matcher(parserMessage).replaceAll("");
    }

    public static void requireMajority(Liveness liveness) {
        if (!liveness.hasMajority()) {
            throw noMajority();
        }
    }

    static Refusal noMajority() {
        return new Refusal(503, "this server cannot reach a majority of the cluster; try another server");
    }

    /** For a step that stores nothing of the request: whatever went wrong, the answer is "unavailable". */
    public static <T> CompletableFuture<T> unavailableIfFails(CompletableFuture<T> step, String what) {
        return step.exceptionally(failure -> {
            Throwable cause = Failures.cause(failure);
            throw cause instanceof BadInputException
                    ? of(cause)
                    : new Refusal(503, "cannot " + what + " just now: " + describe(cause));
        });
    }

    /** The answer to a request that failed in this way. */
    public static Refusal of(Throwable failure) {
        Throwable cause = Failures.cause(failure);
        String message = describe(cause);
        return switch (cause) {
            case Refusal refusal -> refusal;
            case BadInputException _ -> new Refusal(400, message);
            case PositionLog.OverloadedException _ -> new Refusal(429, message);
            case PositionLog.TimeInDoubtException _ -> new Refusal(503, message);
            case PositionLog.AwayException away ->
                new Refusal(503, message + "; ask again later, or go on from tick " + (away.throughTick() + 1));
            case PositionLog.ExpiredException _ -> new Refusal(404, message);
            case QueryBook.ChangeException change -> of(change);
            case TimeoutException _ -> new Refusal(504, "no answer came in time; repeat the request");
            default -> {
                logSparingly(cause);
                yield new Refusal(500, "internal error: " + message);
            }
        };
    }

    /** A client can repeat whatever fails, and must not be able to fill the disk that way. */
    private static void logSparingly(Throwable bug) {
        long count = BUGS.incrementAndGet();
        if (count <= 16 || Long.bitCount(count) == 1) {
            LOG.error("A request failed, which makes {} so far", count, bug);
        }
    }

    private static int status(QueryBook.ChangeException.Kind kind) {
        return switch (kind) {
            case CONFLICT -> 409;
            case NOT_FOUND -> 404;
            case OVERTAKEN, REPEATED -> 412;
            case NEEDS_VERSION -> 428;
            case TOO_LARGE -> 413;
            case TOO_MANY -> 429;
            case UNAVAILABLE, NOT_OWNER -> 503;
            case UNKNOWN -> 504;
        };
    }

    private static String describe(Throwable cause) {
        return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
    }
}
