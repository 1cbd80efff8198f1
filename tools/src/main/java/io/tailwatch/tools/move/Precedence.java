package io.tailwatch.tools.move;

import io.tailwatch.model.Query;
import io.tailwatch.model.StandingQuery;
import java.util.Optional;

/**
 * Tells which cluster has had the later change of an id. Until a move has been ready, clients change the old cluster
 * first. After that some change only the new one, so it is changed only where it is certainly behind.
 */
record Precedence(MoveRecord record, long oldTick) {
    /** One change takes effect on the two clusters within this many ticks. */
    private static final int APART_TICKS = 3;

    /** Whether the query that stands on the new cluster has been ended or replaced on the old one. */
    boolean isOver(StandingQuery onNew, Optional<StandingQuery> newestOnOld) {
        boolean idWasShared = record.onBoth().contains(onNew.query().id());
        boolean wasShared = idWasShared && onNew.addedVersion() <= record.seenVersion();
        if (record.readyTick() != null && !wasShared) {
            // It may be the query of a client that has left, whatever has become of the id on the old cluster.
            return false;
        }
        if (newestOnOld.isEmpty()) {
            // The old cluster has forgotten it, or never had it.
            return idWasShared;
        }
        StandingQuery onOld = newestOnOld.get();
        boolean ended =
                onOld.lastTick() <= oldTick || onOld.lastTick() < onOld.query().untilTick();
        if (!onOld.query().equals(onNew.query())) {
            // What the last pass copied is newer than the version that it noted.
            return wasShared || (idWasShared && !ended) || onNew.firstTick() < onOld.firstTick();
        }
        boolean beganTogether = onNew.firstTick() <= Math.max(onOld.lastTick(), onOld.firstTick() + APART_TICKS);
        return ended && (wasShared || beganTogether);
    }

    /**
     * Whether the query that stands on the old cluster may have been ended on the new one.
     *
     * @param forgottenThrough the new cluster has forgotten no query that ended after this tick
     */
    boolean mayHaveBeenEnded(StandingQuery onOld, Optional<StandingQuery> newestOnNew, long forgottenThrough) {
        long added = beganWhenAdded(onOld) ? onOld.firstTick() : 0;
        Long ready = record.readyTick();
        if (ready == null) {
            return newestOnNew
                    .filter(ended -> ended.query().equals(onOld.query()) && ended.lastTick() >= added - APART_TICKS)
                    .isPresent();
        }
        long lastEnd = newestOnNew.map(StandingQuery::lastTick).orElse(forgottenThrough);
        return lastEnd >= Math.max(0, Math.max(added, ready) - APART_TICKS);
    }

    private static boolean beganWhenAdded(StandingQuery standing) {
        return standing.query().fromTick() == Query.AT_ONCE;
    }
}
