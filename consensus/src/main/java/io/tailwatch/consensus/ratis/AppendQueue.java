package io.tailwatch.consensus.ratis;

import io.tailwatch.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * A follower's side of pipelining. {@link ReplicaGate} refuses an append during a write, so those that go on from that write's last
 * entry are held until it ends. They are then passed on as one, and a slow disk syncs once for them all. On the group's thread.
 */
final class AppendQueue {
    /** Where a leader's append ends, and so where its next begins. */
    private record End(long leaderTerm, TermIndex last) {
        static End before(AppendEntriesRequestProto request) {
            return new End(request.getLeaderTerm(), TermIndex.valueOf(request.getPreviousLog()));
        }

        static End of(AppendEntriesRequestProto request) {
            return request.getEntriesCount() == 0
                    ? before(request)
                    : new End(
                            request.getLeaderTerm(),
                            TermIndex.valueOf(request.getEntriesList().getLast()));
        }
    }

    private record Write(End end, CompletableFuture<byte[]> reply) {}

    private record Held(AppendEntriesRequestProto request, CompletableFuture<byte[]> reply) {}

    private final Function<AppendEntriesRequestProto, CompletableFuture<byte[]>> gate;
    private final Executor thread;

    private @Nullable Write newest;
    private @Nullable Held held;

    AppendQueue(Function<AppendEntriesRequestProto, CompletableFuture<byte[]>> gate, Executor thread) {
        this.gate = gate;
        this.thread = thread;
    }

    CompletableFuture<byte[]> add(AppendEntriesRequestProto request) {
        if (!request.hasPreviousLog()) {
            return gate.apply(request);
        }
        if (held != null && End.of(held.request).equals(End.before(request))) {
            held = new Held(joined(held.request, request), held.reply);
            return held.reply;
        }
        // The leader has started over, or is another. The write that they wait for may never end.
        if (held != null) {
            held.reply.complete(Messenger.REFUSED);
            held = null;
        }
        if (newest != null && !newest.reply.isDone() && newest.end.equals(End.before(request))) {
            var reply = new CompletableFuture<byte[]>();
            held = new Held(request, reply);
            Futures.when(newest.reply, (_, _) -> thread.execute(() -> release(reply)));
            return reply;
        }
        return pass(request);
    }

    private void release(CompletableFuture<byte[]> reply) {
        Held due = held;
        if (due != null && !reply.isDone()) {
            held = null;
            Futures.when(
                    pass(due.request), (bytes, failure) -> reply.complete(failure == null ? bytes : Messenger.REFUSED));
        }
    }

    private CompletableFuture<byte[]> pass(AppendEntriesRequestProto request) {
        CompletableFuture<byte[]> reply = gate.apply(request);
        if (request.getEntriesCount() > 0) {
            newest = new Write(End.of(request), reply);
        }
        return reply;
    }

    private static AppendEntriesRequestProto joined(AppendEntriesRequestProto first, AppendEntriesRequestProto next) {
        return first.toBuilder()
                .addAllEntries(next.getEntriesList())
                .setLeaderCommit(next.getLeaderCommit())
                .build();
    }
}
