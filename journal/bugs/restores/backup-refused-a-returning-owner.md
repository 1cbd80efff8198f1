# `backup` refused an owner that had just returned

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** An owner was down for 40 s, and its standby took 3 s to renew the lease. A backup in between exited with 2, and said that the standby might have taken over.

**Cause.** [An earlier fix](backup-took-a-replaced-site.md) took a lease that had run out for a lasting refusal.

**Fix.** It asks again for 10 s.

**Cost.** A site that really was replaced is refused 10 s later.

**Test.** `BackupCommandTest.aBackupWaitsForALeaseThatIsAboutToBeRenewed`.
