# After force, a site that was cut off was a second owner

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed.

**Found by.** An independent check by a model that wrote none of the product.

**How it showed.** Both sites acknowledged 10 of 10 positions, and each one's `exact` results lacked the other's. The same came of lost lists of standbys, and of a standby that was slow to answer or had been forgotten.

**Cause.** An owner stood down only if it heard of the takeover. [Three fixes](two-owners-after-force.md) had each added a way to hear, and each took silence for death.

**Fix.** A lease (`Enlistment`). No standby can be forced until `--allow-force` has enlisted it in both control logs.

- The standby commits a bound, and only then sends it. The owner's shards, fixed ticks, changes and reads stop there.
- The first bound lies beyond every view of the owner that lacks it.
- Force is an entry that takes effect only past the committed bound. The bound is put off only after the owner has answered, so force needs no state of its own.
- A release is committed by the standby first. An owner that is bound by an enlistment which the standby lacks is released by it.
- An owner hands over only to the enlisted standby, and only within the bound.

The asking, the telling, the lists on disk and the Java client's shunning are deleted. An operator who releases a silent standby at the owner, and then forces it while they are still apart, makes two owners. Only a third site could prevent that.

**Cost.** A dead or cut-off enlisted standby stops its owner within 30 ticks, and force waits as long. Each log has one more entry a second. Without an enlistment a lost site needs a restore.

**Test.** `SwitchSeedsTest.aSiteThatIsCutOffFromItsSuccessorIsNoSecondOwner`, which was expected to fail, and `EnlistmentTest`. The simulation no longer excuses the old site after force.
