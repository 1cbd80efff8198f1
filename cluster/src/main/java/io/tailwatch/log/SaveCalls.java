package io.tailwatch.log;

import io.tailwatch.net.Failures;
import io.tailwatch.net.Liveness;
import io.tailwatch.net.NotSentException;
import io.tailwatch.net.Peers;
import io.tailwatch.net.Topic;
import io.tailwatch.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This server's calls to relays and leaders. Each ends in verdicts, whatever happens. On its loop only. */
final class SaveCalls {
    private static final class Call {
        final int server;
        final int items;
        final CompletableFuture<List<Verdict>> verdicts = new CompletableFuture<>();
        Loop.Timer nextCheck = () -> {};
        volatile boolean copied;

        Call(int server, SaveRequest request) {
            this.server = server;
            items = request.items().size();
        }

        List<Verdict> all(Verdict verdict) {
            return Collections.nCopies(items, verdict);
        }

        List<Verdict> read(byte[] reply) {
            List<Verdict> read = Verdict.readAll(reply);
            return read.size() == items ? read : all(Verdict.HIDDEN);
        }
    }

    private final Peers peers;
    private final Liveness liveness;
    private final Loop loop;

    SaveCalls(Peers peers, Liveness liveness, Loop loop) {
        this.peers = peers;
        this.liveness = liveness;
        this.loop = loop;
    }

    CompletableFuture<List<Verdict>> call(int server, Topic topic, SaveRequest request) {
        var call = new Call(server, request);
        if (server == Shards.NOBODY || !liveness.hasMajority()) {
            return CompletableFuture.completedFuture(call.all(Verdict.NOT_PROPOSED));
        }
        Duration overdue = Rounds.OVERDUE.plusMillis(request.sendByMillis() - liveness.nowMillis());
        call.nextCheck = loop.after(overdue, () -> check(call));
        var _ = CompletableFuture.completedFuture(request.write())
                .thenCompose(bytes ->
                        peers.callRepeatable(server, topic, bytes, Rounds.CALL_TIMEOUT, () -> call.copied = true))
                .thenApply(call::read)
                .exceptionally(failure -> call.all(
                        Failures.cause(failure) instanceof NotSentException ? Verdict.NOT_PROPOSED : Verdict.HIDDEN))
                .thenAcceptAsync(verdicts -> end(call, verdicts), loop);
        return call.verdicts;
    }

    /** A paused or cut-off server breaks no connection, so its silence is the only sign. */
    private void check(Call call) {
        call.nextCheck = loop.after(Rounds.POLL, () -> check(call));
        if (liveness.isUp(call.server) && liveness.hasMajority()) {
            peers.suspect(call.server);
        } else {
            end(call, call.all(Verdict.HIDDEN));
        }
    }

    /** A copy that went by a detour is one more attempt, whose outcome is not known. */
    private void end(Call call, List<Verdict> verdicts) {
        call.nextCheck.cancel();
        call.verdicts.complete(
                call.copied ? verdicts.stream().map(Verdict.HIDDEN::then).toList() : verdicts);
    }
}
