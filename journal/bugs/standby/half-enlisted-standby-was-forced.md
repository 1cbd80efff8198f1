# A standby was forced though it lacked acknowledged queries

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** `switch --allow-force` failed, since the standby had no room for the newest queries. The owner died, and `switch --force` succeeded without 4,001 of 8,001 acknowledged queries.

**Cause.** The standby could be forced as soon as its owner had agreed. Only the command's report waited for the changes from before that.

**Fix.** With the agreement the standby commits the version of the owner's last change. Force is refused until it has copied that far.

**Turned down.** Putting the agreement itself off: while queries keep changing, each answer names a version that the standby still lacks.

**Cost.** Such a standby's queries can be had only through `backup --data`. Its `status` names the enlistment all the same, since the owner is bound.

**Test.** `EnlistedStandbyTest.aStandbyThatLacksAChangeFromBeforeItsEnlistmentIsNotForced`.
