# A lost history that had resumed under a fast clock beat the restore

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** reading, while [restores of snapshots](snapshots-joined-histories.md) were mended.

**How it showed.** Three real servers resumed under clocks an hour ahead. Two were restored under right clocks, and took a query. The third started last, as the manual says. The two set every replica aside, and the cluster asked for `accept-loss`.

**Cause.** Terms leap by the clock, and only a later term could undo an entry.

**Fix.** A starting replica also gives way if a majority of its group works in terms before one that it has seen committed. That cannot happen within one history, and needs no clock. If it meets one such replica, it asks every server before it takes part.
It forgets the lost history's restarts and disk counters, which would condemn the others at their next start. A replica that has a leader calls any place in a term that has leapt past its own undone, so a server that has read the lost checkpoint starts afresh.

**Rejected.** Letting the restored group leap past the lost term carries the wrong time into the surviving history. A first version ended the process that gave way, which the check of places made needless.

**Cost.** A replica that starts beside one in an old term asks every server once, and waits up to 5 s for one that is up and silent.

**Not covered.** If the lost replica starts before a restored majority works, the terms still decide. Its list of members wins too, unless the restore was a [later break](lost-history-resumed-later.md).

**Test.** `RestoreTest.aRestoreOutlivesAHistoryThatResumedUnderAClockThatWasAhead`.
