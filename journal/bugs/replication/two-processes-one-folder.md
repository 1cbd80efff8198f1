# What Ratis and the JDK were trusted to do

Status: fixed.

Four assumptions were false. Each was shown on real servers before it was mended.

| Assumed | What happened | Fix | Test |
| --- | --- | --- | --- |
| Ratis's lock guards the data folder | It is taken after the end of the log has been replaced. A second process, as in a container update, left the first acknowledging entries in deleted files, and no replica loaded afterwards. | `DataLock` comes first. It also probes Ratis's locks, since the server that an update overlaps may be of an earlier release. | `ReplacedContainerTest` |
| A purge deletes its files | Ratis ignores the error. The segment kept its positions, and the next start found a gap. | Each checkpoint deletes what lies below the log's start, and reports a failure. A load deletes what lies before a gap that the checkpoint covers. | `PurgeTest` |
| Closing a server frees a log that failed to load | Its cache evictor lived on with a direct buffer of 4.3 MB, every 10 s. | That thread is ended. | `DiskTrustTest` |
| A name is looked up every second | The JDK keeps an answer for 30 s, and replicas move sooner. | A server sets that to 1 s. | `ReplacedContainerTest` |

Checking every segment before Ratis reads it would also end the leak. But it reads each log twice at every start, and covers only the failures that it foresees.

A reader such as `backup --data` takes a shared lock and creates no file: one that root created would keep the server out.
