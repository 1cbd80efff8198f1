package io.tailwatch.control;

import io.tailwatch.consensus.Groups;
import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.model.wire.ByteReader;
import io.tailwatch.model.wire.Json;
import io.tailwatch.runtime.Futures;
import io.tailwatch.runtime.Loop;
import io.tailwatch.transport.Failures;
import io.tailwatch.transport.NotSentException;
import io.tailwatch.transport.Topic;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One command on its way through the control group. It runs on the control loop.
 *
 * <pre>
 * Seeking  -> Sent       a leader is up
 * Sent     -> Seeking    it was not the leader, the call failed, or it went down or was replaced
 * Sent     -> Committed  it took effect
 * Committed -> success   this server's view shows it
 * any      -> failure    a refusal, no majority, or no leader in time
 * </pre>
 */
final class CommandProposal {
    private sealed interface Stage {}

    private record Seeking() implements Stage {}

    private record Sent(int leader, CompletableFuture<byte[]> call) implements Stage {}

    private record Committed(long giveUpNanos) implements Stage {}

    private final Surroundings here;
    private final ControlView view;
    private final byte[] command;
    private final CompletableFuture<CommandReply> outcome;
    private final long giveUpNanos;
    private Stage stage = new Seeking();
    private boolean mayHaveCommitted;

    private CommandProposal(
            Surroundings here, ControlView view, byte[] command, CompletableFuture<CommandReply> outcome) {
        this.here = here;
        this.view = view;
        this.command = command;
        this.outcome = outcome;
        giveUpNanos = inNanos(ControlTiming.FIND_LEADER);
    }

    static void start(Surroundings here, ControlView view, byte[] command, CompletableFuture<CommandReply> outcome) {
        CommandProposal proposal = new CommandProposal(here, view, command, outcome);
        Loop.Timer rechecks = here.loop().every(ControlTiming.RECHECK, proposal::check);
        Futures.when(outcome, (_, _) -> rechecks.cancel());
        proposal.check();
    }

    private void check() {
        switch (stage) {
            case Seeking _ -> seek();
            case Sent sent -> {
                if (!here.liveness().isUp(sent.leader())
                        || here.groups().leader(Groups.CONTROL).orElse(sent.leader()) != sent.leader()) {
                    sent.call().cancel(false);
                }
            }
            case Committed committed -> {
                if (isPast(committed.giveUpNanos()) || !here.liveness().hasMajority()) {
                    fail(Kind.UNKNOWN, "this server lost touch with the control group; repeat the request");
                }
            }
        }
    }

    private void seek() {
        int leader = here.groups().leader(Groups.CONTROL).orElse(-1);
        if (isPast(giveUpNanos) || !here.liveness().hasMajority()) {
            refuse(Kind.UNAVAILABLE, "the control group has no leader that this server can reach");
        } else if (leader >= 0 && here.liveness().isUp(leader)) {
            CompletableFuture<byte[]> call =
                    here.peers().call(leader, Topic.CONTROL_PROPOSE, command, ControlTiming.CALL);
            stage = new Sent(leader, call);
            here.loop().when(call, this::answered);
        }
    }

    private void answered(byte[] answer, @Nullable Throwable failure) {
        stage = new Seeking();
        if (failure != null) {
            mayHaveCommitted |= !(Failures.cause(failure) instanceof NotSentException);
            return;
        }
        ByteReader in = new ByteReader(answer);
        long term = in.unsigned();
        CommandReply reply = Json.read(in.block(), CommandReply.class);
        if (mayHaveCommitted && reply.feedPart() != null) {
            // A copy counts only the queries that it ended itself.
            fail(Kind.UNKNOWN, "a fault hid how many of the feed's queries were ended; repeat the request");
        } else if (reply.refusal() == null) {
            stage = new Committed(inNanos(ControlTiming.CALL));
            Futures.ifSucceeds(view.whenShows(term, reply.version()), _ -> outcome.complete(reply));
        } else if (reply.refusal() != Kind.UNAVAILABLE) {
            refuse(reply.refusal(), reply.message());
        }
    }

    /** These refusals say that nothing has happened and invite another try, which an earlier copy makes untrue. */
    private void refuse(Kind kind, String message) {
        if (mayHaveCommitted && kind != Kind.NOT_FOUND) {
            fail(Kind.UNKNOWN, "a fault hid the outcome; repeat the request");
        } else {
            fail(kind, message);
        }
    }

    private void fail(Kind kind, String message) {
        outcome.completeExceptionally(new ChangeException(kind, message));
    }

    private long inNanos(Duration time) {
        return here.platform().nanos() + time.toNanos();
    }

    private boolean isPast(long nanos) {
        return here.platform().nanos() - nanos > 0;
    }
}
