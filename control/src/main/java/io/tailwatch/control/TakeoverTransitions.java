package io.tailwatch.control;

import io.tailwatch.control.QueryBook.ChangeException;
import io.tailwatch.control.QueryBook.ChangeException.Kind;
import io.tailwatch.log.lease.Tenure;
import java.util.List;

/** The commands by which a standby, or a cluster that is restored, gets another's queries and takes over. */
final class TakeoverTransitions {
    private final Draft draft;

    TakeoverTransitions(Draft draft) {
        this.draft = draft;
    }

    void note(Command.Copied ticks) {
        Tenure next = draft.tenure()
                .copying(ticks.source(), ticks.tick(), ticks.knownFrom(), ticks.alike(), ticks.offMapTick());
        if (!next.equals(draft.tenure())) {
            draft.change(next);
            draft.lead = Math.max(draft.lead, ticks.lead());
            draft.fixThrough(ticks.tick());
        }
    }

    /** What it once copied from an earlier cluster says nothing of its queries now. */
    void follow(Tenure next) {
        if (!next.equals(draft.tenure())) {
            draft.change(next);
            draft.copied = draft.copied.startingOver(draft.copied.begun() + 1);
        }
    }

    void feed(Tenure next) {
        if (!next.equals(draft.tenure())) {
            draft.change(next);
            draft.copied = draft.copied.startingOver(draft.copied.begun());
        }
    }

    void copy(Command.CopyQueries part) {
        Long since = part.since();
        if (draft.tenure().role() != Tenure.Role.FOLLOWING
                || part.version() < draft.copied.begun()
                || (since != null && since > draft.copied.whole())) {
            throw new ChangeException(Kind.OVERTAKEN, "these queries do not follow on from those that are here");
        }
        Command.CopyQueries.Remembered remembered = part.remembered();
        boolean bringsRows = remembered != null && draft.rules > 0;
        // One of the two clusters has been upgraded since, and changes leave out the rows that are older.
        if (since != null && bringsRows && !draft.copied.hasRows()) {
            draft.copied = draft.copied.startingOver(draft.copied.begun());
            throw new ChangeException(Kind.OVERTAKEN, "the queries are copied again, with the ids that have ended");
        }
        CopiedRows rows =
                CopiedRows.decode(part.rows(), remembered == null ? List.of() : RowCodec.decode(remembered.ofIds()));
        boolean upgrades = remembered == null && draft.rows.areKept();
        if (remembered != null) {
            copy(rows.ids(), remembered.ofFeeds());
        } else if (upgrades) {
            rows.ids().forEach(theirs -> RowUpgrade.ofCopy(draft, theirs.id(), theirs.lives()));
        }
        draft.queries = draft.queries.replacing(rows.ids(), part.forgottenThrough());
        draft.changes = draft.changes.copying(rows.changes(), since == null ? part.forgotten() : 0);
        if (upgrades) {
            rows.changes().forEach(change -> RowUpgrade.ofChange(draft, change));
        }
        Restored restored = part.restored();
        if (restored != null) {
            draft.rows = draft.rows.with(restored);
        }
        draft.copied = new CopyProgress(
                part.version(),
                part.last() ? part.version() : draft.copied.whole(),
                part.lineage(),
                bringsRows && (part.last() || draft.copied.hasRows()));
    }

    private void copy(List<QueryFile.OfId> ids, List<FeedRow> ofFeeds) {
        RowTable table = draft.rows.ids();
        for (QueryFile.OfId theirs : ids) {
            table = table.with(theirs.id(), theirs.rows());
        }
        FeedTable feeds = draft.rows.feeds();
        for (FeedRow theirs : ofFeeds) {
            feeds = feeds.with(feeds.of(theirs.feed()).copying(theirs, draft.version));
        }
        draft.rows = draft.rows.with(table).with(feeds);
    }

    /** No new log has such an entry. */
    void replay(Command.OfForce old) {
        Tenure before = draft.tenure();
        draft.change(ForceReplay.tenureAfter(old, before, draft.version, draft.fixedThrough()));
        if (old instanceof Command.Force(long firstTick, long pastVersion) && ForceReplay.allows(before, firstTick)) {
            RecentChanges listed = draft.changes;
            if (takesOverAt(firstTick) && draft.copied.whole() >= 0 && draft.copied.begun() > draft.copied.whole()) {
                draft.queries =
                        draft.queries.withoutBatchesAfter(Math.max(draft.copied.whole(), listed.newestListed()));
            }
            takeOver(new Command.TakeOver(firstTick, firstTick, pastVersion, 0, true));
            draft.changes = listed.copying(List.of(), draft.changes.forgotten());
        }
    }

    /** An order for a tick that is fixed is from an earlier time that this cluster followed. */
    private boolean takesOverAt(long firstTick) {
        return draft.tenure().role() == Tenure.Role.FOLLOWING && firstTick > draft.fixedThrough();
    }

    void takeOver(Command.TakeOver order) {
        if (!takesOverAt(order.firstTick())) {
            return;
        }
        draft.version = Math.max(draft.version + Math.max(0, order.lead() - draft.lead), order.pastVersion() + 1);
        draft.lead = Math.max(draft.lead, order.lead());
        draft.changes = order.mayLackChanges() ? RecentChanges.allForgottenAt(draft.version) : draft.changes;
        draft.change(
                order.mayLackChanges() || draft.tenure().copy() == null
                        ? draft.tenure().replacing(order.firstTick(), order.knownFrom())
                        : draft.tenure().succeeding(order.firstTick()));
        if (order.mayLackChanges() && draft.rows.areKept()) {
            draft.rows = draft.rows.with(new Restored(order.firstTick(), draft.rows.now()));
        }
        draft.fixThrough(order.firstTick() - 1);
    }
}
