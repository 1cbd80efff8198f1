# A server without a control replica reported its lost queries only in its log

Status: obsolete. See [no-choice-between-histories](../../no-choice-between-histories.md).

The mechanism that this describes is gone: see [no choice between histories](../../no-choice-between-histories.md).

**Found by.** An independent check by a model that wrote none of the product, in one run.

**How it showed.** Five of six servers were restored while the sixth, which was no control voter, ran on. It took up the restored history, and its `problems` had no line on the queries that it had dropped.

**Cause.** The line in `problems` comes from a replica's files that were set aside, and such a server has none. Its view only logged that it starts afresh.

**Fix.** The view's state is set aside too, in `DATA/raft/lost-queries-MILLIS`, and so is reported in the same way: through restarts, until the folder is moved away.

Its streams were already truthful. They end with no further event, and a reconnect to a lost query gets 404, not the 204 of a query that has run its course.

**Cost.** A control voter that ran through a restore has two folders to move away. If the disk cannot take the folder, only the log says so.

**Test.** `RestoredClusterTest.aServerWithNoReplicaReportsItsLostQueriesAndEndsTheirStreams`.
