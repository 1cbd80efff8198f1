package io.tailwatch.gateway.http.queries;

import io.netty.channel.Channel;
import io.tailwatch.control.QueryBook;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.gateway.http.connections.Connections;
import io.tailwatch.gateway.http.request.Numbers;
import io.tailwatch.gateway.http.request.Refusal;
import io.tailwatch.model.wire.ApiNames;
import io.tailwatch.transport.Failures;
import io.vertx.core.Context;
import io.vertx.ext.web.RoutingContext;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Chooses the version that one request's change names, so that it undoes no change that was made after it was sent.
 *
 * <p>The client may name one, which is safe whatever happens. Otherwise the server takes the newest and then makes sure
 * that the client is still waiting: one that has hung up and gone on can only have made its next change after that
 * version. A client that repeats a change without hanging up is covered if the delay was a pause of this process,
 * or the cluster can tell that the change may mean another query.
 */
public final class ChangeOrder {

    /** Each attempt that is overtaken lost to another client's change of the same query. */
    private static final int MAX_ATTEMPTS = 20;

    private final QueryBook book;
    private final RoutingContext request;
    private final Context eventLoop;
    private final OptionalLong named;
    private final OptionalLong beforePause;

    /** Call it as soon as the request is seen. */
    ChangeOrder(QueryBook book, RoutingContext request) {
        this.book = book;
        this.request = request;
        eventLoop = request.vertx().getOrCreateContext();
        String text = request.request().getParam(ApiNames.UNCHANGED_SINCE);
        named = text == null ? OptionalLong.empty() : OptionalLong.of(Numbers.id(ApiNames.UNCHANGED_SINCE, text));
        beforePause = book.versionBeforePause();
    }

    public static String[] parameters(String... others) {
        return Stream.concat(Stream.of(ApiNames.UNCHANGED_SINCE), Stream.of(others))
                .toArray(String[]::new);
    }

    /** @param admitPlain asked before each attempt, unless the client named a version */
    <T> CompletableFuture<T> make(
            Supplier<CompletableFuture<?>> admitPlain, LongFunction<CompletableFuture<T>> change) {
        return named.isPresent()
                ? change.apply(named.getAsLong())
                : makePlain(since -> admitPlain.get().thenCompose(_ -> change.apply(since)));
    }

    private <T> CompletableFuture<T> makePlain(LongFunction<CompletableFuture<T>> change) {
        if (beforePause.isPresent()) {
            return ifStillAwaited(beforePause.getAsLong(), change)
                    .exceptionallyCompose(
                            failure -> CompletableFuture.failedFuture(isOvertaken(failure) ? mayBeOld() : failure));
        }
        return attempt(change, MAX_ATTEMPTS);
    }

    /** For a change that passes over what is newer than its version: under an old one it would do too little. */
    <T> CompletableFuture<T> makeUnlessPaused(
            Supplier<CompletableFuture<?>> admitPlain, LongFunction<CompletableFuture<T>> change) {
        return named.isEmpty() && beforePause.isPresent()
                ? CompletableFuture.failedFuture(mayBeOld())
                : make(admitPlain, change);
    }

    private <T> CompletableFuture<T> attempt(LongFunction<CompletableFuture<T>> change, int attempts) {
        return book.version()
                .thenCompose(version -> ifStillAwaited(version, change))
                .exceptionallyCompose(failure -> {
                    if (!isOvertaken(failure)) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return attempts > 1
                            ? attempt(change, attempts - 1)
                            : CompletableFuture.failedFuture(
                                    new Refusal(429, "too many clients are changing this query at once"));
                });
    }

    /**
     * A hang-up may still be in the socket. A timer that is set on the event loop fires after its next look at the
     * sockets, which closes the channel at once but tells the response only later.
     */
    private <T> CompletableFuture<T> ifStillAwaited(long version, LongFunction<CompletableFuture<T>> change) {
        CompletableFuture<Boolean> awaited = new CompletableFuture<>();
        Channel channel = Connections.channelOf(request.request().connection());
        eventLoop.runOnContext(_ -> request.vertx()
                .setTimer(
                        1,
                        _ -> awaited.complete(
                                channel.isActive() && !request.response().closed())));
        return awaited.thenCompose(waiting -> waiting
                ? change.apply(version)
                : CompletableFuture.failedFuture(new Refusal(408, "the client has hung up")));
    }

    private static boolean isOvertaken(Throwable failure) {
        return Failures.cause(failure) instanceof ChangeException change
                && (change.kind() == ChangeException.Kind.OVERTAKEN || change.kind() == ChangeException.Kind.REPEATED);
    }

    private static Refusal mayBeOld() {
        return new Refusal(503, "this server was paused, and the request may be older than a later change; repeat it");
    }
}
