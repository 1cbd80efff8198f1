package io.tailwatch.consensus.ratis;

import io.tailwatch.consensus.Groups;
import io.tailwatch.consensus.placement.LeaderDirectory;
import io.tailwatch.consensus.placement.TargetPlacement;
import io.tailwatch.consensus.repair.CatchUpPace;
import io.tailwatch.consensus.repair.CopyQueue;
import io.tailwatch.consensus.repair.Moves;
import io.tailwatch.consensus.repair.RollCall;
import io.tailwatch.runtime.Futures;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Ratis for the steps that a leader's {@link Moves} decide on, and tells them how each ended. */
final class ReplicaMover {
    private interface Request {
        CompletableFuture<RaftClientReply> send() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReplicaMover.class);

    private final LocalServer local;
    private final Executor thread;
    private final Runnable tendSoon;
    private final int group;
    private final Moves moves;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);

    ReplicaMover(
            LocalServer local,
            int group,
            TargetPlacement placement,
            LeaderDirectory directory,
            CopyQueue copies,
            Executor thread,
            Runnable tendSoon) {
        this.local = local;
        this.thread = thread;
        this.tendSoon = tendSoon;
        this.group = group;
        moves = new Moves(
                local.self(),
                group,
                local.liveness(),
                directory,
                placement,
                copies,
                local.config().schedule(),
                local.tuning().steadyAfter(),
                LocalServer.millis());
    }

    /** A voter that is being dropped is named until that is committed, since an election may need it until then. */
    static List<Integer> announcedVoters(Replica leader) {
        return Stream.concat(leader.voters().stream(), leader.machine().committedVoters())
                .distinct()
                .sorted()
                .toList();
    }

    LeaderDirectory.Claim claim(Replica leader) {
        List<Integer> voters = announcedVoters(leader);
        return new LeaderDirectory.Claim(
                group,
                leader.info().getCurrentTerm(),
                local.self(),
                voters,
                moves.ready(leader, voters),
                moves.joining(),
                moves.copyingTo(),
                leader.isStalled());
    }

    /** Ratis may never answer a change whose replica has failed or closed, and no other group could then catch one up. */
    void forgetStepUnlessLeading(@Nullable Replica replica) {
        if (replica == null || !replica.info().isLeader()) {
            change.cancel(false);
        }
    }

    void tend(Replica replica) throws IOException {
        moves.toCall(replica, LocalServer.millis()).forEach(this::call);
        Optional<Moves.Step> step = moves.tend(replica, LocalServer.millis());
        if (step.isEmpty()) {
            return;
        }
        switch (step.get()) {
            case Moves.Step.CatchUp(List<Integer> voters) -> {
                replica.catchUpJoinersWithin(
                        moves.copyingTo().isEmpty() ? CatchUpPace.RETURN_MILLIS : CatchUpPace.COPY_MILLIS);
                begin(() -> replica.setVoters(voters));
            }
            case Moves.Step.Readmit(List<Integer> voters) -> begin(() -> replica.setVotersAtOnce(voters));
            case Moves.Step.Drop(List<Integer> voters) -> begin(() -> replica.setVoters(voters));
            case Moves.Step.HandOver(OptionalInt successor) -> begin(() -> replica.handOver(successor));
            case Moves.Step.GiveUpCatchUp _ -> replica.giveUpCatchUp();
        }
    }

    private void call(int server) {
        Futures.ifSucceeds(local.messenger().send(server, Messenger.Kind.ROLL_CALL, group, new byte[0]), reply -> {
            if (reply.length > 0) {
                thread.execute(() -> noteAnswer(server, RollCall.Answer.decode(reply)));
            }
        });
    }

    private void noteAnswer(int server, RollCall.Answer answer) {
        long now = LocalServer.millis();
        boolean isBack = !moves.rollCall().answers(server, now);
        moves.rollCall().noteAnswer(server, answer, now);
        if (isBack) {
            tendSoon.run();
        }
    }

    private void begin(Request request) throws IOException {
        CompletableFuture<RaftClientReply> own;
        try {
            own = request.send().copy();
        } catch (IOException | RuntimeException | Error e) {
            moves.notBegun(LocalServer.millis());
            throw e;
        }
        change = own;
        var _ = Futures.after(own, (reply, thrown) -> {
            boolean succeeded = thrown == null && reply.isSuccess();
            if (!succeeded) {
                LOG.debug("A change to {} failed", Groups.name(group), thrown != null ? thrown : reply.getException());
            }
            moves.ended(succeeded, LocalServer.millis());
        });
    }
}
