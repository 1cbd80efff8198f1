# No choice between histories

## The problem

Release 0.4.0 tried to go on from any set of disks: copies, snapshots, a backup of one server, or whatever was left after `accept-loss`. It did so under the cluster's old name. Servers of the past that was given up could then come back, so it needed rules for which history wins: by the last restore, then by the last resume, then by who had been added.

That code gave 44 of the project's 222 bugs, and each fix added a rule. Four known issues still lost confirmed data, each with a test that was expected to fail: a lost history that resumed later, retired servers that passed for a restore, a moved address that outlived a restore, and a lone founder that was rolled back. All four have one cause. Two histories with one name cannot be ranked by anything on their disks.

## Options

These were reasoned through, and only the last was built.

| Option | Why not |
| --- | --- |
| Mend the four | Snapshots that go back together equal a power cut byte for byte, so no rule can be complete. |
| Delete all of it, and trust Raft | A server that was not rolled back returns with other entries under the same term and index, and the logs are spliced in silence. |
| Refuse every copy | People move and upgrade by copying stopped folders, and snapshots would still pass. |
| Stop at a doubt, but let the list of members leap with the term | That leap is what let retired servers win, and it needs the entry that reconciles lists. |
| **Give what goes on a new name, and stop where two histories meet** | |

A lost shard gets a new generation, and a lost control group a new cluster from `backup`. Neither can meet its predecessor.

## The tripwire

A group that resumes from restarted replicas only still leaps its term by the clock, so that two histories differ in their terms. A server exits with 2, and changes no replica, when:

| It finds | Test |
| --- | --- |
| A later term that began at or before an entry which it saw committed | `TripwireTest` |
| Its group at work in terms before the one that it saw committed | `TripwireTest`, with a clock that was ahead |
| Its view of the control state undone | `UndoneClusterTest` |
| A list of members that is newer than a view which has caught up | `UndoneClusterTest` |
| A newer list, though its disk counts only itself | `OldListTest`, `FoundedOnceTest` |
| That a majority of another founding counts it | `FoundingTest` |

Versions of the list only count changes again, so an old list loses by itself. A server takes a list only from one of its own members, which keeps out the versions that 0.4.0 raised. That rule alone would strand a server that was away while all the others were replaced, so a list of later servers only is taken too.

Every consensus test now fails if a server stops itself unexpectedly. A false alarm used to rebuild one replica, and would now end a process.

## What stays

- **Copies of a stopped cluster open** if every voter answers and none is known to be outdated. That is the rule for torn logs after a power cut, so it became one line of `Fence` and no mode.
- **Old logs replay.** `ReconcileMembers` applies as it did. A term with the expiry bit still expires positions, and a server that missed such a term stops and keeps its files. Up to 0.5.0, its replica was rebuilt.
- **`history` keeps the name that 0.4.0 left**, since archives know the cluster by it.

## What was deleted

The change removed 1,687 lines of the product and added 506. Of tests it removed 1,708 and added 670.

| Part | Lines |
| --- | ---: |
| `RollCall`, `Whereabouts`, `DisplacedFile`, `ListVersion` | 172, 152, 47, 27 |
| `Patience`, `Solitude`, `History`, `AcceptedLoss`, `WorkingReplicas` | 82, 69, 55, 49, 41 |
| Net from `FenceFinder`, `Fence`, `DiskCheck`, `Founding`, `LeaderDirectory`, `ReplicaKeeper` | 71, 64, 41, 39, 38, 37 |
| `RestoreTest`, `UndoneBreakTest`, `RollCallTest` | 649, 158, 141 |

## What it costs

- Folders that were copied one after another no longer open. `backup --data` reads their queries.
- A cluster of one does not grow. One that grew under an earlier release, and whose founder is rolled back to before that together with its configuration, serves alone until the first call, and then stops.
- A moved added server is found by its file, which every server then needs.
- An old copy of every folder opens under the same `history`, as snapshots always did.

## A wrong guess

The first plan dropped the comparison with working replicas along with its class. But a replica whose history resumed under a clock that was ahead has the later term. It wins the election, and the healthy majority would be the ones to stop. The comparison stayed, as a dozen lines that stop the newcomer.
