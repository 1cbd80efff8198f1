# `cluster` did not say that a copied folder needs `accept-loss`

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by** an earlier review, and then shown on a real server.

**How it showed.** On a copy of a one-server cluster's folder, it showed only its progress, and gave up after five minutes.

**Cause.** The server said what it waited for only in its log and its `problems`.

**Fix.** Every 5 s of waiting, the command reads the `problems` of the server that is not ready, and prints each line that names `accept-loss` once.

**Cost.** None.

**Test.** `CopiedClusterTest`.
