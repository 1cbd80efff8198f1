package io.tailwatch.consensus;

import io.tailwatch.model.Schedule;
import java.util.OptionalLong;

/**
 * For how long one replica waits for proof. A disk can have forgotten only what was saved before its group fell silent.
 * On the wall clock a shard would have deleted all of that some minutes later, and then has nothing left to wait for.
 * What the control group holds never expires, nor does anything while a manual clock stands still.
 */
final class Patience {
    /** Positions are taken for this many ticks after the current one. */
    private static final int TICKS_AHEAD = 2;

    /** A shard keeps its ticks as if the window were at least this. */
    private static final int LEAST_WINDOW = 60;

    /** After a longer pause this server cannot tell what the group did meanwhile. */
    private static final int MOST_MILLIS_BETWEEN_REVIEWS = 2_000;

    private final LocalServer local;
    private final int group;
    private final LeaderDirectory directory;
    private long reviewedAt = LocalServer.millis() - MOST_MILLIS_BETWEEN_REVIEWS;

    /** By the majority's time, once that is known. */
    private volatile OptionalLong silentSinceMillis = OptionalLong.empty();

    private volatile long highestTerm;

    Patience(LocalServer local, int group, LeaderDirectory directory) {
        this.local = local;
        this.group = group;
        this.directory = directory;
    }

    /** Called a few times a second, from one thread. Never waits. */
    void review(boolean vouchedFor) {
        long now = LocalServer.millis();
        boolean led = directory.leader(group).isPresent();
        if (!local.liveness().hasMajority()) {
            silentSinceMillis = OptionalLong.empty();
        } else if (led || silentSinceMillis.isEmpty() || now - reviewedAt >= MOST_MILLIS_BETWEEN_REVIEWS) {
            silentSinceMillis = OptionalLong.of(local.liveness().nowMillis());
        }
        reviewedAt = now;

        boolean counted = vouchedFor && directory.replicas(group).contains(local.self());
        if (led && (counted || !directory.involves(group, local.self()))) {
            local.acceptedLoss().end(group);
        }
    }

    void noteTerm(long term) {
        highestTerm = Math.max(highestTerm, term);
    }

    Fence.Leeway leeway() {
        if (local.acceptedLoss().excuses(group)) {
            return Fence.Leeway.ACCEPT_LOSS;
        }
        return millisLeft().orElse(1) == 0 && local.liveness().hasMajority()
                ? Fence.Leeway.EXPIRED
                : Fence.Leeway.COPIES;
    }

    /** Empty if only a voter or the operator can end the wait. */
    OptionalLong millisLeft() {
        Schedule schedule = local.config().schedule();
        if (group == Groups.CONTROL || schedule.manual()) {
            return OptionalLong.empty();
        }
        long now = local.liveness().nowMillis();
        long lastInDoubt = schedule.tickAt(silentSinceMillis.orElse(now)) + TICKS_AHEAD;
        int window = Math.max(local.config().window(), LEAST_WINDOW);
        long expiresAt = schedule.closeMillis(lastInDoubt + 2L * window + Schedule.KEPT_TICKS);
        // The next term says as of when to expire. After a leap under a clock that was ahead, it would name live
        // positions.
        long termAllowsAt = UnprovenRestart.earliestLeapMillis(Math.max(highestTerm, directory.term(group)));
        return OptionalLong.of(Math.max(0, Math.max(expiresAt, termAllowsAt) - now));
    }
}
