package io.tailwatch.server.standby;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.log.lease.Enlistment;
import io.tailwatch.log.lease.Tenure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Holds the reply to a change of a query back until the standby that may be forced has that change. For any thread. */
final class Receipts {
    /** Longer than an election in the standby. */
    private static final Duration PATIENCE = Duration.ofMillis(2500);

    private final Follower.Parts parts;
    private final Waits waits;

    /** The version of a change that was waited for in vain. */
    private volatile long missed;

    Receipts(Follower.Parts parts, Waits waits) {
        this.parts = parts;
        this.waits = waits;
    }

    /** For all changes that this server's view shows. */
    CompletableFuture<Void> whenCopied() {
        long version = parts.queries().snapshot().lastChange();
        // Requests that all waited for a standby that is away would take the connections that a client's positions
        // need.
        Duration patience = problem().isPresent() ? Duration.ZERO : PATIENCE;
        return waits.until(() -> survivesForce(version), patience).thenAccept(copied -> {
            if (!copied) {
                missed = patience.isZero() ? missed : version;
                throw new ChangeException(
                        ChangeException.Kind.UNKNOWN,
                        "the standby that may be forced has not copied the change; repeat the request");
            }
        });
    }

    Optional<String> problem() {
        Tenure tenure = parts.tenure();
        return Optional.ofNullable(tenure.enlistment())
                .filter(held -> tenure.role() == Tenure.Role.OWNING && held.copied() < missed)
                .map(held ->
                        ("standby %s may be forced and lacks the newest queries, so no change of a query is acknowledged."
                                        + " See its status, or run switch --release with its folder")
                                .formatted(held.standby()));
    }

    private boolean survivesForce(long version) {
        Tenure tenure = parts.tenure();
        Enlistment held = tenure.enlistment();
        return tenure.role() != Tenure.Role.FOLLOWING && (held == null || held.copied() >= version);
    }
}
