package io.tailwatch.consensus.ratis;

import io.tailwatch.runtime.Futures;
import io.tailwatch.transport.Liveness;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;

/**
 * Finds out whether a leader has stalled, while its group waits for an entry that is overdue. The failure detector takes
 * too long for that, since it must also be right about moving a region. A wrong verdict here costs an election and no
 * safety. See journal/quick-elections.md. On the group's thread.
 */
final class LeaderProbe {
    /** Longer than most collections. The cores are free to answer, since every search waits for the entry. */
    static final int PATIENCE_MILLIS = 80;

    /** With {@link FalseAlarms} of a second and of a third leader. The failure detector then takes about as long. */
    private static final int MOST_DOUBLINGS = 2;

    /** From a verdict until a successor serves. */
    static final int ELECTION_MILLIS = 100;

    /** Time in which this process did not run says nothing of the leader. */
    static final int LONGEST_STEP_MILLIS = 25;

    /** Where every server keeps stalling, elections only add work. So a few verdicts may come together, and then one in this time. */
    static final int VERDICT_EVERY_MILLIS = 10_000;

    static final int VERDICTS_TOGETHER = 3;

    private final Liveness liveness;
    private final FalseAlarms falseAlarms;
    private final IntFunction<? extends CompletableFuture<?>> ask;
    private CompletableFuture<?> answer = CompletableFuture.completedFuture(null);
    private long askedTerm = -1;
    private long askedAt;
    private long reviewedAt;
    private long waitedMillis;
    private boolean judged;
    private long nextVerdictAt = Long.MIN_VALUE;

    LeaderProbe(Liveness liveness, IntFunction<? extends CompletableFuture<?>> ask) {
        falseAlarms = new FalseAlarms(liveness);
        this.liveness = liveness;
        this.ask = ask;
    }

    /** To be called every few milliseconds while the entry is overdue. {@code heardAt} is when the leader last sent anything. */
    boolean findsStalled(int leader, long term, long heardAt, long now) {
        long step = now - reviewedAt;
        reviewedAt = now;
        if (term != askedTerm || heardAt > askedAt || answer.state() == Future.State.SUCCESS) {
            answer = ask.apply(leader);
            askedTerm = term;
            askedAt = now;
            waitedMillis = 0;
            judged = false;
        } else {
            waitedMillis += Math.min(step, LONGEST_STEP_MILLIS);
        }
        long patience = (long) PATIENCE_MILLIS << Math.clamp(falseAlarms.leaders() - 1, 0, MOST_DOUBLINGS);
        boolean stalled = waitedMillis >= patience + 2 * liveness.roundTripMillis(leader)
                || (liveness.isQuiet(leader) && heardAt <= now - patience);
        // One stall is one verdict, however often the other voters are slow to agree.
        if (stalled && !judged && now >= nextVerdictAt) {
            judged = true;
            nextVerdictAt = Math.max(nextVerdictAt, now - (VERDICTS_TOGETHER - 1L) * VERDICT_EVERY_MILLIS)
                    + VERDICT_EVERY_MILLIS;
            watchForFalseAlarm(leader);
        }
        return judged;
    }

    private void watchForFalseAlarm(int leader) {
        long succeededAt = liveness.nowMillis() + ELECTION_MILLIS;
        Futures.ifSucceeds(answer, _ -> {
            if (liveness.nowMillis() <= succeededAt) {
                falseAlarms.note(leader);
            }
        });
    }
}
