package io.tailwatch.consensus;

import io.tailwatch.consensus.placement.LeaderDirectory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One process's term as a group's leader. It may go on believing in it after another has been elected. */
final class Reign {
    record Proposal(byte[] entry, CompletableFuture<byte[]> reply) {}

    final long term;
    final SimulatedGroups server;
    final ArrayDeque<Proposal> uncommitted = new ArrayDeque<>();
    final Map<Long, CompletableFuture<byte[]>> unapplied = new TreeMap<>();
    final SimulatedMoves moves;
    LeaderDirectory.Claim claim;

    /** When it last heard from most of the voters. */
    long quorumMillis;

    boolean replicating;

    private final SimulatedGroup group;
    private final SimulatedReplica replica;
    private final long firstIndex;
    private boolean over;

    Reign(SimulatedGroup group, long term, SimulatedGroups server, SimulatedReplica replica, long firstIndex) {
        this.group = group;
        this.term = term;
        this.server = server;
        this.replica = replica;
        this.firstIndex = firstIndex;
        quorumMillis = server.jvm.world.millis();
        moves = new SimulatedMoves(group, this);
    }

    boolean isOver() {
        return over || !server.jvm.isAlive();
    }

    boolean isEstablished() {
        return !over && replica.applied() >= firstIndex;
    }

    CompletableFuture<byte[]> propose(byte[] entry) {
        Proposal proposal = new Proposal(entry, new CompletableFuture<>());
        uncommitted.add(proposal);
        group.replicateSoon(this);
        return proposal.reply;
    }

    void applied(long index, byte[] reply) {
        CompletableFuture<byte[]> waiting = unapplied.remove(index);
        if (waiting != null) {
            waiting.complete(reply);
        }
        if (index == firstIndex) {
            server.announce();
        }
    }

    /** Its proposers learn nothing of what became of their entries. */
    void stepDown() {
        if (!over) {
            over = true;
            moves.giveUpCatchUp();
            server.reigns.remove(group.number, this);
            server.thread.execute(() -> {
                var lost = new IllegalStateException("no longer the leader");
                List.copyOf(unapplied.values()).forEach(reply -> reply.completeExceptionally(lost));
                List.copyOf(uncommitted).forEach(proposal -> proposal.reply.completeExceptionally(lost));
            });
        }
    }
}
