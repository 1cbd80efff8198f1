package io.tailwatch.log;

import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.Liveness;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Peers;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This server's calls to relays and leaders. Each ends in verdicts, whatever happens. On its loop only. */
final class SaveCalls {
    private static final class Call {
        final int server;
        final int items;
        final CompletableFuture<List<Outcomes>> verdicts = new CompletableFuture<>();
        Loop.Timer nextCheck = () -> {};
        volatile boolean copied;

        Call(int server, SaveRequest request) {
            this.server = server;
            items = request.items().size();
        }

        List<Outcomes> all(Outcomes verdict) {
            return Collections.nCopies(items, verdict);
        }

        List<Outcomes> read(byte[] reply) {
            List<Outcomes> read = Outcomes.readAll(reply);
            return read.size() == items ? read : all(Outcomes.HIDDEN);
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

    CompletableFuture<List<Outcomes>> call(int server, Topic topic, SaveRequest request) {
        var call = new Call(server, request);
        if (server == Shards.NOBODY || !liveness.hasMajority()) {
            return CompletableFuture.completedFuture(call.all(Outcomes.NOT_PROPOSED));
        }
        Duration overdue = Rounds.OVERDUE.plusMillis(request.sendByMillis() - liveness.nowMillis());
        call.nextCheck = loop.after(overdue, () -> check(call));
        CompletableFuture<List<Outcomes>> reply = CompletableFuture.completedFuture(request.write())
                .thenCompose(bytes ->
                        peers.callRepeatable(server, topic, bytes, Rounds.CALL_TIMEOUT, () -> call.copied = true))
                .thenApply(call::read)
                .exceptionally(failure -> call.all(
                        Failures.cause(failure) instanceof NotSentException ? Outcomes.NOT_PROPOSED : Outcomes.HIDDEN));
        loop.then(reply, verdicts -> end(call, verdicts));
        return call.verdicts;
    }

    /** A paused or cut-off server breaks no connection, so its silence is the only sign. */
    private void check(Call call) {
        call.nextCheck = loop.after(Rounds.POLL, () -> check(call));
        if (liveness.isUp(call.server) && liveness.hasMajority()) {
            peers.suspect(call.server);
        } else {
            end(call, call.all(Outcomes.HIDDEN));
        }
    }

    /** A copy that went by a detour is one more attempt, whose outcome is not known. */
    private void end(Call call, List<Outcomes> verdicts) {
        call.nextCheck.cancel();
        call.verdicts.complete(
                call.copied ? verdicts.stream().map(Outcomes.HIDDEN::then).toList() : verdicts);
    }
}
