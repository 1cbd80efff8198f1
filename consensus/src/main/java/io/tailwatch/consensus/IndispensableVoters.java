package io.tailwatch.consensus;

import io.tailwatch.transport.Liveness;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The voters without which one replica's group must not resume on the mere word of a disk. A disk that was rolled back
 * looks like one that lost power, so what tells them apart is how the replicas last saw each other:
 *
 * <ul>
 *   <li>In step with all voters: none. If all stop now, any majority holds what was committed.
 *   <li>In step, with a voter away: those that are here, since they alone can replace what this disk may forget.
 *   <li>Out of step, with too many voters known to have stopped for anything to be committed: none.
 *   <li>Out of step otherwise: those it last worked with, as they may be going on without it. Only getting back in step
 *       ends that, and a restart keeps the last answer.
 * </ul>
 */
final class IndispensableVoters {
    /** Servers that stop within this time of each other count as one power cut. */
    static final int SAME_MOMENT_MILLIS = 1_000;

    private final Liveness liveness;
    private final Map<Integer, Long> upAt = new HashMap<>();
    private List<Integer> company = List.of();
    private List<Integer> answer;
    private long inStepAt = Long.MIN_VALUE;

    /** Until then, the group cannot have committed much that this replica lacks. */
    private long informedAt;

    private boolean leftOut = true;

    IndispensableVoters(Liveness liveness, List<Integer> recorded) {
        this.liveness = liveness;
        answer = recorded;
    }

    /** @param lastInStep when this replica last held all that its leader had committed, or the least long if never */
    List<Integer> update(long now, long lastInStep, List<Integer> otherVoters) {
        otherVoters.stream().filter(liveness::isUp).forEach(voter -> upAt.put(voter, now));
        if (lastInStep > inStepAt) {
            inStepAt = lastInStep;
            informedAt = lastInStep;
            leftOut = false;
            company = otherVoters.stream()
                    .filter(voter -> upAt.getOrDefault(voter, Long.MIN_VALUE) >= lastInStep - SAME_MOMENT_MILLIS)
                    .toList();
        }
        if (leftOut) {
            return answer;
        }
        leftOut = now - informedAt > SAME_MOMENT_MILLIS;
        if (otherVoters.stream().filter(this::mayBeWorking).count() <= (otherVoters.size() + 1) / 2) {
            informedAt = now;
        }
        boolean halted = now - inStepAt > SAME_MOMENT_MILLIS;
        answer = !leftOut && (halted || company.size() == otherVoters.size()) ? List.of() : company;
        return answer;
    }

    /** Silence means nothing to a server that may itself be the one cut off. */
    private boolean mayBeWorking(int voter) {
        return !liveness.hasEnded(voter) && (liveness.isUp(voter) || !liveness.hasMajority());
    }
}
