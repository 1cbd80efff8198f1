# An archive mixed clusters and histories, and incident then wrote wrong results

Status: fixed.

Found by an independent check, by a model that wrote none of the product. After a load balancer was pointed at a new cluster, its ticks were scored with the old window. After a restore, `incident` gave another rider's results, or had no query.

**Cause.** The cluster's id was checked once, while the export reconnects by itself. A restore keeps that id, and changes queries with no beginning or end.

**Fix.** Each export and list of queries names its cluster and history, and the archive checks every one. Another cluster stops it. Another history gets a folder of its own, filled from the oldest tick in the log. `incident` reads the history that served the ticks, or refuses.

Listing the queries again after each break was rejected. It leaves the old history's positions in the new one's windows, where the cluster has none, so the scores would still differ.

**Cost.** The archive's format is 2, and reads 1. Ticks between a restore and the archive's first sight of it need `--history`. An archive cannot follow a cluster of an earlier release.

**Tests.** `ArchiverTest`, `ArchiveTest.eachTickIsAnsweredFromTheHistoryThatServedIt`.
