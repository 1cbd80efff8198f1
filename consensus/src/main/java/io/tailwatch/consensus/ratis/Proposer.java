package io.tailwatch.consensus.ratis;

import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * Passes a replica's proposals to Ratis in order, on a thread of its own. Ratis takes them under a lock that a vote holds
 * while it waits for the disk, and the callers are loops.
 */
final class Proposer {
    private static final long MAX_WAITING_BYTES = 32 << 20;

    private final int group;
    private final RaftServer.Division division;
    private final Runnable onSubmitted;
    private final Executor thread;
    private final ClientId client = ClientId.randomId();
    private final Set<Proposal> unanswered = ConcurrentHashMap.newKeySet();
    private final AtomicLong waitingBytes = new AtomicLong();
    private long calls;
    private volatile boolean closed;

    Proposer(int group, RaftServer.Division division, Runnable onSubmitted) {
        this.group = group;
        this.division = division;
        this.onSubmitted = onSubmitted;
        thread = OwnThread.named("propose-" + group);
    }

    /** Never waits. {@code onAppended} is run while the entry is the log's last, if it got there. */
    CompletableFuture<byte[]> propose(byte[] entry, Runnable onAppended) {
        long term = division.getInfo().getCurrentTerm();
        var proposal = new Proposal(group, entry, () -> division.getInfo().getCurrentTerm() == term);
        if (waitingBytes.addAndGet(entry.length) > MAX_WAITING_BYTES) {
            waitingBytes.addAndGet(-entry.length);
            proposal.withdraw("too much is waiting for its disk");
            return proposal.reply();
        }
        unanswered.add(proposal);
        Futures.when(proposal.reply(), (_, _) -> unanswered.remove(proposal));
        thread.execute(() -> {
            waitingBytes.addAndGet(-entry.length);
            if (closed) {
                proposal.withdraw("its replica has closed");
            } else if (!proposal.reply().isDone()) {
                submit(proposal);
                RatisRaces.tolerate(onAppended);
            }
        });
        return proposal.reply();
    }

    /** Fails the proposals that are not in the log yet, whatever the thread is waiting for. Never waits. */
    void withdrawAll() {
        unanswered.forEach(proposal -> proposal.withdraw("this server no longer leads it"));
    }

    /** Ratis may never answer once it has closed. */
    void close() {
        closed = true;
        unanswered.forEach(proposal -> proposal.fail(new IOException("the replica closed before it answered")));
    }

    private void submit(Proposal proposal) {
        var request = RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(division.getId())
                .setGroupId(division.getMemberId().getGroupId())
                .setCallId(++calls)
                .setMessage(proposal)
                .setType(RaftClientRequest.writeRequestType())
                .build();
        try {
            // Straight to the division: the server would hop to a pool thread and block this one meanwhile.
            Futures.when(
                    ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request),
                    (reply, thrown) -> answer(proposal, reply, thrown));
        } catch (IOException | RuntimeException e) {
            proposal.fail(e);
        }
        RatisRaces.tolerate(onSubmitted);
    }

    @SuppressWarnings("ReferenceEquality")
    private void answer(Proposal proposal, RaftClientReply reply, @Nullable Throwable thrown) {
        if (thrown != null) {
            proposal.fail(
                    thrown instanceof CompletionException && thrown.getCause() != null ? thrown.getCause() : thrown);
        } else if (!reply.isSuccess()) {
            proposal.fail(reply.getException());
        } else if (reply.getMessage() == HostedMachine.SKIPPED) {
            proposal.fail(new IOException("the replica closed before it applied the entry"));
        } else {
            proposal.reply().complete(reply.getMessage().getContent().toByteArray());
        }
    }
}
