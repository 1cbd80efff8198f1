# The query table

## The problem

Every server holds every query. The table was hash maps and tree sets behind one lock, which a checkpoint held while it encoded them all and
which the network thread needed. Each change made every region rebuild its set of all queries. A voter held the table twice, as a replica
and as a view, and each run a third time by rider. Each change was also a Raft entry and a message to every server.

## The design

The control state is an immutable value. A query is one flat object of 72 bytes, in five copy-on-write B+ trees: by id, feed, rider, first
tick and last tick. The trees' arrays have no spare room, so a query costs about 100 bytes in all. One choice then answers four problems:

- Readers take no lock, and a worker encodes a checkpoint while commands go on being applied.
- A region's `QuerySet` is the table and a tick, not a copy. The trees by tick say which riders changed.
- A voter's view adopts its replica's value whenever that is as new, so the two are one table.
- A command that fails halfway has changed nothing.

A lock for each part, or packed pages of varints, was not built. The first leaves the copies. The second might reach 50 bytes, but a query's results and
search state cost kilobytes, so nothing would fit that does not fit now.

No command touches more than about 10,000 queries, so none holds up the command that fixes a tick. A feed is ended 2,000 at a time, and
a crowd that ended together is forgotten over several commands.

## Figures

Three servers on one shared machine. Idle queries were added in requests of 10,000. Then `stress churn --rate 1000` started and ended 1,000 a second
beside `bench --vehicles 20000 --queries 1000 --warmup 12 --ticks 30` on 30,000 intersections. One run each, at load averages of 30 to 90, so trust heap and CPU
more than the tails. Results were checked for order and gaps, but none against the oracle. The larger new runs used k = 1 and a 24 GB limit, to be admitted.

| Standing | Live heap a server, over 18 to 20 MB empty | Core-seconds a tick | On time | Result p99 | `PUT` p50, p99 | Adding them all |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000, before | 43 MB | 4.6 | all | 113 ms | 7, 232 ms | 1.5 s |
| 50,000, now | 32 MB | 2.2 | all | 48 ms | 29, 74 ms | 1.1 s |
| 500,000, before | 285 MB | 5.5 | all | 39 ms | 5, 180 ms | 10 s |
| 500,000, now | 131 MB | 2.4 | all | 37 ms | 30, 627 ms | 18 s |
| 1,900,000, before | 997 MB | 7.6 | 83% | 905 ms | 36, 946 ms, with 139 changes 504 | 61 s |
| 1,900,000, now | 307 MB | 2.4 | all | 68 ms | 31, 113 ms | 62 s |

That is 515 bytes a query before and 150 now at the largest size, with the checkpoint and the recent changes. It reaches 220 while a second checkpoint waits to be saved.
Ending the 1,900,000 as one feed took 34 s.

We expected the rebuilds to be most of the CPU. At 50,000 the new table alone left it at 4.5 core-seconds: the cost was in 2,000 entries a second, with their
syncs, messages and wake-ups. Letting commands share an entry, at most 100 a second, took it to 2.9, and other work of the same day is in the rest. The price is latency under
load: a change waits for two such entries, one for its [version](query-changes.md), so its median went from 3 to 30 ms. A lone change waits for
nothing but the two commits.

## Admission

A server's memory limit is its own, and changes, but replicas must judge alike, also when they replay the log with smaller heaps. So the gateway writes its limit into the
command, and the state keeps running sums to hold against it. Concurrent requests are then simply judged in order.

Three gateways at once offered 500,000 queries with k = 100 to 1.5 GB heaps, and 1,500,000 with 16 excluded ids to 700 MB heaps. They took 8,000 and
40,000, the first users stayed all on time, and after `kill -9` all started again, the second time with 500 MB. Live heap was only 130 and 92 MB, so the charge is cautious.
