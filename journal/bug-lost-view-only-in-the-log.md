# A server without a control replica reports its lost queries only in its log

Status: open.

**Found by.** An independent check by a model that wrote none of the product, in one run.

**How it showed.** Five of six servers were restored while the sixth, which was no control voter, ran on. It took up the restored history, and its `problems` had no line on the queries that it had dropped.

**Cause.** The line in `problems` comes from a replica's files that were set aside, and such a server has none. Its view only logs that it starts afresh.

**Fix.** None has been tried.

**Test.** None yet.
