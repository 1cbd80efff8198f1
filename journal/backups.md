# A restore founds a new cluster

## The problem

A restore used to mean starting servers on copies of their folders, under the old cluster's id. Every server then had to decide which of two pasts was the true one.
That gave 44 of the project's 222 bugs, and four known ways to lose confirmed data. It also needed stopped servers, and could not change a setting.

Positions are worthless after four minutes. Only the queries need a backup, and a new cluster id keeps every old server and disk out with the check that was already there.

## The file

| Option | Why, or why not |
| --- | --- |
| A copy of the control checkpoint | A fifth of the size, but it ties the restoring release to the old one's internals, and has members and maps that mean nothing to a new cluster |
| The pages of `GET /v1/queries`, posted again | Not one moment, no ended queries, and new added versions, so every phone's token and every client's handle would break |
| **JSON lines from one immutable state** | Taking it copies nothing, and it is read one id at a time. 162 bytes a query. A standby's feed is the same file. |

## Copying it in

The copier compares the file with the table and sends what differs, 1,000 rows to a command. So there is no cursor to keep: whoever comes next begins again, and skips what is there.
The same comparison takes away ids that a whole file lacks, which a standby needs. The control state holds only the newest version that was begun, and refuses parts of older ones.
Its first command is empty, since the comparison means nothing while an older copy can still land.

Giving every server the file as its founding state was the simpler idea. But servers with different files, or none, would then differ in silence.

The control leader copies. Any other server with the file does after 5 s without progress, so one copy of the file anywhere is enough.

Measured with three servers on three shared cores, 6 GB heaps, and 2,000,000 ids, of which 500,000 stood:

| | |
| --- | --- |
| From the servers' start to ready, with the control leader killed after 743,000 rows | 52 s; the copy paused for about 4 s |
| `backup` from a running server, in a heap of 64 MB | 5.9 s, 324 MB |
| Close to subscriber, for 50 queries whose riders were not live | 11 to 54 ms before that, 15 to 42 ms during it |
| `backup --data`, three folders | 8.7 s |
| The same file with heaps of 700 MB | Refused before the first row, with both sizes |

## Versions

A version from the lost past must get 412, so ours must lie above all that the old cluster gave, also after the backup. Nobody knows those.

The first plan was to go on from the backup's version and the time, as versions rise with the clock. It fails when the old clock was ahead, or the new one is behind:
the new cluster then begins at the backup's version, and gives out exactly those that were lost. Last digits from the cluster's id do not help, since each command adds one.

So a restore leaps 400 days beyond both the backup and the time, and keeps that lead. A clock that was a year out is covered. One that leapt further after the backup is not, and no rule could cover it:
its versions are refused as not yet reached until the time catches up. A random leap was rejected, as a second restore of one backup could then land below the first.
The price is room: a line of clusters can be restored about 200 times before its versions pass 2^53.

## A stopped server's log

All of it is applied, also what that server did not know to be committed. Such an entry was either acknowledged, or answered with 504, which allows both.
Among several logs the newest is the one that would win an election. A damaged log counts up to its damage. If it is still the newest, the command refuses unless the operator insists, since a power cut
and a flipped bit in an acknowledged entry look alike. The ledger's commit mark exposes a log whose last file is gone.

I expected the lineage and the cluster's role to be in the folder. Neither was. The lineage travels in each copy, and a log without a checkpoint is taken for a successor's if it has one.

## Ticks

Keeping the numbers under another tick length would end a ride's query at once, or start it decades later. The command converts them once, as it writes the cluster's folder, so that all servers copy the same rows.

The old cluster took positions up to two ticks ahead. So ticks count as whole only from three after the new servers' start, which matters only when ticks are long.

## The drill

Five servers on three cores, 2,000 vehicles and 100 queries, with more being added. Three were killed, the control leader among them, and their disks deleted.
Stopping the rest took 1.1 s, `backup --data` 1.0 s and `cluster --restore` 11.8 s. Every acknowledged query was there with its version. Results ranked vehicles from the first tick, and were exact 118 ticks later.
