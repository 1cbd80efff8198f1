# `status` exited with 0 while servers refused every client

Status: fixed. **Found by** an independent check by a model that wrote none of the product.

**How it showed.** It passed a restored cluster that was waiting for its backup, and two servers of three that had lost `tokens.json`.

**Cause.** It succeeded unless it recognised a failure.

**Fix.** It needs each server's own word that it is ready, or that it is a standby's and has copied a tick of the last 10 s. It asks all at once, so one refusal or one slow first request does not end it.

**Cost.** It gives 1 where a server is out of its reach, as behind a load balancer, and for a cluster that has handed over.

**Tests.** `MockServersTest.statusNeedsEveryServersOwnWord` and `aStandbyIsWellOnlyWhileItCopies`; `BackupCommandTest.aServerWaitsForAWholeFileAndThenGoesOnByItself`.
