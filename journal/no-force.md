# No force

**Problem.** `switch --force` lost acknowledged positions: a tick or two if the old site had died, and 30 in a cut ([entry](bugs/standby/force-loses-what-was-not-copied.md)). It could also [undo a change that results had shown](bugs/standby/force-undoes-a-change-that-was-shown.md).
Two rounds of fixes had added a lease between the clusters, receipts for changes, and a rule for half-copied batches. Both losses stayed, because an owner acknowledges before its standby has a copy.

## Options

| Option | For | Against |
| --- | --- | --- |
| Keep force, and list the losses | Two sites are enough | It breaks the first promise. An enlisted standby's death stops its owner. |
| A synchronous standby | Nothing is lost | When replies waited for the copy, 61 of 80 positions were late. It needs pending entries in both control logs, and a position log that can take positions back. Either site's failure stops the other, since two sites have no majority. |
| **Delete force, and survive a site with one cluster over three** | No new mechanism, and no operator | Users with two sites need a third, or recover by a restore. A third of the capacity stays spare. |

The third was chosen. The standby stays for planned switches, which lose nothing.

## What could not be deleted

- **The old entries.** `Json` ignores unknown fields, so a release without `Enlistment` would open a replaced site's folder as a plain owner. `ForceReplay` keeps the rules of `AllowForce`, `Grant`, `Force` and `Yield`.
  `EnlistmentTest` plays 180,000 random entries through three logs, and compares a checksum of every tenure with the one that the classes of 0.6.0 give.
- **A way out for an owner that is still enlisted.** It serves nothing until `switch --release`, the operator's word. It goes on asking its standby, and notes for good if that has taken over, with the one `Grant` entry that is still written.
- **`withoutBatchesAfter`.** The plan was to delete it, but an old `Force` entry in the middle of a copy would then replay to other queries.

In 0.6.0 such an owner served until its bound. It now refuses clients at once: nothing can put the bound off, and without receipts it would acknowledge changes that a standby of 0.6.0 could still be forced to lose.
That also removed the checks after each change and each batch, which asked whether the lease had run out meanwhile.

**A wrong guess.** The first idea was to release an owner whenever its standby answers as a standby. But a standby that was forced may since have handed over and followed again. Its fixed tick is then past the bound, which no copy of this owner's ticks can be, so that counts as a takeover too.
A standby of 0.6.0 that is still enlisted would take the missing lease route for silence, and could be forced after the release. So the release is refused while it says so.

## A standby's backup

The way to recover without force is `backup --data` of the standby. A copy takes many entries, so a log can end in the middle of a batch. The backup now takes the last state in which no copy was under way.
If the log's checkpoint is itself in the middle of a copy, and none was finished later, it refuses. Other servers have other checkpoints.

**Tests.** `EnlistmentTest`, `ForcedQueriesTest` and `StoppedControlTest` replay old entries. `EnlistedStandbyTest` writes them into simulated clusters. `SwitchCommandTest` and `OwnershipApiTest` check the refusals.
