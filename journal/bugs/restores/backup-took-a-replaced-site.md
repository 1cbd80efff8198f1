# `backup` took the queries of a site that had been replaced

Status: obsolete. See [no-force](../../no-force.md). Until then: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** After a forced switch the old site came back. A job with both sites' addresses exited with 0, and replaced a good backup with the old site's queries.

**Cause.** Such a site keeps the role of an owner, and only its lease runs out. `backup` looked only at the role.

**Fix.** It refuses a reply from after the lease's end, and asks the other addresses. A stopped site's folders cannot show whether it was replaced, so `backup --data` warns if it had a forcible standby.

**Cost.** An owner that waits for its standby gives no backup until it is released, except with `--data`.

**Test.** `BackupCommandTest.aSiteThatMayHaveBeenReplacedByForceGivesNoBackup`.
