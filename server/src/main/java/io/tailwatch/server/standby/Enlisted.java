package io.tailwatch.server.standby;

import static io.tailwatch.server.standby.Switchover.report;

import io.tailwatch.control.Command;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import io.tailwatch.model.BadInputException;
import io.tailwatch.model.wire.LogDescription;
import io.tailwatch.model.wire.Switch.Report;
import io.tailwatch.model.wire.Switch.Stage;
import io.tailwatch.server.standby.Reach.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An owner that release 0.6.0 left with an {@link Enlistment}. Its standby may have been forced to take over, so it
 * serves nothing until an operator says otherwise. For any thread.
 */
record Enlisted(Follower.Parts parts) {
    /** Longer than a call to a silent cluster takes, and shorter than a client waits for a report. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    private Optional<Enlistment> held() {
        Tenure tenure = parts.tenure();
        return Optional.ofNullable(tenure.enlistment()).filter(_ -> tenure.mayBeReplaced());
    }

    Optional<String> problem() {
        return held().filter(_ -> !parts.control().view().isLeftBehind())
                .map(held -> "this cluster has stopped after tick %d: %s"
                        .formatted(held.through(), held.forced() ? takeoverBy(held) : doubtOf(held)));
    }

    private static String takeoverBy(Enlistment held) {
        return "standby %s has taken over, so remove this cluster".formatted(held.standby());
    }

    private static String doubtOf(Enlistment held) {
        return ("release 0.6.0 allowed standby %s to be forced. If that has taken over, remove this cluster. If it has not"
                        + " and never will, run switch --release with this cluster's folder")
                .formatted(held.standby());
    }

    /** A standby that took over may since have handed over and become a standby again, but not with this cluster's ticks. */
    boolean isReplacedBy(LogDescription other) {
        Long first = other.tenure().firstTick();
        return held().filter(held -> held.standby().equals(other.cluster()))
                .filter(held -> Math.max(other.fixedThrough(), first == null ? -1 : first) > held.through())
                .isPresent();
    }

    /** The standby may never answer again. A view that lags may show a bound that was later put off. */
    CompletableFuture<?> noteTakeoverBy(LogDescription other) {
        Supplier<Optional<Enlistment>> unnoted = () -> held().filter(held -> !held.forced() && isReplacedBy(other));
        return unnoted.get().isEmpty()
                ? CompletableFuture.completedFuture(null)
                : parts.queries()
                        .sync()
                        .thenCompose(_ -> unnoted.get()
                                .map(held -> parts.control().submit(new Command.Grant(held.asForced(), false)))
                                .orElseGet(() -> CompletableFuture.completedFuture(null)));
    }

    /** Only the operator can know that a silent standby has not been forced, and never will be. */
    CompletableFuture<Report> release(OtherClusterMonitor monitor, Waits waits) {
        Enlistment held = held().orElse(null);
        if (held == null
                && parts.tenure().role() == Tenure.Role.FOLLOWING
                && parts.tenure().enlistment() != null) {
            throw new BadInputException(
                    "this standby can no longer be forced, nor release its owner. If that has stopped,"
                            + " upgrade it too, and run switch --release with its folder");
        }
        if (held == null) {
            return CompletableFuture.completedFuture(report(Stage.RELEASED, "This cluster depends on no standby."));
        }
        refuseIfForced();
        long orderedMillis = parts.liveness().nowMillis();
        Supplier<Poll> poll = () -> Poll.since(orderedMillis, held.standby(), parts.liveness());
        return waits.until(() -> poll.get().isDecided(), PATIENCE).thenCompose(_ -> {
            Poll words = poll.get();
            if (!words.isDecided()) {
                return CompletableFuture.completedFuture(report(
                        Stage.STUCK,
                        "servers %s have not said whether they reach standby %s"
                                .formatted(words.awaited(), held.standby())));
            }
            refuseIfItMayOwn(held, words, monitor);
            return parts.control()
                    .submit(new Command.Release(held.standby(), held.number()))
                    .thenRun(this::refuseIfForced)
                    .thenApply(_ -> report(
                            Stage.RELEASED,
                            words.answered().isEmpty()
                                    ? "This cluster goes on. Never force standby %s.".formatted(held.standby())
                                    : "This cluster goes on."));
        });
    }

    private void refuseIfForced() {
        held().filter(Enlistment::forced).ifPresent(held -> {
            throw new BadInputException(takeoverBy(held));
        });
    }

    private void refuseIfItMayOwn(Enlistment held, Poll words, OtherClusterMonitor monitor) {
        if (!words.saying(Reply.AS_OWNER).isEmpty()) {
            throw new BadInputException(takeoverBy(held));
        }
        if (!words.saying(Reply.AS_FORCIBLE).isEmpty()) {
            throw new BadInputException(
                    "standby %s runs release 0.6.0 and can still be forced: upgrade it or stop it for good, and repeat this"
                            .formatted(held.standby()));
        }
        List<Integer> refused = words.saying(Reply.FAULT);
        if (words.answered().isEmpty() && !refused.isEmpty()) {
            String cause = monitor.trouble()
                    .filter(_ -> refused.contains(parts.peers().self()))
                    .orElse("servers %s get an error there".formatted(refused));
            throw new BadInputException(("something answers at an address of standby %s, which may have taken over: %s."
                            + " If it has not, stop those servers first, and repeat this")
                    .formatted(held.standby(), cause));
        }
    }
}
