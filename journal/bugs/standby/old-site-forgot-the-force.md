# An old site forgot that its standby had taken over

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product, in reading the code.

**How it showed.** After a forced switch the old site came back, and refused `switch --release --force`. Once the sites were cut apart again, the same command succeeded, and both took positions.

**Cause.** The release looked only at the calls that were begun after its order. That is right for silence, which can end, but a takeover is final.

**Fix.** A server that hears its standby own a tick past the lease commits that (`Enlistment.forced`), and repeats it until the control log has it. A release then has no effect, and `status` says that the standby has taken over.
An old site that has never heard of the force still depends on [the operator's word](second-owner-after-a-cut.md). So does one whose only witness restarted before a majority was up.

**Cost.** One field in the old site's control log. If the forced site is then lost too, the old one's queries come back only through `backup --data` and a restore.

**Tests.** `EnlistedStandbyTest.anOldSiteThatHasHeardOfTheForceIsNeverReleased` and `EnlistmentTest.noLateEntryReleasesAnOwnerThatKnowsOfTheForce`.
