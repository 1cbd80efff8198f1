# Hosting groups that come and go

> **Partly overturned.** New replicas now wait in one queue, in which a succeeded generation goes last: see [copies-in-spare-time](copies-in-spare-time.md).

## The problem

A server made its groups once, at its start: a list indexed by shard. With [leases](lease.md) a shard gets a new Raft group whenever its last is lost, and the old one stays until its ticks expire.
A group that is begun empty twice can undo what it acknowledged, so the question is who may begin one.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A group's number | 1 + shard + generation × shards; or a fixed stride | A stride of 10,000. Every part that logs a group's name would otherwise need the cluster's settings, and `group-10003` can be read. Generation 0 keeps its folder. |
| Who begins it | The named servers; or the named processes | Processes. A server whose disk was emptied or rolled back shows no sign of having begun it before. A process cannot forget: it makes each group once, and beginning is that group's first task. |
| A founder's proof | Ask both others, as after a restart; or none | None. It has promised nothing. So two founders are enough if the third dies as it is named. |
| Where | Any three live servers; or the shard's placement first | The placement first, or the new group would start to move at once. |
| A folder that is newer than the server's view | Wait for the view; or run it | Run it. After a power cut the shards then replay while the control group does. |
| Feeding new replicas | One at a time for the server; or a lane each for control, newest and succeeded groups | Lanes. A city's shard takes about half a minute at the paced 32 MB/s, which neither a control voter nor a live shard should wait behind. |

Neither end of a shard's kept generations ever falls within a process, so a view that comes late cannot bring a deleted group back.

## What went wrong

- **A replica that opened its files counted as replaying**, which starts the 25 s before a renewal again. But beside a dead voter it can never get proof. On a loaded machine saving came back after 41 s, of 45 allowed, and in one run not by 45. It now counts only while every voter is up.
- **A restarted leader led again for 2 s**, in the others' eyes. A restart clears a server's announcements, and no announcement was read as no change. It now reads as no claims.
- **A founder would have been unready** for the half second before its new group had a leader, as a voter that has not caught up. It counts as caught up from the start.

`old-generation` failed in two of three runs, each time for one stream: opened on a server just after it woke from 35 s, it gave past ticks 1.4 to 1.6 s late. Both runs shared their four cores with a build or a second cluster.
The run that had them to itself passed. The cause was not traced further.

The [drills' figures](../docs/performance.md#what-faults-cost) are in the manual. `GenerationsTest` runs these rules on real replicas.
